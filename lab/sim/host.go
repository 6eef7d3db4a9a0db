package sim

import (
	"sync"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A node is the quota of one incarnation of a gate or a keeper. It is the quotasim.Host that puts its process on the world's network.
type node struct {
	*quotasim.Process
	process *process
	gate    *gate   // nil in a keeper
	keeper  *keeper // nil in a gate
	lanes   []*chargeLane
}

// run has the node work on long windows for as long as it lives.
func (n *node) run(p *quotasim.Process) {
	n.Process = p
	n.process.w.nodes[p.Self().Incarnation] = p
	n.process.every(broker.Tick, 8*broker.Tick, func() {
		n.Work(n.Now())
		n.SendMarks()
	})
}

// current returns the latest incarnation of the node's gate or keeper.
func (n *node) current() *node {
	if n.gate != nil {
		return n.gate.quota
	}
	return n.keeper.quota.node
}

func (n *node) Now() clock.Instant {
	return clock.Instant{Mono: n.process.mono(), Wall: n.process.wall()}
}

func (n *node) Find(incarnation uint64) *quotasim.Process { return n.process.w.nodes[incarnation] }

// Linked takes a neighbour that is paused to be there still.
func (n *node) Linked(neighbour *quotasim.Process) bool {
	other := neighbour.Host.(*node)
	return other.running() && max(n.gate.unlinkedUntil, other.gate.unlinkedUntil) <= n.process.w.now
}

func (n *node) running() bool { return n.process.up && n.current() == n }

func (n *node) Send(process *quotasim.Process, m quotasim.Message) {
	w, to := n.process.w, process.Host.(*node)
	var arrive func()
	// The lane of loans is one TLS connection, which may lose or delay a message but cannot repeat it.
	switch m := m.(type) {
	case quotasim.LoanRequest:
		arrive = sync.OnceFunc(func() { to.current().Receive(n.Process, m) }) // a lender's next incarnation has the same address
	case quotasim.LoanAnswer:
		arrive = sync.OnceFunc(func() {
			if to.current() == to {
				w.tally["a unit is lent"] += int(min(m.GetLoans()[0].Units, 1))
				to.Receive(n.Process, m)
			}
		})
	default:
		arrive = func() {
			if to.current() == to {
				to.Receive(n.Process, m)
				to.SendMarks()
			}
		}
	}
	w.net.send(n.process, to.process, false, arrive)
}

func (n *node) SendFrame(p custody.Parcel, far bool) {
	w := n.process.w
	if far {
		k := n.gate.relayKeeper()
		w.net.send(n.process, &k.process, false, func() { k.relay(p.Frame) })
	} else {
		w.deliver(n.process, p.To, p.Frame)
	}
}

func (n *node) Submit(c *nodev1.QuotaCommand) {
	if n.keeper != nil {
		n.keeper.submitTagged(quotaTag, c)
		return
	}
	k := n.gate.relayKeeper()
	// A holder's command crosses one TLS connection, which cannot repeat it. A broker sends its own again, so those must bear repeats.
	arrive := sync.OnceFunc(func() { k.submitTagged(quotaTag, c) })
	if quotasim.AboutLongWindows(c) {
		arrive = func() { k.submitTagged(quotaTag, k.quota.node.Relay(n.Process, c, k.region == n.gate.region)) }
	}
	n.process.w.net.send(n.process, &k.process, false, arrive)
}

// deliver sends a frame to one incarnation of a gate. The network may drop it, repeat it or hold it back.
func (w *world) deliver(from *process, gate *ledger.Gate, f *nodev1.Frame) {
	to, arrivals := w.nodes[gate.Incarnation].Host.(*node), 0
	if !to.running() {
		return
	}
	w.net.send(from, to.process, false, func() {
		if to.current() != to {
			return
		}
		arrivals++
		if arrivals > 1 {
			w.tally["a frame arrives twice"]++
		}
		to.Receive(nil, f)
		to.SendUrgentFrames()
	})
}
