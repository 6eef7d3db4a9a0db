package sim

import (
	"fmt"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/lab/quotasim"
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

// playWeights is playQuota while regions are weighed, retired and brought back. Their gates carry on regardless.
func (w *world) playWeights() {
	w.addGates(w.rand.IntN(regions), w.rand.IntN(regions))
	w.startQuota()
	set := func(via *keeper, region int, weight uint32, state v1.RegionState) {
		via.handle(func() {
			w.note("set region", region, weight, state)
			via.submitTagged(regionTag, &v1.Region{Name: regionName(region), Weight: weight, State: state})
		})
	}
	weigh := func() {
		set(pick(w, w.keepers), w.rand.IntN(regions), pick(w, []uint32{0, 1, 5, 100}), quotasim.Active)
	}
	retire := func() {
		set(pick(w, w.keepers), w.rand.IntN(regions), 1, pick(w, []v1.RegionState{quotasim.Retiring, quotasim.Retired}))
	}
	via := w.working()
	for account, a := range accounts[:stormAccounts+1] {
		w.put(via, account, pick(w, a.limits), 1)
	}
	w.quota.calling = []int{0, 1, 2}
	w.rage(12*time.Second, weigh, weigh, weigh, retire, w.editLimit, w.stopGate, w.killGate, w.moveCalls)
	for _, k := range w.keepers {
		k.skew %= tolerance
	}
	w.recover()
	w.wait(settlesWithin) // for changes that the storm held up
	via = w.working()
	for region := range regions {
		set(via, region, 1, quotasim.Active)
	}
	w.getsItsShare(100)
}
