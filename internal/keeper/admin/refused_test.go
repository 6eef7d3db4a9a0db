package admin

import (
	"fmt"
	"testing"
	"time"
)

func TestAFloodOfRefusalsMakesFewEventsAndHidesNoOperator(t *testing.T) {
	var tally refusalTally
	var events, sent, counted, operators uint64
	now := time.Unix(0, 0)
	take := func(all bool) {
		for _, e := range tally.take(now, all) {
			if events, counted = events+1, counted+e.Calls; e.Actor == "token:pager" {
				operators += e.Calls
			}
			if len(e.Addresses) > mostListed {
				t.Fatalf("an event has %d addresses", len(e.Addresses))
			}
		}
	}
	const minutes = 10
	for end := now.Add(minutes * time.Minute); now.Before(end); now = now.Add(tellRefusalsEvery) {
		for i := range 200 {
			tally.add(refusedCaller{actor: fmt.Sprint("token:", i), tenant: "acme"}, "Apply", "", now)
			tally.add(refusedCaller{actor: unknownActor}, "Apply", fmt.Sprint(i), now)
			sent += 2
		}
		take(false)
	}
	tally.add(refusedCaller{actor: "token:pager"}, "Apply", "", now)
	if take(false); operators != 1 {
		t.Error("the operator's refusal was not told at once")
	}
	if take(true); counted != sent+1 || events > (mostRefused+2)*(minutes+7) {
		t.Errorf("%d events count %d of %d calls", events, counted, sent+1)
	}
	now = now.Add(3 * longestQuiet)
	if take(false); len(tally.counts) != 0 {
		t.Errorf("%d callers are remembered", len(tally.counts))
	}
}
