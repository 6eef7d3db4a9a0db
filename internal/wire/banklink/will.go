package banklink

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// willFile is where, in its data folder, a node that stops with no heir leaves its units.
const willFile = "bank"

// stoppedFile is there from a clean stop until the next start.
const stoppedFile = "stopped"

// A will is the file of one start, which is read until that succeeds or the node stops.
type will struct {
	path   string
	giveUp context.CancelFunc
	done   chan struct{} // closed once the reading has ended
	unread error         // set before that, if the file may hold units that the node has not been given
}

// Inherit gives the node what its last stop left in a folder, if anything. Call it before the node has a book.
// If the disk is slow or fails, the node starts without, and is given the file later.
// The file stays until the next stop: the log takes it only once.
func (d *Driver) Inherit(folder string) {
	if d.folder = folder; folder == "" {
		return
	}
	ctx, giveUp := context.WithCancel(context.Background())
	d.will = will{path: filepath.Join(folder, willFile), giveUp: giveUp, done: make(chan struct{})}
	go d.readWill(ctx)
	err := slowdisk.Use(func() error {
		if os.Remove(filepath.Join(folder, stoppedFile)) == nil {
			d.Node.ExpectFile()
		}
		d.readCarried()
		<-d.will.done
		return nil
	})
	if err != nil {
		d.log.Warn("starting without the files of quota that the last stop may have left", "folder", folder, "error", err)
	}
}

func (d *Driver) readWill(ctx context.Context) {
	defer close(d.will.done)
	err := atomicfile.KeepReading(ctx, d.log, func() error {
		_, err := atomicfile.Read(d.will.path, func(file []byte) bool { return d.Node.Inherit(file) == nil })
		return err
	})
	switch atomicfile.StateOf(err) {
	case atomicfile.Damaged:
		d.log.Error("cannot read the units that this node kept when it stopped, so they may be forfeited", "file", d.will.path, "error", err)
	case atomicfile.Unreadable:
		d.will.unread = err
	}
}

// close ends the node's part in quota, and saves what it alone has.
func (d *Driver) close() (saved bool) {
	if d.folder == "" {
		if d.Node.Close(d.Now()) != nil {
			d.log.Warn("this gate's units of open windows may be forfeited: give it a data folder")
		}
		return false
	}
	// The reading ends first, since the new file must have whatever is left of the old.
	d.will.giveUp()
	err := slowdisk.Use(func() error { <-d.will.done; return d.will.unread })
	file := d.Node.Close(d.Now())
	// Without this one, the next start only waits less.
	_ = slowdisk.Use(func() error { return os.WriteFile(filepath.Join(d.folder, stoppedFile), nil, 0o600) })
	switch {
	case err != nil:
		err = fmt.Errorf("the file of the last stop has not been read, and is not replaced; delete it if it is past repair: %w", err)
	case file == nil:
		err = slowdisk.Use(func() error { return atomicfile.RemoveSynced(d.will.path) })
	default:
		err = slowdisk.Save(func() error { return atomicfile.WriteSynced(d.will.path, file) })
	}
	switch {
	case err != nil && file != nil:
		d.log.Error("cannot save this node's units, so they may be forfeited", "file", d.will.path, "error", err)
	case err != nil:
		d.log.Warn("any file of units from the last stop stays for the next start", "file", d.will.path, "error", err)
	case file != nil:
		d.log.Info("no other node has taken this one's units, so they are kept for this node's next start", "file", d.will.path)
	}
	return file != nil && err == nil
}
