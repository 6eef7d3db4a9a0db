package safety

import (
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// After a crash every gate counts every bucket. If they all ask at once the answers queue, come too late, and are asked for again.
func TestManyBucketsThatAreEnforcedAfterACrashOpenOnABusyNetwork(t *testing.T) {
	if knownbug.Shows(t, "UG7", "still shut") {
		return
	}
	const buckets, step, bytesInStep = 400, 150 * time.Millisecond, 6 << 10
	c := newSlowTrial(t)
	first := c.Ledger.NextID()
	putAll := func(shadow bool) {
		terms := account.TermsOf(&tollgatev1.Limit{Tenant: "t", Limit: 1, WindowSeconds: 1, Burst: 1000, Shadow: shadow})
		c.commit(func(l *ledger.Ledger, _ ledger.Entry) {
			for id := first; id < first+buckets; id++ {
				if shadow {
					l.Create(id, terms)
				} else {
					l.Edit(id, terms)
				}
			}
		})
	}
	putAll(true)
	c.run(3 * time.Second)
	c.replace(c.gates[2])
	c.run(3 * time.Second)
	putAll(false)

	var queue []custody.Parcel
	shut := first
	for end := c.now.Add(30 * time.Second); c.now < end && shut < first+buckets; c.run(step) {
		queue, c.frames = append(queue, c.frames...), nil
		for bytes := 0; len(queue) > 0 && bytes < bytesInStep; queue = queue[1:] {
			bytes += len(queue[0].Frame.Messages)
			c.frames = append(c.frames, queue[0])
		}
		for shut < first+buckets && c.allowsACall(shut) {
			shut++
		}
	}
	if shut < first+buckets {
		t.Errorf("after 30 s, bucket %d of %d is still shut", shut-first+1, buckets)
	}
}

// allowsACall reports whether some gate that enforces a bucket allows a call of it.
func (c *trial) allowsACall(id uint32) bool {
	for _, g := range c.gates {
		var bill grant.Bill
		if g.Table.Terms(id).Shadow {
			return false
		} else if g.Table.Charge([]uint32{id}, g.Now(), false, &bill); bill.Outcome == grant.Paid {
			return true
		}
	}
	return false
}
