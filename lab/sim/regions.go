package sim

import (
	"fmt"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

func regionName(region int) string { return fmt.Sprint("r", region) }

// playFewerVoters has regions give up their votes during a storm, several at once, and their keepers removed. Promotions bring some back.
func (w *world) playFewerVoters() {
	w.fewVoters = true
	demote := func() {
		k := w.victim()
		w.operate("demote", k, &nodev1.Proposal{Kind: &nodev1.Proposal_DemoteRegion{DemoteRegion: regionName(k.region)}})
		if voters := len(w.voters()); voters == replica.LeastVoters {
			w.note("three voters are left")
		} else if voters < replica.LeastVoters && w.judge.newest != nil {
			w.fail("only %d voters are left", voters)
		}
	}
	remove := func() {
		k := pick(w, w.keepers)
		k.ousted = true
		w.operate("remove", k, &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: k.name}})
	}
	w.rage(stormTime, demote, demote, demote, remove)
}

// playWeights is playQuota while regions are weighed.
func (w *world) playWeights() {
	w.startQuota()
	set := func(via *keeper, region int, weight uint32) {
		via.handle(func() {
			w.note("set region", region, weight)
			via.submitTagged(regionTag, &v1.Region{Name: regionName(region), Weight: weight})
		})
	}
	weigh := func() {
		set(pick(w, w.keepers), w.rand.IntN(regions), pick(w, []uint32{0, 1, 5, 100}))
	}
	via := w.working()
	for account, a := range accounts[:stormAccounts+1] {
		w.put(via, account, pick(w, a.limits), 1)
	}
	w.quota.calling = []int{0, 1, 2}
	w.rage(12*time.Second, weigh, weigh, weigh, w.editLimit, w.stopGate, w.killGate, w.moveCalls)
	for _, k := range w.keepers {
		k.skew %= tolerance
	}
	w.recover()
	w.wait(settlesWithin) // for changes that the storm held up
	via = w.working()
	for region := range regions {
		set(via, region, 1)
	}
	w.getsItsShare(100)
}
