package limiter

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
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
func TestAStopDoesNotWaitForEverToSaveMarks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	b := newBench(t, config.Gate{Data: dir})
	<-b.quota.inheritance.read
	b.quota.inheritance.writing.Lock()
	outlast(t, func() {
		if err := b.quota.saveHandOvers(); !errors.Is(err, slowdisk.ErrHangs) {
			t.Errorf("saving gave %v", err)
		}
	}, b.quota.inheritance.writing.Unlock)
	eventually(t, "the write to end", func() bool { _, err := os.Stat(filepath.Join(dir, handOverFile)); return err == nil })
}

func TestAStopDoesNotWaitForEverToSaveDeposits(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	b := newBench(t, config.Gate{Data: dir})
	b.quota.depositFile.mu.Lock()
	outlast(t, func() {
		if _, err := b.quota.saveDeposits(nil, true); !errors.Is(err, slowdisk.ErrHangs) {
			t.Errorf("saving gave %v", err)
		}
	}, b.quota.depositFile.mu.Unlock)
	eventually(t, "the write to end", func() bool { _, err := os.Stat(filepath.Join(dir, depositFileName)); return err == nil })
}
