package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// An heir that waited for the dead bank's gate would go on renewing the other leases, and no seat can change hands before those end.
func TestADeadBanksSeatIsBackWithinTwoSeconds(t *testing.T) {
	r := story([]int{2}, window(1000, time.Second))
	heir := r.otherGate(0)
	r.runUntil(r.start + 10*time.Second)
	r.bankOf(0).kill(true)
	r.runUntil(r.start + 12*time.Second + 100*time.Millisecond)
	if got := r.call(heir, 0, 1000); got != bank.Paid {
		t.Errorf("a call for the whole window got outcome %d", got)
	}
}
