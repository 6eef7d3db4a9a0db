package replog

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAPauseIsNotTakenForAStall(t *testing.T) {
	const variable, limit = "TOLLGATE_TEST_PAUSES", 3 * time.Second
	if os.Getenv(variable) != "" {
		stop := afterRunningFor(limit, func() { t.Error("it blamed the disk") })
		defer stop()
		if err := syscall.Kill(os.Getpid(), syscall.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		time.Sleep(limit / stallSteps) // the write finishes
		time.Sleep(limit / stallSteps)
		return
	}

	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), variable+"=1"), t.Output()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil || !status.Stopped() {
		t.Fatalf("it did not pause: %v, %v", status, err)
	}
	time.Sleep(limit)
	if err := child.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	if err := child.Wait(); err != nil {
		t.Error(err)
	}
}
