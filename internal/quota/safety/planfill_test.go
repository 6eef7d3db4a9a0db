package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// In the control the bucket is the tenant's own.
func TestAPlansBucketThatIsEditedBeforeAnyGateRunsHasItsFirstBurst(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, inPlan bool) {
		if inPlan && knownbug.Shows(t, "UF5", "allowed 0 calls of 50") {
			return
		}
		for _, bursts := range [][]uint64{{50, 500}, {500, 50}} {
			c := &bucketCluster{cluster: newCluster(t), seconds: 86400}
			if inPlan {
				c.plan = 1
			}
			for _, burst := range bursts {
				c.putBucket(10, burst)
				c.run(5 * time.Second)
			}
			c.start("east/gate").catchUp()
			c.run(10 * time.Second)
			if allowed := c.spendAll(); allowed < 48 || allowed > 50 {
				t.Errorf("after bursts of %v, the bucket allowed %d calls of 50", bursts, allowed)
			}
		}
	})
}
