package report

import (
	"testing"

	"github.com/tollgate/tollgate/lab/record"
)

func TestASlowCallThatOthersPassedIsToldFromAStall(t *testing.T) {
	const ms = 1e6
	call := &record.Call{Scheduled: 100 * ms, Sent: 101 * ms, Answered: 111 * ms, Status: 200}
	for newest, want := range map[int64]int{100 * ms: slowCharged, 102 * ms: slowCharged, 109 * ms: overtaken} {
		var l legs
		if l.add(call, newest); l.slow[want] != 1 {
			t.Errorf("behind a call sent at %d it was counted as %v, want %q", newest, l.slow, causeNames[want])
		}
	}
}
