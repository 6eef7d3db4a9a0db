package sim

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/replog/replica"
)

// network is worse than TCP. While it is wild it drops, repeats and reorders, and a message can
// outlive both its sender and the run that it was meant for.
type network struct {
	w     *world
	delay [regions][regions]time.Duration
	cut   [regions][regions]bool
	wild  bool
	lanes map[lane]*line

	width   int            // the bytes a second that a bulk lane between keepers takes; zero for any number
	stalled time.Duration  // until when they take none
	queues  map[lane]*line // of what they have yet to take

	flaws [regions][regions]flaw
}

// A flaw is what is wrong with the link from one region to another, short of a cut. Only the delay affects more than keepers' bulk lanes.
type flaw struct {
	delay   time.Duration
	width   int // in place of the network's, unless zero
	largest int // unless zero, a larger message is lost
}

type lane struct {
	from, to *process
	bulk     bool
}

func newNetwork(w *world) network {
	n := network{w: w, lanes: map[lane]*line{}, queues: map[lane]*line{}}
	harshness := pick(w, []time.Duration{1, 2})
	for a := range regions {
		for b := range a {
			d := harshness * w.between(30*time.Millisecond, 75*time.Millisecond)
			n.delay[a][b], n.delay[b][a] = d, d
		}
	}
	return n
}

// queue sends a keeper's message once its lane has had the time to take it.
func (n *network) queue(from, to *process, s replica.Send, arrive func()) {
	flaw := n.flaws[from.region][to.region]
	if s.Bulk && flaw.largest != 0 && proto.Size(s.Message) > flaw.largest {
		return
	}
	width := cmp.Or(flaw.width, n.width)
	if width == 0 || !s.Bulk {
		n.send(from, to, s.Bulk, arrive)
		return
	}
	l := lane{from, to, true}
	if n.queues[l] == nil {
		n.queues[l] = new(line)
	}
	q := n.queues[l]
	q.free = max(q.free, n.w.now, n.stalled) + time.Duration(proto.Size(s.Message))*time.Second/time.Duration(width)
	from.after(q.free-n.w.now, func() { n.send(from, to, true, arrive) })
}

func (n *network) send(from, to *process, bulk bool, arrive func()) {
	w := n.w
	if n.cut[from.region][to.region] {
		return
	}
	deliver := func() { to.handle(arrive) }
	d := n.delay[from.region][to.region] + n.flaws[from.region][to.region].delay + w.between(0, 3*time.Millisecond)
	if n.wild && w.chance(0.1) {
		for range w.rand.IntN(3) {
			w.after(d+w.between(0, 2*time.Second), deliver)
		}
		return
	}
	l := lane{from, to, bulk}
	if n.lanes[l] == nil {
		n.lanes[l] = new(line)
	}
	w.after(n.lanes[l].wait(w.now, d), deliver)
}
