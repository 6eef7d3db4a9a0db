package gate

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

// outlast fails if one step of a stop ends only once the disk has been woken. It wakes the disk in any case.
func outlast(t *testing.T, step, wake func()) {
	t.Helper()
	late := time.AfterFunc(saveTimeout+time.Minute, wake)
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

func TestAStopDoesNotWaitForEverToSaveMarks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	b := newBench(t, config.Gate{Data: dir})
	<-b.quota.inheritance.read
	b.quota.inheritance.writing.Lock()
	outlast(t, func() {
		if err := b.quota.saveHandOvers(); !errors.Is(err, errDiskHangs) {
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
		if _, err := b.quota.saveDeposits(nil, true); !errors.Is(err, errDiskHangs) {
			t.Errorf("saving gave %v", err)
		}
	}, b.quota.depositFile.mu.Unlock)
	eventually(t, "the write to end", func() bool { _, err := os.Stat(filepath.Join(dir, depositFileName)); return err == nil })
}

func TestAStopDoesNotWaitForEverToLogDecisions(t *testing.T) {
	t.Parallel()
	l, err := openDecisionLog(&config.DecisionLog{Path: filepath.Join(t.TempDir(), "decisions"), Sample: 1}, nil)
	if err != nil {
		t.Fatal(err)
	}
	l.backlog <- new(decision)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.file.mu.Lock() // as a write that hangs does
	outlast(t, func() { l.run(stopped, slog.New(slog.DiscardHandler)) }, l.file.mu.Unlock)
}
