package check

import (
	"context"
	"log/slog"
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
