package reporter

import (
	"cmp"
	"fmt"
	"maps"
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
	parts    []*nodev1.UsagePart
	damaged  []string // that are yet to be set aside
	setAside []string // by earlier starts
}

// load takes up what earlier starts left. If any file cannot be read it takes up nothing,
// since the log would never take a part once it had a later one of the same stream.
func (b *backlog) load() error {
	if b.dir == "" {
		left, err := b.spare.read()
		if err == nil {
			b.takeUp(nil, nil, left)
		}
		return err
	}
	ended, startsErr := b.starts.findEnded() // first, since a start that is still running may write more
	left, spareErr := b.spare.read()
	counts, countsErr := b.readParts(backlogDir)
	drops, dropsErr := b.readParts(dropsDir)
	sample, inventory := new(nodev1.SheetName), new(nodev1.UsageReport)
	sampleErr := atomicfile.CRC32.Read(b.path(sampleFile), sample)
	for _, err := range []error{startsErr, spareErr, countsErr, dropsErr, sampleErr, atomicfile.CRC32.Read(b.path(inventoryFile), inventory)} {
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
		case len(damaged) > 0, slices.ContainsFunc(counts.setAside, isOfStart), slices.Contains(left.damaged, start):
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
	b.takeUp(slices.Concat(counts.parts, drops.parts), slices.Concat(counts.damaged, counts.setAside), left)
	return nil
}

// takeUp adds to the backlog the parts of the data folder, in which some files are damaged, and those of the spare.
func (b *backlog) takeUp(found []*nodev1.UsagePart, damaged []string, left spared) {
	byName := map[string]*nodev1.UsagePart{}
	for _, p := range slices.Concat(found, left.parts) {
		if had := byName[partName(p)]; had == nil || p.Number > had.Number {
			byName[partName(p)] = p
		}
	}
	var counts, drops []*nodev1.UsagePart
	for _, p := range slices.SortedFunc(maps.Values(byName), compareParts) {
		if p.Dropped {
			drops = append(drops, p)
		} else {
			counts = append(counts, p)
		}
	}
	for _, name := range damaged {
		counts = withStandIn(counts, name)
	}
	b.starts.answerAlsoFor(left.whole)
	b.change(func() {
		b.parts, b.oldDrops, b.sample, b.spared = append(counts, b.parts...), drops, cmp.Or(b.sampleOnDisk, left.sample), left.files
	})
}

func compareParts(a, b *nodev1.UsagePart) int {
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Number, b.Number))
}

// withStandIn puts a part that tells of dropped counts in the place of a damaged one, if a later part would hide its loss.
// The log takes it only if it lacks the real one. It has the hour of its earlier neighbour.
func withStandIn(parts []*nodev1.UsagePart, damaged string) []*nodev1.UsagePart {
	p := &nodev1.UsagePart{Dropped: true}
	if _, err := fmt.Sscanf(damaged, backlogDir+"/%x.%d", &p.Stream, &p.Number); err != nil {
		return parts
	}
	i, isFound := slices.BinarySearchFunc(parts, p, compareParts)
	if isFound || i == len(parts) || parts[i].Stream != p.Stream {
		return parts
	}
	p.Hour, p.DroppedBy = parts[i].Hour, p.Stream
	if i > 0 && parts[i-1].Stream == p.Stream {
		p.Hour = parts[i-1].Hour
	}
	return slices.Insert(parts, i, p)
}

// isStandIn reports whether a part is one of those. None is saved, since each start finds the damaged file again.
func isStandIn(p *nodev1.UsagePart) bool { return p.Dropped && !p.Cumulative }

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
