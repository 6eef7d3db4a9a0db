package escrow_test

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/policy"
)

// A gate of the world.
type gate struct {
	*world
	process
	region    int
	favourite int // of each region's keepers

	slices  *escrow.Slices
	limits  map[string][]*policy.Limit
	fed     int           // entries of the log
	current time.Duration // it has every edit that was committed before this
	lag     time.Duration // of its feed

	keeper  *keeper
	holder  *escrow.Holder
	peer    *escrow.Gate
	waiting []*call
	bill    escrow.Bill
}

type call struct {
	tenant   string
	answer   func(*gate, *escrow.Bill)
	answered <-chan struct{}
	deadline time.Duration
}

func (w *world) note(m *nodev1.Moves) {
	w.moves += len(m.Moves) + len(m.Demands)
	for _, move := range m.Moves {
		if w.onMove != nil {
			w.onMove(move)
		}
	}
}

func (g *gate) start() {
	g.hangUp()
	g.up, g.paused, g.slices, g.limits, g.fed, g.waiting = true, false, escrow.NewSlices(tolerance), map[string][]*policy.Limit{}, 0, nil
	g.current = g.now - time.Hour
}

func (g *gate) hangUp() {
	if g.keeper != nil {
		g.holder.Disconnect(g.peer)
		g.slices.Connect(escrow.None)
		g.keeper, g.peer = nil, nil
	}
}

func (g *gate) reaches(k *keeper) bool {
	return k.running() && (k.region == g.region || !g.cut[g.region] && !g.cut[k.region])
}

func (g *gate) delay() time.Duration {
	if g.keeper.region == g.region {
		return 200 * time.Microsecond
	}
	return 40 * ms
}

func (g *gate) tick() {
	if !g.up {
		g.hangUp()
	}
	if !g.running() {
		return
	}
	g.choose()
	g.feed()
	g.resume()
}

func (k *keeper) recall() {
	for _, g := range k.gates {
		if g.holder == k.holder && g.peer != nil && len(g.peer.Pending()) > 0 && g.reaches(k) {
			<-g.peer.Pending()
			g.deliver(k.holder.Recalls(g.peer))
		}
	}
}

// choose connects to the best keeper that will have it, a few hundred milliseconds after that changes.
func (g *gate) choose() {
	if g.rand.IntN(20) != 0 {
		return
	}
	if g.keeper != nil && (!g.reaches(g.keeper) || g.keeper.holder != g.holder) {
		g.hangUp()
	}
	away := func(k *keeper) int { return (k.region - g.region + regions) % regions }
	keepers := slices.Concat(g.keepers[g.favourite*regions:], g.keepers[:g.favourite*regions])
	for _, k := range slices.SortedStableFunc(slices.Values(keepers), func(a, b *keeper) int { return cmp.Compare(away(a), away(b)) }) {
		if k == g.keeper {
			return
		} else if !g.reaches(k) {
			continue
		}
		if peer := k.holder.Connect(away(k) == 0); peer != nil {
			g.hangUp()
			g.keeper, g.holder, g.peer = k, k.holder, peer
			g.slices.Connect(map[bool]escrow.Reach{true: escrow.Near, false: escrow.Far}[away(k) == 0])
			return
		}
	}
}

// feed brings edits. It does not go by the keeper, which may be ahead of the gate or behind it.
func (g *gate) feed() {
	if g.cut[g.region] {
		return
	}
	g.current = g.now - toLeader[g.region] - 5*ms - g.lag
	for ; g.fed < len(g.log) && g.log[g.fed].at <= g.current; g.fed++ {
		for _, c := range g.log[g.fed].changes {
			g.change(c)
		}
	}
}

func (g *gate) change(c *tollgatev1.Change) {
	l, ref := c.GetPutLimit(), c.GetDeleteLimit()
	tenant, name := l.GetTenant()+ref.GetTenant(), l.GetName()+ref.GetName()
	g.limits[tenant] = slices.DeleteFunc(g.limits[tenant], func(old *policy.Limit) bool { return old.Name == name })
	if l == nil {
		return
	}
	id := escrow.NewID(tenant, name, l.WindowSeconds)
	if _, ok := g.numbers[id]; !ok {
		g.numbers[id] = uint32(len(g.numbers))
	}
	g.limits[tenant] = append(g.limits[tenant], &policy.Limit{
		Tenant: tenant, Name: name, Units: l.Limit, WindowSeconds: l.WindowSeconds, Cost: max(l.Cost, 1), Shadow: l.Shadow, Number: g.numbers[id],
	})
	if g.eager {
		g.slices.Expect(g.limits[tenant][len(g.limits[tenant])-1], g.clock(&g.process))
	}
}

func (g *gate) leased() bool { return g.running() && g.now-g.current < 1900*ms }

func (g *gate) check(tenant string, answer func(*gate, *escrow.Bill)) {
	if !g.leased() {
		answer(g, &escrow.Bill{Reason: policy.Stale})
	} else if answered := g.slices.Charge(g.limits[tenant], g.clock(&g.process), true, &g.bill); answered == nil {
		answer(g, &g.bill)
	} else {
		g.waiting = append(g.waiting, &call{tenant: tenant, answer: answer, answered: answered, deadline: g.now + escrow.Patience})
		g.waits++
	}
	select {
	case <-g.slices.Pending():
		g.ask()
	default:
	}
}

func (g *gate) resume() {
	g.waiting = slices.DeleteFunc(g.waiting, func(c *call) bool {
		select {
		case <-c.answered:
		default:
			if g.now < c.deadline {
				return false
			}
		}
		if !g.leased() {
			c.answer(g, &escrow.Bill{Reason: policy.Stale})
			return true
		}
		if c.answered = g.slices.Charge(g.limits[c.tenant], g.clock(&g.process), g.now < c.deadline, &g.bill); c.answered == nil {
			c.answer(g, &g.bill)
		}
		return c.answered == nil
	})
	g.ask()
}

func (g *gate) ask() {
	for {
		wants := proto.CloneOf(g.slices.Wants(g.clock(&g.process)))
		if wants == nil {
			return
		}
		g.wants += len(wants.Wants)
		k, peer := g.keeper, g.peer
		g.send(g.delay(), func() {
			if g.peer == peer && k.holder == g.holder && g.reaches(k) {
				if grants := k.holder.Serve(peer, wants, k.clock(&k.process)); grants != nil {
					g.deliver(grants)
				}
				k.recall()
			}
		})
	}
}

func (g *gate) deliver(grants *nodev1.Grants) {
	slices := g.slices
	g.send(g.delay(), func() {
		if g.slices == slices && g.running() {
			slices.Receive(grants, g.clock(&g.process))
			g.resume()
		}
	})
}
