package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// The three tiers of escrow, wired to the log as packages keeper and gate wire them.

// In a payload, these stand between the serial number and a message.
const (
	movesTag = "m"
	editTag  = "e"
)

func (k *keeper) submitTagged(tag string, m proto.Message) {
	k.w.serial++
	payload, err := proto.MarshalOptions{}.MarshalAppend(fmt.Appendf(nil, "%d%s", k.w.serial, tag), m)
	must(err)
	k.submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: payload}})
}

func untag(payload []byte, tag string, m proto.Message) bool {
	data, ok := bytes.CutPrefix(bytes.TrimLeft(payload, "0123456789"), []byte(tag))
	return ok && proto.Unmarshal(data, m) == nil
}

func (p *process) instant() clock.Instant { return clock.Instant{Mono: p.mono(), Wall: p.wall()} }

func (k *keeper) startHolder() {
	k.holder = escrow.NewHolder(k.state.loadLedger())
	k.every(escrow.TickEvery, escrow.TickEvery, func() {
		for _, m := range k.holder.Tick(k.instant()) {
			k.submitTagged(movesTag, m)
		}
	})
	if k.w.heirs != nil {
		k.every(escrow.TickEvery, escrow.TickEvery, k.consult)
	}
}

func (s state) loadLedger() *escrow.Ledger {
	l := escrow.NewLedger()
	for _, key := range slices.Sorted(maps.Keys(s.ledger)) {
		must(l.Load(s.ledger[key]))
	}
	must(l.Loaded())
	return l
}

func (k *keeper) applyToHolder(b *replica.Batch) {
	if b.Install {
		k.holder.Install(k.state.loadLedger())
		k.w.tally["ledger installed"] += min(len(k.state.ledger), 1)
	}
	if len(b.Entries) == 0 {
		return
	}
	for _, e := range b.Entries {
		k.holder.Hear(escrow.Entry{History: b.Position.History, Member: e.Member, Run: e.Run, Time: e.Time, Mine: e.Mine})
		if m := new(nodev1.Moves); untag(e.Payload, movesTag, m) {
			k.holder.Apply(e.Run, m)
		} else if c := new(tollgatev1.Change); untag(e.Payload, editTag, c) {
			k.holder.Edit([]*tollgatev1.Change{c})
			k.w.edited(e.Index, c)
		}
	}
	rows := map[string][]byte{}
	maps.Copy(rows, k.state.ledger)
	must(k.holder.Save(func(key, value []byte) {
		if rows[string(key)] = value; value == nil {
			delete(rows, string(key))
		} else if k.w.heirs != nil {
			k.w.countBequest(value)
		}
	}))
	k.state.ledger = rows
	k.w.ledgerAt(k, b.Position.Index)
}

// leave shuts a keeper down cleanly, or tries to.
func (w *world) leave() {
	k := w.victim()
	k.handle(func() {
		w.note("leave", k.name)
		k.holder.Leave()
		k.after(w.between(0, time.Second), func() { w.kill(k) })
	})
}

// till is a gate's slices, and its connection to a holder.
type till struct {
	slices *escrow.Slices
	bill   escrow.Bill
	link   *quotaLink

	favourite int // the keeper from which it begins to look
}

type quotaLink struct {
	keeper *keeper
	holder *escrow.Holder
	gate   *escrow.Gate
	heard  time.Duration
}

func (g *gate) startTill() {
	if g.till != nil {
		g.hangUp()
	}
	g.till = &till{slices: escrow.NewSlices(tolerance)}
	g.every(0, 400*time.Millisecond, g.chooseHolder)
	g.every(0, 2*callEvery, func() {
		for tenant := range tenants {
			g.call(tenant, true)
		}
		g.want()
	})
}

func (g *gate) hangUp() {
	if l := g.till.link; l != nil {
		l.holder.Disconnect(l.gate)
		g.till.slices.Connect(escrow.None)
		g.till.link = nil
	}
}

// chooseHolder takes the first keeper that can prove, from the gate's own region on. A link that
// has lost a message is dialled again, as a real one would be.
func (g *gate) chooseHolder() {
	w, t := g.w, g.till
	if l := t.link; l != nil && (l.holder != l.keeper.holder || !t.slices.Settled() && w.now-l.heard > 1500*time.Millisecond) {
		g.hangUp()
	}
	for away := range regions {
		for _, k := range slices.Concat(w.keepers[t.favourite:], w.keepers[:t.favourite]) {
			if k.region != (g.region+away)%regions || !k.up || k.paused || k.mono()-k.proven > time.Second || k.proven == 0 ||
				w.net.cut[g.region][k.region] || w.net.cut[k.region][g.region] {
				continue
			}
			if t.link != nil && t.link.keeper == k {
				return
			}
			if seat := k.holder.Connect(away == 0); seat != nil {
				g.hangUp()
				t.link = &quotaLink{k, k.holder, seat, w.now}
				t.slices.Connect([]escrow.Reach{escrow.Near, escrow.Far}[min(away, 1)])
				return
			}
		}
	}
}

func (g *gate) call(tenant int, mayWait bool) {
	limits := g.w.quota.limitsAt(tenant, g.version)
	if g.mono() >= g.lease.Until() || len(limits) == 0 {
		return
	}
	if answered := g.till.slices.Charge(limits, g.instant(), mayWait, &g.till.bill); answered != nil {
		g.after(10*time.Millisecond, func() { g.call(tenant, false) })
	} else if g.till.bill.Reason == policy.Allowed {
		g.w.allowed(g, g.till.bill.Lines)
	} else {
		g.w.tally["refusal"]++
	}
}

// want sends what the slices have to ask, and fetches what the holder has to recall.
func (g *gate) want() {
	net, t, l := &g.w.net, g.till, g.till.link
	if l == nil {
		return
	}
	k := l.keeper
	answer := func(grants *nodev1.Grants) {
		if grants == nil {
			return
		}
		net.send(&k.process, &g.process, true, func() {
			if t.link == l {
				l.heard = g.w.now
				t.slices.Receive(grants, g.instant())
			}
		})
	}
	if k.up && !k.paused && k.holder == l.holder {
		answer(l.holder.Recalls(l.gate))
	}
	if wants := proto.CloneOf(t.slices.Wants(g.instant())); wants != nil {
		net.send(&g.process, &k.process, true, func() {
			if t.link == l && k.holder == l.holder {
				answer(l.holder.Serve(l.gate, wants, k.instant()))
			}
		})
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
