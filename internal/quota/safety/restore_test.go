package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// afterARestore returns the calls that a bucket of 100 allows half a minute after a restore, if so many were made after the backup.
func afterARestore(t *testing.T, calls int) (before, after int) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	backup := c.backUp()
	for _, g := range c.gates {
		before += c.spend(g, calls/len(c.gates))
	}
	c.restore(backup)
	c.settle()
	c.run(30 * time.Second)
	return before, c.spendAll()
}

func TestABucketThatWasEmptiedAfterTheBackupIsNotRefilledByARestore(t *testing.T) {
	if before, after := afterARestore(t, 100); before < 98 || before+after > 100 {
		t.Errorf("a bucket of 100 allowed %d calls before the restore, and %d after it", before, after)
	}
}

// A gate that outlives the keepers cannot tell whether it was cut off first, and so whether its part was dealt again.
func TestAGateThatOutlivesARestoreKeepsNoUnitsThatOthersMayHaveGained(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	backup, cutOff := c.backUp(), c.gates[0]
	cutOff.leaving, cutOff.loading = true, true
	c.run(6 * time.Second)
	for _, limit := range []uint64{1_000_000, 1000} {
		c.putBucket(limit, 100)
		c.run(15 * time.Second)
	}
	before := c.spendAll()
	c.restore(backup)
	cutOff.takeSnapshot()
	cutOff.leaving, cutOff.loading = false, false
	c.run(30 * time.Second)
	if after := c.spendAll(); before < 70 || before+after > 100 {
		t.Errorf("a bucket of 100 allowed %d calls before the restore, and %d after it", before, after)
	}
}

// The backup is the same as in the tests above.
func TestAnUnusedBucketIsFullAfterARestore(t *testing.T) {
	if knownbug.Shows(t, "R9", "an unused bucket of 100 allowed 0 calls") {
		return
	}
	if _, after := afterARestore(t, 0); after < 98 {
		t.Errorf("an unused bucket of 100 allowed %d calls", after)
	}
}
