package replog

import (
	"log/slog"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// The log stops its process, so the test runs it in another. The disk gets room in the end, or a log that never gave up would hang the test.
func TestOpeningTheLogGivesUpOnAFullDisk(t *testing.T) {
	const inChild = "TOLLGATE_TEST_FULL_DISK"
	if os.Getenv(inChild) != "" {
		fs := &crampedDisk{FS: vfs.NewMem()}
		fiveEntries(t, fs).close()
		fs.refusals.Store(100)
		_, _, err := openDisk(fs, "log", slog.Default())
		t.Skip("the log did not stop, and gave", err)
	}
	withRoom := &crampedDisk{FS: vfs.NewMem()} // the control
	fiveEntries(t, withRoom).close()
	d, _, err := openDisk(withRoom, "log", quiet)
	if err != nil {
		t.Fatal(err)
	}
	d.close()

	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	said, _ := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !regexp.MustCompile("stopping.*no space left").Match(said) {
		t.Errorf("it ended with %v, and said:\n%s", child.ProcessState, said)
	}
}
