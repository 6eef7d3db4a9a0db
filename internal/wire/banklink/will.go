package banklink

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

// willFile is where, in its data folder, a node that stops with no heir leaves its units.
const willFile = "bank"

// stoppedFile is there from a clean stop until the next start.
const stoppedFile = "stopped"

// Inherit gives the node what its last stop left in a folder, if anything. Call it before the node has a book.
// The file stays until the next stop: the log takes it only once.
func (d *Driver) Inherit(folder string) {
	if d.folder = folder; folder == "" {
		return
	}
	if os.Remove(filepath.Join(folder, stoppedFile)) == nil {
		d.Node.ExpectFile()
	}
	d.readCarried()
	path := filepath.Join(folder, willFile)
	_, err := atomicfile.Read(path, func(file []byte) bool { return d.Node.Inherit(file) == nil })
	if err != nil && atomicfile.StateOf(err) != atomicfile.Absent {
		d.log.Error("cannot read the units that this node kept when it stopped, so they may be forfeited", "file", path, "error", err)
	}
}

// close ends the node's part in quota, and saves what it alone has.
func (d *Driver) close() (saved bool) {
	file := d.Node.Close(d.Now())
	if d.folder == "" {
		if file != nil {
			d.log.Warn("this gate's units of open windows may be forfeited: give it a data folder")
		}
		return false
	}
	_ = os.WriteFile(filepath.Join(d.folder, stoppedFile), nil, 0o600) // without it, the next start only waits less
	path := filepath.Join(d.folder, willFile)
	var err error
	if file == nil {
		err = atomicfile.RemoveSynced(path)
	} else if err = atomicfile.WriteSynced(path, file); err == nil {
		d.log.Info("no other node has taken this one's units, so they are kept for this node's next start", "file", path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.log.Error("cannot save this node's units, so they may be forfeited", "file", path, "error", err)
	}
	return file != nil && err == nil
}
