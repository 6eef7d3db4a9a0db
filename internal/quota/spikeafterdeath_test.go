package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAShadowBucketFillsAgainAfterASpikeThoughAGateHasDied(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, dies bool) {
		if dies && knownbug.Shows(t, "UA1", "calls after 35 s") {
			return
		}
		b := bucket{2, 1, 40}
		m := newShadowMerchant(b)
		if dies {
			m.killOwner()
			m.gates[0] = m.gates[0][1:]
			m.rest(3 * time.Second)
		}
		for _, gates := range m.gates {
			for _, g := range gates {
				m.shadowSpike(g, 40, 0)
			}
		}
		m.rest(35 * time.Second)
		if allowed := m.enforceAndEmpty(b); allowed < 30 {
			t.Errorf("a bucket of 40 that fills in 20 s allowed %d calls after 35 s", allowed)
		}
	})
}
