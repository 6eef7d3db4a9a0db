package banklink

import (
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

// CarriedFile is where, in a gate's data folder, a migration leaves what subjects had used.
const CarriedFile = "carried-subjects"

// keepCarriedFor outlasts any window that subjects have, and any bank's wait for the file.
const keepCarriedFor = 7 * 24 * time.Hour

func (d *Driver) readCarried() {
	path := filepath.Join(d.folder, CarriedFile)
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > keepCarriedFor {
		_ = os.Remove(path) // if it stays, no bank asks for it
	}
	_, err := atomicfile.Read(path, func(file []byte) bool { return d.Node.Carry(file) == nil })
	if err != nil && atomicfile.StateOf(err) != atomicfile.Absent {
		d.log.Error("cannot read what subjects had used before the migration, so they may be refused until their windows end", "file", path, "error", err)
	}
}
