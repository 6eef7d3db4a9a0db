package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestABucketThatIsPutBackSmallerAllowsOnlyItsOwnBurst(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, wasLarger bool) {
		c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 86400}
		if wasLarger {
			c.putBucket(1500, 400)
			c.settle()
			c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
			c.settle()
			c.pass(1 * time.Second)
		}
		c.putBucket(1500, 100)
		allowed := 0
		for range 10 {
			c.settle()
			allowed += c.spendAll()
			c.pass(300 * time.Millisecond)
		}
		if allowed < 90 || allowed > 100 {
			t.Errorf("a bucket of 100 allowed %d calls", allowed)
		}
	})
}

func TestALowerRateLeavesAFullBucketFull(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, wasFaster bool) {
		c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 1}
		if wasFaster {
			c.putBucket(100, 300)
			c.run(10 * time.Second)
		}
		c.putBucket(1, 300)
		c.run(5 * time.Second)
		if allowed := c.spendAll(); allowed < 280 {
			t.Errorf("a full bucket of 300 allowed %d calls", allowed)
		}
	})
}
