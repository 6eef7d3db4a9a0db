package procs

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestShorterSlicesKeepAThreadsNiceness(t *testing.T) {
	runtime.LockOSThread() // and never unlocked, so that the thread ends with its niceness
	const nicest = 19
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nicest); err != nil {
		t.Fatal(err)
	}
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Policy != unix.SCHED_NORMAL || before.Runtime == 0 {
		t.Skipf("this thread has no slice to choose: %+v, %v", before, err)
	}
	ShortenSlices()
	if after, err := unix.SchedGetAttr(0, 0); err != nil || after.Nice != nicest || after.Runtime != uint64(slice) {
		t.Errorf("the thread has %+v, %v", after, err)
	}
}
