package clustertest

import (
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/host"
)

func TestOnlyARefusalThatAStallForcedIsExcused(t *testing.T) {
	ms := func(n int64) int64 { return n * int64(time.Millisecond) }
	stall := func(from, to int64) host.Span { return host.Span{From: ms(from), To: ms(to)} }
	for name, c := range map[string]struct {
		stalls     host.Stalls
		reason     string
		sent, came int64
		want       bool
	}{
		"no stall":                        {nil, "stale", 5000, 5001, false},
		"a freeze of a lease":             {host.Stalls{stall(2000, 4000)}, "stale", 4100, 4101, true},
		"a freeze that a lease outlasts":  {host.Stalls{stall(3000, 4000)}, "stale", 4100, 4101, false},
		"two freezes with no time to ask": {host.Stalls{stall(2000, 3000), stall(3100, 4000)}, "stale", 4100, 4101, true},
		"two freezes with time between":   {host.Stalls{stall(1000, 2000), stall(3000, 4000)}, "stale", 4100, 4101, false},
		"long after a freeze":             {host.Stalls{stall(2000, 4000)}, "stale", 6100, 6101, false},
		"before a freeze":                 {host.Stalls{stall(2000, 4000)}, "stale", 1900, 1901, false},
		"a stall in the wait for units":   {host.Stalls{stall(2000, 2150)}, "quota_unavailable", 1990, 2160, true},
		"a stall before that wait":        {host.Stalls{stall(2000, 2150)}, "quota_unavailable", 2160, 2270, false},
		"a wrong answer":                  {host.Stalls{stall(2000, 4000)}, "key_unknown", 1990, 4001, false},
		"an allow":                        {host.Stalls{stall(2000, 4000)}, "allow", 1990, 4001, false},
	} {
		r := Refusal{c.reason, time.Unix(0, ms(c.sent)), time.Unix(0, ms(c.came))}
		if got := r.forcedBy(c.stalls); got != c.want {
			t.Errorf("%s: forced is %v", name, got)
		}
	}
}

func TestTheWitnessSeesAFreeze(t *testing.T) {
	var w witnessProcess
	if err := w.start(); err != nil {
		t.Fatal(err)
	}
	if _, err := w.ask(); err != nil { // it is now watching
		t.Fatal(err)
	}
	// Whatever else freezes and wakes processes on this machine may end one freeze early.
	for range 10 {
		began := time.Now().UnixNano()
		w.process.Signal(syscall.SIGSTOP)
		time.Sleep(time.Second)
		w.process.Signal(syscall.SIGCONT)
		stalls, err := w.ask()
		if err != nil {
			t.Fatal(err)
		}
		if stalls.Within(host.Span{From: began, To: time.Now().UnixNano()}) > 500*time.Millisecond {
			return
		}
	}
	t.Error("it saw none of ten freezes of a second")
}
