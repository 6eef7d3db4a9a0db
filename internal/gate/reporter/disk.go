package reporter

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// keepOnDisk makes the disk follow the backlog, on a goroutine of its own, so that a disk which is full or hangs holds up no report.
// It first loads what is there. finish is called once the gate counts no more, and waits for the last parts to be written.
// It is told whether bills still wait for this start's last claim.
func (b *backlog) keepOnDisk() (finish func(isAwaited bool)) {
	stop, stopped := make(chan struct{}), make(chan error, 1)
	b.loading.Store(b.dir != "" || b.spare.dir != "")
	go func() {
		defer b.starts.release()
		b.followUntil(stop)
		stopped <- b.writeLast()
	}()
	return func(isAwaited bool) {
		close(stop)
		err := slowdisk.Save(func() error { return <-stopped })
		var spareErr error
		switch isDone := !isAwaited && b.isEmpty(); {
		case isDone:
			_ = slowdisk.Use(b.removeSpared) // what stays is only sent again
		case err != nil:
			spareErr = slowdisk.Use(b.writeSpare)
		}
		if spareErr != nil && !b.isEmpty() {
			b.log.Error("the log does not have this gate's last counts of usage, and they are lost unless a keeper holds them", "error", errors.Join(err, spareErr))
		}
	}
}

func (b *backlog) writeSpare() error {
	claim := &nodev1.UsageClaim{Start: b.stream, Sample: b.lastSample(), AnswersFor: append(slices.Clone(b.starts.endedBefore()), b.stream)}
	if err := b.spare.write(&nodev1.UsageReport{Parts: b.partsToSave(), Claim: claim}); err != nil {
		return err
	}
	b.log.Warn("left counts of usage in a temporary folder; start this gate again on this machine, under the same name", "folder", b.spare.dir)
	_ = b.removeSpared() // what stays is only sent again
	return nil
}

func (b *backlog) removeSpared() (err error) {
	b.mu.Lock()
	files := b.spared
	b.mu.Unlock()
	for _, path := range files {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// followUntil loads the backlog and saves each change. Whatever fails is tried again, though nothing changes.
func (b *backlog) followUntil(stop <-chan struct{}) {
	readWarnings, writeWarnings := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	for unsaved := false; ; {
		var retry <-chan time.Time
		fails := func(err error, warnings *rate.Sometimes, message string) bool {
			if err != nil {
				retry = time.After(atomicfile.RetryEvery)
				warnings.Do(func() { b.log.Error(message, "error", err) })
			}
			return err != nil
		}
		if b.loading.Load() {
			b.loading.Store(fails(b.load(), &readWarnings, "cannot read the counts of usage that earlier starts left, so bills wait; will try again"))
		}
		if unsaved {
			unsaved = fails(b.write(), &writeWarnings, "cannot save counts of usage, so a crash would lose them; will try again")
		}
		select {
		case <-b.changed:
			unsaved = b.dir != ""
		case <-retry:
		case <-stop:
			return
		}
	}
}

var errNoFolder = errors.New("the gate has no data folder")

// write saves the parts that the disk lacks, and removes those that are entered.
func (b *backlog) write() error {
	hangs := time.AfterFunc(slowdisk.SaveTimeout, func() { b.misleads.Store(true) })
	defer hangs.Stop()
	err := cmp.Or(b.makeFolders(), b.writeParts())
	marked := b.starts.write(err == nil)
	b.misleads.Store(err != nil && b.starts.vouching)
	return cmp.Or(err, marked)
}

// lastWrites is how many times a gate that is stopping tries to save.
const lastWrites = 3

// writeLast saves the last parts, and then the proof of a clean stop.
func (b *backlog) writeLast() (err error) {
	if b.dir == "" {
		return errNoFolder
	}
	for range lastWrites {
		if err = cmp.Or(b.makeFolders(), b.writeParts()); err == nil {
			b.writeInventory()
			b.starts.markEnded(b.stream)
			return nil
		}
	}
	return errors.Join(err, b.starts.write(false))
}

func (b *backlog) path(name string) string { return filepath.Join(b.dir, name) }

func (b *backlog) makeFolders() error {
	return cmp.Or(atomicfile.MakeFolder(b.path(backlogDir)), atomicfile.MakeFolder(b.path(dropsDir)), atomicfile.MakeFolder(b.path(startsDir)))
}

// partsToSave puts drops first, since a disk that is nearly full may still take them.
func (b *backlog) partsToSave() []*nodev1.UsagePart {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(b.drops)), b.oldDrops, b.parts, slices.Collect(maps.Values(b.sums))), isStandIn)
}

func (b *backlog) writeParts() error {
	parts, entered := b.partsToSave(), maps.Clone(b.onDisk)
	for _, p := range parts {
		delete(entered, partName(p))
	}
	for name := range entered {
		_ = os.Remove(b.path(name)) // if it stays, it is only sent again
		delete(b.onDisk, name)
	}
	for _, p := range parts {
		if b.onDisk[partName(p)] == p {
			continue
		}
		if err := atomicfile.CRC32.Write(b.path(partName(p)), p); err != nil {
			return err
		}
		b.onDisk[partName(p)] = p
	}
	if sample := b.lastSample(); sample != b.sampleOnDisk && !b.loading.Load() {
		if err := atomicfile.CRC32.Write(b.path(sampleFile), sample); err != nil {
			return err
		}
		b.sampleOnDisk = sample
	}
	return nil
}
