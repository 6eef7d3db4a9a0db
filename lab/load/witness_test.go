package load

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

// The witness misses a pause that begins between two of its sleeps, so it is given a few.
func TestTheWitnessSeesAFrozenProcess(t *testing.T) {
	freezer := exec.Command("sh", "-c", fmt.Sprintf("for i in 1 2 3 4; do sleep 0.2; kill -STOP %d; sleep 0.3; kill -CONT %[1]d; done", os.Getpid()))
	if err := freezer.Start(); err != nil {
		t.Fatal(err)
	}
	defer freezer.Wait()
	pauses, _ := Witness(t.Context(), 0, record.Now()+int64(3*time.Second))
	if !slices.ContainsFunc(pauses, func(p Pause) bool { return p.Length > 250*time.Millisecond }) {
		t.Errorf("it saw only %v", pauses)
	}
}

func TestGarbageIsKeptUntilRelease(t *testing.T) {
	release := HoldCollector()
	for range 64 {
		runtime.KeepAlive(make([]byte, 1<<20))
	}
	if g := release(); g.Collections != 0 || g.Bytes < 64<<20 {
		t.Errorf("%+v", g)
	}
}
