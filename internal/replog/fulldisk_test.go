package replog

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A crampedDisk has room for small files, and refuses some number of tables.
type crampedDisk struct {
	vfs.FS
	refusals atomic.Int64 // that are still to come
}

func (d *crampedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && d.refusals.Add(-1) >= 0 {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

// The disk gets room in the end, since a log that never gives up would otherwise hang the test.
func TestOpeningTheLogGivesUpOnAFullDisk(t *testing.T) {
	const tries = 100
	play := func(t *testing.T, isFull bool) {
		fs := &crampedDisk{FS: vfs.NewMem()}
		if fiveEntries(t, fs).close(); isFull {
			fs.refusals.Store(tries)
		}
		d, _, err := openDisk(fs, "log", quiet)
		if err == nil {
			d.close()
		}
		if isFull && err == nil {
			t.Errorf("the log tried to flush %d times, until there was room", tries)
		} else if !isFull && err != nil {
			t.Error(err)
		}
	}
	t.Run("with room", func(t *testing.T) { play(t, false) })
	t.Run("full", func(t *testing.T) {
		if knownbug.Shows(t, "CO5", "until there was room") {
			return
		}
		play(t, true)
	})
}
