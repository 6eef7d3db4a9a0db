package procs

import (
	"context"
	"os"
	"os/exec"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"
)

// The runtime must not interrupt the goroutine that stands for slow work, so this runs in a process of its own.
func TestTheSecondProcessorIsLetGoWhenPulsesStop(t *testing.T) {
	const uninterrupted = "asyncpreemptoff=1"
	if os.Getenv("GODEBUG") != uninterrupted {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "GODEBUG="+uninterrupted, "GOMAXPROCS=2")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	debug.SetGCPercent(-1)
	defer spare.open()()
	spare.allowed.Store(true)
	for range 20 {
		for range 5 {
			Pulse()
			time.Sleep(time.Millisecond)
		}
		var ran atomic.Bool
		go ran.Store(true)
		for !ran.Load() { // which keeps the first processor
		}
	}
}
