package replog

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A proof that named Raft's index would cover no change made since the skip, and a seal that named one would seal nothing.
func TestProofsAndSealsGoByVersionsAfterEachRecovery(t *testing.T) {
	if virtual.Runs(t, TestProofsAndSealsGoByVersionsAfterEachRecovery) {
		return
	}
	c := newCluster(t, 3)
	var versions []uint64
	for recoveries := range 3 {
		c.awaitCurrent(c.keepers...)
		index := must(c.keepers[0].Propose(c.ctx, []byte("a change"))).Index
		version := index + c.keepers[0].tape.Position().Skipped
		if recoveries > 0 && version == index {
			t.Fatalf("after %d recoveries, entry %d has version %d", recoveries, index, version)
		}
		versions = append(versions, version)

		for _, k := range c.keepers {
			c.check(k.Prove(c.ctx))
			needed := k.Needed()
			if at := k.tape.Position(); needed < version || needed > at.Index+at.Skipped {
				t.Errorf("%s needs version %d for a change at %d, and is at %v", k.Name, needed, version, at)
			}
		}
		for _, v := range versions {
			for c.keepers[0].Seal(v).Through != v {
				if !clock.Sleep(c.ctx, 10*time.Millisecond) {
					t.Fatalf("the seal for version %d is %v", v, c.keepers[0].Seal(v))
				}
			}
		}
		if future := version + 1e6; c.keepers[0].Seal(future).Through == future {
			t.Error("a version is sealed before it is made")
		}
		c.halt(c.keepers...)
		c.start(c.keepers...)
	}
}
