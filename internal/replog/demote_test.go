package replog

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/virtual"
)

// With one region of five dead, only one more can give up its vote. The dead one must then still be able to.
func TestOfTwoDemotionsAtOnceTheUnsafeOneLeavesNothingBehind(t *testing.T) {
	if virtual.Runs(t, TestOfTwoDemotionsAtOnceTheUnsafeOneLeavesNothingBehind) {
		return
	}
	c := newCluster(t, 5)
	c.awaitCurrent(c.keepers...)
	c.halt(c.keepers[4])
	time.Sleep(5 * time.Second)
	via, outcomes := c.keepers[0], make(chan error)
	for _, region := range []string{"r1", "r2"} {
		go func() { outcomes <- via.Demote(c.ctx, region) }()
	}
	if first, second := <-outcomes, <-outcomes; (first == nil) == (second == nil) {
		t.Fatalf("want one to be refused, and got %v and %v", first, second)
	}
	c.check(via.Demote(c.ctx, "r4"))
}
