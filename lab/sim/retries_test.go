package sim

import "testing"

// In each of these a revocation once took over 10 s, behind entries that were committed and not yet applied.
func TestARevocationIsSavedSoonAfterAnyFloodOfRetries(t *testing.T) {
	for _, seed := range []uint64{70003233, 70010403, 70014468, 70018803} {
		if _, err := Run(named(t, "retries"), seed, nil); err != nil {
			t.Error(err)
		}
	}
}
