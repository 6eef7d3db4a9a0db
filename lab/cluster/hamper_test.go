package cluster

import (
	"os/exec"
	"testing"
	"time"
)

func TestAThrottledProcessGetsNoMoreThanItsQuota(t *testing.T) {
	busy := exec.Command("sh", "-c", "while :; do :; done")
	if err := busy.Start(); err != nil {
		t.Fatal(err)
	}
	defer busy.Wait()
	defer busy.Process.Kill()
	p := new(process)
	p.latest.Store(&run{Cmd: busy})

	began, before := time.Now(), processorTime(busy.Process.Pid)
	p.throttle(10 * time.Millisecond)
	defer p.relieve()
	// What it takes while this process is late to stop it is paid back, so a busy machine only makes this wait longer.
	for {
		time.Sleep(time.Second)
		used := processorTime(busy.Process.Pid) - before
		if used >= 200*time.Millisecond && used <= time.Since(began)/8 {
			return
		} else if time.Since(began) > 2*time.Minute {
			t.Fatalf("with a tenth of a core, it used %v in %v", used, time.Since(began))
		}
	}
}
