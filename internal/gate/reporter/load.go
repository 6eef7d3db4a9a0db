package reporter

import (
	"cmp"
	"os"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

const (
	// inventoryFile is what a clean stop says that it has left, so that the next start can tell whether a copy of the folder is whole.
	// It is a report whose parts have no rows, and whose claim names the starts that made them.
	inventoryFile = "usage-inventory"
	damagedSuffix = ".damaged"
)

// partsFound is what one folder of parts holds. Its names are paths in the data folder.
type partsFound struct {
	absent   bool
	parts    []*nodev1.UsagePart // in order
	damaged  []string            // that are yet to be set aside
	setAside []string            // by earlier starts
}

// load takes up what earlier starts left. If any file cannot be read it takes up nothing,
// since the log would never take a part once it had a later one of the same stream.
func (b *backlog) load() error {
	ended, startsErr := b.starts.findEnded() // first, since a start that is still running may write more
	counts, countsErr := b.readParts(backlogDir)
	drops, dropsErr := b.readParts(dropsDir)
	sample, inventory := new(nodev1.SheetName), new(nodev1.UsageReport)
	sampleErr := atomicfile.CRC32.Read(b.path(sampleFile), sample)
	for _, err := range []error{startsErr, countsErr, dropsErr, sampleErr, atomicfile.CRC32.Read(b.path(inventoryFile), inventory)} {
		if atomicfile.StateOf(err) == atomicfile.Unreadable {
			return err
		}
	}
	if sampleErr == nil {
		b.sampleOnDisk = sample
	}
	for _, p := range slices.Concat(counts.parts, drops.parts) {
		b.onDisk[partName(p)] = p
	}

	damaged := slices.Concat(counts.damaged, drops.damaged)
	lacksListed := slices.ContainsFunc(inventory.Parts, func(p *nodev1.UsagePart) bool { return b.onDisk[partName(p)].GetNumber() < p.Number })
	mayLackParts := func(start uint64) bool {
		isOfStart := func(name string) bool { return strings.Contains(name, startName(start)) }
		switch {
		case len(damaged) > 0, slices.ContainsFunc(counts.setAside, isOfStart):
			return true
		case slices.Contains(inventory.Claim.GetAnswersFor(), start):
			return lacksListed
		}
		return counts.absent
	}
	if b.starts.answerFor(ended, mayLackParts) == nil { // or else the next start must find the same signs of loss
		for _, name := range damaged {
			_ = os.Rename(b.path(name), b.path(name)+damagedSuffix)
		}
		_ = os.Remove(b.path(inventoryFile)) // if it stays, bills only wait for more than they need
	}
	b.change(func() {
		b.parts, b.oldDrops, b.sample = append(counts.parts, b.parts...), drops.parts, b.sampleOnDisk
	})
	return nil
}

// readParts reads what other starts have left in one folder.
func (b *backlog) readParts(folder string) (found partsFound, err error) {
	names, err := atomicfile.List(b.path(folder))
	if err != nil {
		return partsFound{absent: atomicfile.StateOf(err) == atomicfile.Absent}, err
	}
	for _, name := range names {
		switch name = folder + "/" + name; {
		case strings.HasSuffix(name, damagedSuffix):
			found.setAside = append(found.setAside, name)
		case strings.HasSuffix(name, atomicfile.Suffix):
			_ = os.Remove(b.path(name))
		case b.onDisk[name] == nil && !strings.Contains(name, startName(b.stream)):
			p := new(nodev1.UsagePart)
			if err := atomicfile.CRC32.Read(b.path(name), p); atomicfile.StateOf(err) == atomicfile.Unreadable {
				return found, err
			} else if err != nil || partName(p) != name {
				b.log.Error("a file of usage is damaged, and its counts are lost unless a keeper has them", "file", b.path(name), "error", err)
				found.damaged = append(found.damaged, name)
			} else {
				found.parts = append(found.parts, p)
			}
		}
	}
	slices.SortFunc(found.parts, func(a, b *nodev1.UsagePart) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Number, b.Number))
	})
	return found, nil
}

// writeInventory lists the parts on the disk, unless this start has not read them all.
func (b *backlog) writeInventory() {
	if b.loading.Load() {
		return
	}
	inventory := &nodev1.UsageReport{Claim: &nodev1.UsageClaim{AnswersFor: append([]uint64{b.stream}, b.starts.endedBefore()...)}}
	for _, p := range b.onDisk {
		inventory.Parts = append(inventory.Parts, &nodev1.UsagePart{Stream: p.Stream, Number: p.Number, Cumulative: p.Cumulative, Dropped: p.Dropped})
	}
	_ = atomicfile.CRC32.Write(b.path(inventoryFile), inventory) // without it, the next start judges the folder as after a crash
}
