package status

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// answerTimeout is how long Status waits for a keeper that is linked but does not answer.
const answerTimeout = 800 * time.Millisecond

// Status describes every node. Of those that do not answer, it tells what was last heard.
func (c *Tracker) Status(ctx context.Context) *tollgatev1.StatusResponse {
	views, since := c.freshViews(ctx)
	r := &tollgatev1.StatusResponse{Name: c.name, Leader: views[c.name].Keeper.Leader, Gates: c.gates(views)}
	keepers := map[string]*tollgatev1.KeeperStatus{}
	for _, m := range c.Members() {
		k := c.keeper(views[m.Name], since)
		k.Name = m.Name
		k.Region = pki.Region(m.Name)
		k.Address = m.Address
		k.Voter = m.Voter
		keepers[m.Name], r.Version = k, max(r.Version, k.Version)
	}
	r.Keepers = byName(keepers)
	return r
}

// freshViews waits a moment for every keeper's view to be from since or later.
func (c *Tracker) freshViews(ctx context.Context) (views map[string]*nodev1.KeeperView, since time.Duration) {
	start := c.now()
	since = start - 2*busyPoll
	views, coming := c.survey(since)
	for coming && c.now()-start < answerTimeout && clock.Sleep(ctx, lookEvery) {
		views, coming = c.survey(since)
	}
	return views, since
}

// AllActivity returns what gates have lately reported to the keepers that answer.
func (c *Tracker) AllActivity(ctx context.Context) []*nodev1.RegionActivity {
	views, since := c.freshViews(ctx)
	all := c.Activity()
	for name, a := range views {
		if name != c.name && isSince(a, since) {
			all = append(all, a.Activity...)
		}
	}
	return all
}

// LastHeard describes every gate, as the keepers last told of it. It does not wait for them.
func (c *Tracker) LastHeard() []*tollgatev1.GateStatus {
	views, _ := c.survey(0)
	return c.gates(views)
}

// Gates describes the gates that ask this keeper for proofs.
func (c *Tracker) Gates() []*tollgatev1.GateStatus {
	return c.gates(map[string]*nodev1.KeeperView{c.name: c.View()})
}

func (c *Tracker) keeper(a *nodev1.KeeperView, since time.Duration) *tollgatev1.KeeperStatus {
	k := &tollgatev1.KeeperStatus{HeardMs: -1, ProofAgeMs: -1}
	if a.GetKeeper() != nil {
		age := c.now() - time.Duration(a.Asked)
		k = proto.CloneOf(a.Keeper)
		k.HeardMs, k.LagMs = age.Milliseconds(), c.lagMs(k.Version, age)
	}
	if !isSince(a, since) {
		k.Standing = "unreachable"
	} else if c.servesOtherCluster(a) {
		k.Standing, k.WaitingFor = "waiting", "an operator, since it serves another cluster than "+c.name+" does; "+otherClusterAdvice
	}
	return k
}

// gates takes each gate from the keeper that heard it last.
func (c *Tracker) gates(views map[string]*nodev1.KeeperView) []*tollgatev1.GateStatus {
	gates, feeders := map[string]*tollgatev1.GateStatus{}, map[string]string{}
	for keeper, a := range views {
		for _, g := range a.GetGates() {
			age := c.now() - time.Duration(a.Asked) + time.Duration(g.HeardNanos)
			s := &tollgatev1.GateStatus{
				Name: g.Name, Region: pki.Region(g.Name), Version: g.Version,
				HeardMs: age.Milliseconds(), LagMs: c.lagMs(g.Version, age), Release: g.Release, Front: g.Front, IgnoresFacts: g.IgnoresFacts,
			}
			if lease := time.Duration(g.LeaseNanos); lease > age {
				s.LeaseMs = lease.Milliseconds()
			}
			if other := gates[g.Name]; other == nil || s.HeardMs < other.HeardMs {
				gates[g.Name] = s
			}
			if g.Fed && age < leaseBound {
				feeders[g.Name] = keeper
			}
		}
	}
	for name, keeper := range feeders {
		gates[name].Keeper = keeper
	}
	return byName(gates)
}

func (c *Tracker) lagMs(version uint64, age time.Duration) int64 {
	return c.Tail.Lag(version, time.Now().Add(-age)).Milliseconds()
}
