package reporter

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// outlast fails if one step of a stop ends only once the disk has been woken. It wakes the disk in any case.
func outlast(t *testing.T, step, wake func()) {
	t.Helper()
	late := time.AfterFunc(slowdisk.SaveTimeout+time.Minute, wake)
	if step(); !late.Stop() {
		t.Fatal("the stop waited for the disk")
	}
	wake()
}
func TestAStopDoesNotWaitForEverToSaveUsage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, unreportedFile+atomicfile.Suffix)
	b := newBench(t, config.Gate{Data: dir})
	b.must(syscall.Mkfifo(path, 0o600)) // it cannot be opened until somebody reads it
	b.reporter.queue = []*nodev1.UsageReport{{Id: 7}}
	outlast(t, b.reporter.save, func() {
		if pipe, err := os.Open(path); err == nil {
			io.Copy(io.Discard, pipe)
			pipe.Close()
		}
	})
	eventually(t, "the write to end", func() bool { _, err := os.Stat(path); return err != nil })
}

func TestUsageIsReportedThoughTheDiskHangs(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, unreportedFile)
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	left, _ := proto.Marshal(&nodev1.UnreportedUsage{Reports: []*nodev1.UsageReport{{Id: 7}}})
	wake := func() { os.WriteFile(path, atomicfile.CRC32.Append(left), 0o600) }
	late := time.AfterFunc(30*time.Second, wake)
	r := newBench(t, config.Gate{Data: dir}).reporter
	if r.load(); !late.Stop() {
		t.Fatal("reporting waited for the disk")
	}
	wake()
	eventually(t, "the reports that were left", func() bool {
		r.round(t.Context(), false)
		return len(r.queue) == 1 && r.queue[0].Id == 7
	})
}
