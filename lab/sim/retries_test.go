package sim

import (
	"fmt"
	"testing"
)

// In each of these a revocation once took over 10 s, behind entries that were committed and not yet applied.
func TestARevocationIsSavedSoonAfterAnyFloodOfRetries(t *testing.T) {
	for _, seed := range []uint64{70003233, 70010403, 70014468, 70018803} {
		if _, err := Run(named(t, "retries"), seed, nil); err != nil {
			t.Error(err)
		}
	}
}

// Hardly any seed reaches 10 s, and which ones do changes with the code. So this holds the rest of a clogged outbox to its purpose:
// with it one revocation in twenty takes over 3 s, and without it one in three.
func TestFewRevocationsAreSlowAfterAFloodOfRetries(t *testing.T) {
	t.Parallel()
	var slow, all int
	for seed := range uint64(16) {
		tally, err := Run(named(t, "retries"), seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		for seconds := 1; seconds <= 11; seconds++ {
			n := tally[fmt.Sprintf(savedIn, seconds)]
			if all += n; seconds > 3 {
				slow += n
			}
		}
	}
	if t.Logf("%d of %d took over 3 s", slow, all); 5*slow >= all {
		t.Error("that is a fifth or more")
	}
}
