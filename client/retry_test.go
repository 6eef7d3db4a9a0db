package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
)

func TestRetriesOfShareEmptyCountTheTimeThatTheGateHeldThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 5 * time.Second
		for _, held := range []time.Duration{0, time.Second} { // the first is the control
			empty := scripted(t, func(*batch.Call) batch.Answer {
				time.Sleep(held)
				return batch.Answer{Reason: batch.ShareEmpty, RetryAfter: 1, RetryAfterMs: 800}
			})
			c, began := &Client{cfg: Config{RetryEmptyFor: patience}, gates: []*gate{empty}}, time.Now()
			if a, err := c.Check(t.Context(), Call{Key: "key"}); err != nil || a.Reason != batch.ShareEmpty {
				t.Fatalf("got %q (%v)", a.Reason, err)
			}
			if took := time.Since(began); took > patience+held { // the last try may be held too
				t.Fatalf("with each try held for %v, retries for %v took %v", held, patience, took)
			}
		}
	})
}
