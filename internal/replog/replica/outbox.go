package replica

import (
	"cmp"
	"errors"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// ErrBusy means that a proposal was not taken, and so will not take effect.
var ErrBusy = errors.New("too many changes are waiting for the log; try again shortly")

const (
	maxQueued      = 4096
	maxQueuedBytes = 32 << 20
	resendAfter    = time.Second
	markEvery      = 250 * time.Millisecond
	// The outbox is clogged while it holds clogCount abandoned proposals that were submitted clogAge ago. That is as long
	// as an edit waits, so callers who hang up cannot clog a log that would have answered one in time.
	clogCount, clogAge = 64, 4 * time.Second
)

// outbox holds this incarnation's proposals until the log has taken them. The log takes only an incarnation's next
// proposal, so after any doubt it is right to send them all again.
type outbox struct {
	queue   []*nodev1.Proposal // not yet decided; their Seqs are consecutive, and end at lastSeq
	began   []moment           // when each of those was submitted
	bytes   int                // of the payloads in queue
	lastSeq uint64
	lastAt  time.Duration // of the last Submit

	// sent[i] is the lane's number for the message that took queue[i], or zero if we lead. The rest of the queue is unsent.
	sent     []uint64
	route    route         // by which those went; if it changes, all are sent again
	progress time.Duration // when the first was last known to be on its way; resendAfter later, all are sent again
}

// route is all that decides whether what was sent can still arrive and count.
type route struct {
	via               *peer // nil if we lead
	term, incarnation uint64
}

// Submit queues a proposal, of which only the kind need be set, and returns its place in this incarnation.
// Proposals take effect in that order, and at most once.
func (r *Replica) Submit(p *nodev1.Proposal) (seq uint64, err error) {
	o := &r.outbox
	if len(o.queue) == maxQueued || o.bytes+len(p.GetPayload()) > maxQueuedBytes {
		return 0, ErrBusy
	}
	if len(o.queue) == 0 {
		o.progress = r.now.Mono
	}
	o.lastSeq++
	p.Member, p.Seq = r.Name, o.lastSeq
	o.queue, o.began = append(o.queue, p), append(o.began, r.watch.moment)
	o.bytes += len(p.GetPayload())
	o.lastAt = r.now.Mono
	return p.Seq, nil
}

// Abandon stops a proposal from being sent again, so that it cannot land long after its caller has
// given up. It keeps its place in the order, as a mark of time.
func (r *Replica) Abandon(seq uint64) {
	o := &r.outbox
	if behind := o.lastSeq - seq; behind < uint64(len(o.queue)) {
		p := o.queue[len(o.queue)-1-int(behind)]
		o.bytes -= len(p.GetPayload())
		p.Kind = nil
	}
}

// Clogged reports whether many proposals have been abandoned, and the log is not taking them. Each is still sent to
// every new leader. If callers went on adding to them, a slow leader would be replaced before it had got through them all.
func (r *Replica) Clogged() bool {
	o, abandoned := &r.outbox, 0
	for i := 0; i < len(o.queue) && abandoned < clogCount && r.watch.clock-o.began[i].clock >= clogAge; i++ {
		if o.queue[i].Kind == nil {
			abandoned++
		}
	}
	return abandoned == clogCount
}

// dropThrough forgets the proposals up to seq, which the log has taken. One that was hedged may have got there by a copy.
// That says nothing of those behind it, so it does not put off sending them again.
func (o *outbox) dropThrough(seq, hedged uint64, now time.Duration) {
	for len(o.queue) > 0 && o.queue[0].Seq <= seq {
		if o.queue[0].Seq != hedged {
			o.progress = now
		}
		o.bytes -= len(o.queue[0].GetPayload())
		o.queue[0] = nil
		o.queue, o.began = o.queue[1:], o.began[1:]
		o.sent = o.sent[min(len(o.sent), 1):]
	}
}

// markTime keeps the log's time moving when this keeper has nothing to say.
func (r *Replica) markTime() {
	if o := &r.outbox; r.incarnation != 0 && r.now.Mono-o.lastAt >= markEvery && len(o.queue) < 4 {
		_, _ = r.Submit(new(nodev1.Proposal)) // the queue has room
	}
}

// flushOutbox sends what is unsent towards the leader. Until this incarnation has begun, it sends only the entry that begins it.
func (r *Replica) flushOutbox() {
	me := r.decided.member(r.Name)
	via, ok := r.wayToLeader()
	if me == nil || !ok {
		return
	}
	o := &r.outbox
	if via != nil && len(o.sent) > 0 && via.lane.carries(o.sent[0]) {
		o.progress = r.now.Mono
	}
	now := route{via, r.term(), me.Incarnation}
	if now != o.route {
		r.watch.doubtRoute(o.lastSeq)
	}
	if now != o.route || r.awakeSince(o.progress) > resendAfter {
		o.route, o.progress = now, r.now.Mono
		o.sent = nil
	}

	queue := o.queue
	if r.incarnation == 0 {
		queue = []*nodev1.Proposal{{Member: r.Name, Kind: &nodev1.Proposal_Begin{Begin: r.Nonce}}}
	}
	for len(o.sent) < len(queue) {
		p := queue[len(o.sent)]
		p.Incarnation = me.Incarnation
		p.Time, p.Term = r.now.Wall/int64(time.Millisecond), r.term()
		o.sent = append(o.sent, r.forwardVia(via, &nodev1.Forward{Proposal: marshal(p)}))
	}
}

// wayToLeader returns the peer to send our proposals to, which is the leader or a relay, or nil if we lead.
// It keeps to one that works, and otherwise tries each in turn.
func (r *Replica) wayToLeader() (via *peer, ok bool) {
	if r.leading() {
		return nil, true
	}
	// A keeper that has not shown its own way to work may well have none, and so comes last.
	fit := func(p *peer) bool {
		return r.leads(p) || p.report.Service == direct || p.report.Service == unspecified
	}
	for p := range r.others() {
		if !r.answers(p) || !r.leads(p) && (p.report.Leader == "" || p.report.Leader == r.Name) {
			continue
		}
		if via == nil || cmp.Or(
			prefer(fit, p, via),
			cmp.Compare(r.failedAt(via), r.failedAt(p)),
			prefer(r.leads, p, via),
			prefer(func(p *peer) bool { return p == r.outbox.route.via }, p, via),
			// A region's keepers share its faults, so to try both would double the search.
			prefer(func(p *peer) bool { return r.decided.votes(p.id) }, p, via),
			cmp.Compare(p.echoed, via.echoed),
		) > 0 {
			via = p
		}
	}
	return via, via != nil
}

// prefer returns 1 if only a is good, -1 if only b is, and otherwise 0.
func prefer(good func(*peer) bool, a, b *peer) int {
	switch isGood := good(a); {
	case isGood == good(b):
		return 0
	case isGood:
		return 1
	default:
		return -1
	}
}

// leads reports whether a peer is the leader, by its word or by what we hear.
func (r *Replica) leads(p *peer) bool {
	return p.name == r.election.leader || p.name == p.report.GetLeader()
}

// forward takes a peer's proposal to the leader. It is passed on only once, so it goes straight there or nowhere.
func (r *Replica) forward(from *peer, f *nodev1.Forward) {
	if r.leading() {
		r.propose(f.Proposal)
	} else if leader := r.nearest(r.leads); leader != nil && !f.Relayed {
		r.observeRelayed(from, f.Proposal)
		r.forwardVia(leader, &nodev1.Forward{Proposal: f.Proposal, Relayed: true})
	}
}

func (r *Replica) forwardVia(via *peer, f *nodev1.Forward) (number uint64) {
	if via == nil {
		r.propose(f.Proposal)
		return 0
	}
	return r.sendBulk(via, &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Forward{Forward: f}})
}
