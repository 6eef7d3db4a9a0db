package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAnEasedFlushIsSlowUnlessSomebodyWaitsForIt(t *testing.T) {
	if virtual.Runs(t, TestAnEasedFlushIsSlowUnlessSomebodyWaitsForIt) {
		return
	}
	const keys = 2 * easedBytesPerSecond / idSize
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	inBackground := func() {
		flushed, err := r.db.AsyncFlush()
		must(t, err)
		<-flushed
	}
	timed := func(name string, flush func()) time.Duration {
		r.saves(importing(name, "a", 0, keys))
		began := time.Now()
		flush()
		return time.Since(began)
	}
	r.Ease(time.Minute)
	if took := timed("eased", inBackground); took < time.Second {
		t.Errorf("an eased flush took only %v", took)
	}
	if took := timed("awaited", func() { must(t, r.Sync()) }); took > 0 {
		t.Errorf("Sync paused for %v", took)
	}
	_, err := r.StageSnapshot(bytes.NewReader(r.dump()))
	must(t, err)
	if took := timed("replaced", func() { must(t, r.InstallSnapshot()) }); took > 0 {
		t.Errorf("InstallSnapshot paused for %v", took)
	}
	time.Sleep(time.Minute)
	if took := timed("later", inBackground); took > 0 {
		t.Errorf("a flush still paused for %v", took)
	}
}
