package replica

import (
	"cmp"
	"errors"
	"slices"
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
	// The way to the log is clogged while it holds clogCount abandoned proposals that were submitted clogAge ago. That is as
	// long as an edit waits, so callers who hang up cannot clog a log that would have answered one in time.
	clogCount, clogAge = 64, 4 * time.Second
	// After a clog, a state that is clogLag behind is enough to close the window again.
	clogLag = time.Second
	// restFor is how long a clogged outbox sends only what is urgent, once a full window has been applied. A keeper
	// that was cut off is no quicker than the others, so it catches up only while they are idle.
	restFor = 750 * time.Millisecond
)

// outbox holds this incarnation's proposals until the log has taken them. The log takes only an incarnation's next
// proposal, so after any doubt it is right to send them all again.
//
// Callers who give up try again, so a slow log is offered the same work over and over. Two rules bound what it is sent,
// however many they are. An abandoned proposal is not sent, and the next stands for it. And once many have been abandoned on
// their way, only a window of proposals may be sent and not yet applied. journal/bugs/l14-retries-pile-up.md has the figures.
type outbox struct {
	queue   []*nodev1.Proposal // not yet decided; with those that they pass, their Seqs are consecutive and end at lastSeq
	began   []moment           // when each of those was submitted, or else the first that it passes
	bytes   int                // of the payloads in queue
	lastSeq uint64
	fixed   uint64        // no proposal up to this one may change its place; it covers all that are urgent, or have ever been sent
	lastAt  time.Duration // of the last Submit
	// unapplied are the proposals, marks aside, that are neither passed nor applied here, in order. The first may be decided.
	unapplied []submission
	window    int           // how many of those may be sent, if not zero; it grows by one for each that is applied
	clogged   time.Duration // when the way to the log last was, by the watch's clock
	restAfter uint64        // the last proposal of the latest full window
	restUntil time.Duration // the end of the rest that follows it, which is put off until that proposal is applied

	// sent[i] is the lane's number for the message that took queue[i], or zero if we lead. The rest of the queue is unsent.
	sent     []uint64
	route    route         // by which those went; if it changes, all are sent again
	progress time.Duration // when the first was last known to be on its way; resendAfter later, all are sent again
}

type submission struct {
	seq       uint64
	at        time.Duration // by the monotonic clock, since callers give up and try again while this keeper is stalled too
	haste     Haste
	abandoned bool
}

// route is all that decides whether what was sent can still arrive and count.
type route struct {
	via               *peer // nil if we lead
	term, incarnation uint64
}

// Submit queues a proposal, of which only the kind need be set, and returns its place in this incarnation.
// Proposals take effect in that order, and at most once.
func (r *Replica) Submit(p *nodev1.Proposal) (seq uint64, err error) {
	return r.SubmitWith(Ordinary, p)
}

// SubmitWith is Submit for a proposal that may wait less than others, or longer.
//
// While the way to the log is clogged, an urgent proposal goes ahead of others that are held back. So every
// earlier proposal whose place was seq or later has now moved back by one, and the caller must note that.
func (r *Replica) SubmitWith(haste Haste, p *nodev1.Proposal) (seq uint64, err error) {
	o := &r.outbox
	if len(o.queue) == maxQueued {
		r.passAbandoned()
	}
	if len(o.queue) == maxQueued || o.bytes+len(p.GetPayload()) > maxQueuedBytes {
		return 0, ErrBusy
	}
	if len(o.queue) == 0 {
		o.progress = r.now.Mono
	}
	at := len(o.queue)
	if haste == Urgent && o.window > 0 {
		at = o.firstToOvertake(r.now.Mono)
	}
	p.Member = r.Name
	o.insert(at, p, r.watch.moment)
	o.bytes += len(p.GetPayload())
	o.lastAt = r.now.Mono
	if p.Kind != nil {
		i, _ := o.findUnapplied(p.Seq)
		o.unapplied = slices.Insert(o.unapplied, i, submission{seq: p.Seq, at: r.now.Mono, haste: haste})
	}
	if haste == Urgent {
		o.fixed = p.Seq
	}
	return p.Seq, nil
}

// firstToOvertake returns the position in the queue from which proposals may yet be moved back.
// One that has waited for clogAge keeps its place, or a flood of urgent ones would shut out all others.
func (o *outbox) firstToOvertake(now time.Duration) int {
	for i, _ := o.findUnapplied(o.fixed + 1); i < len(o.unapplied) && now-o.unapplied[i].at >= clogAge; i++ {
		o.fixed = o.unapplied[i].seq
	}
	i, _ := o.findQueued(o.fixed + 1)
	return i
}

// insert gives p the place of queue[at], if there is one, and moves back by one all from there on.
func (o *outbox) insert(at int, p *nodev1.Proposal, began moment) {
	o.lastSeq++
	p.Seq = o.lastSeq
	if at < len(o.queue) {
		displaced := o.queue[at]
		p.Seq, p.Passes, began = displaced.Seq, displaced.Passes, o.began[at]
		displaced.Passes = 0
	}
	for _, later := range o.queue[at:] {
		later.Seq++
	}
	for i, _ := o.findUnapplied(p.Seq); i < len(o.unapplied); i++ {
		o.unapplied[i].seq++
	}
	o.queue, o.began = slices.Insert(o.queue, at, p), slices.Insert(o.began, at, began)
}

// findQueued returns the position of the first that is not before seq.
func (o *outbox) findQueued(seq uint64) (i int, found bool) {
	return slices.BinarySearchFunc(o.queue, seq, func(p *nodev1.Proposal, seq uint64) int { return cmp.Compare(p.Seq, seq) })
}

// Abandon stops a proposal from being sent again, so that it cannot land long after its caller has
// given up. It becomes a mark of time.
func (r *Replica) Abandon(seq uint64) {
	o := &r.outbox
	if i, found := o.findQueued(seq); found {
		o.bytes -= len(o.queue[i].GetPayload())
		o.queue[i].Kind = nil
	}
	if i, found := o.findUnapplied(seq); found {
		o.unapplied[i].abandoned = true
	}
}

// findUnapplied returns the position of the first that is not before seq.
func (o *outbox) findUnapplied(seq uint64) (i int, found bool) {
	return slices.BinarySearchFunc(o.unapplied, seq, func(s submission, seq uint64) int { return cmp.Compare(s.seq, seq) })
}

// observeApplied is called when the state has taken our proposals up to seq.
func (o *outbox) observeApplied(seq uint64) {
	i, _ := o.findUnapplied(seq + 1)
	if o.unapplied = o.unapplied[i:]; o.window > 0 {
		o.window = min(o.window+i, maxQueued)
	}
}

// firstSeq returns the first of the proposals that p stands for.
func firstSeq(p *nodev1.Proposal) uint64 { return p.Seq - p.Passes }

// follows reports whether p is next, once the log has taken its incarnation's proposals up to seq.
func follows(p *nodev1.Proposal, seq uint64) bool { return firstSeq(p) <= seq+1 && seq < p.Seq }

// passAbandoned has each unsent proposal stand for the unsent marks just before it, if any of those was abandoned.
func (r *Replica) passAbandoned() {
	o := &r.outbox
	kept := len(o.sent)
	if len(o.queue)-kept < 2 {
		return
	}
	unsent := o.queue[kept].Seq
	passed := func(s submission) bool { return s.abandoned && unsent <= s.seq && s.seq < o.lastSeq }
	if !slices.ContainsFunc(o.unapplied, passed) {
		return
	}
	o.unapplied = slices.DeleteFunc(o.unapplied, passed)
	for i := kept + 1; i < len(o.queue); i++ {
		if before := o.queue[kept]; before.Kind == nil {
			o.queue[i].Passes += before.Passes + 1
		} else {
			kept++
			o.began[kept] = o.began[i]
		}
		o.queue[kept] = o.queue[i]
	}
	o.queue, o.began = slices.Delete(o.queue, kept+1, len(o.queue)), o.began[:kept+1]
}

// onTheirWay returns the unapplied proposals that come before the first unsent one.
func (o *outbox) onTheirWay() []submission {
	if len(o.sent) >= len(o.queue) {
		return o.unapplied
	}
	i, _ := o.findUnapplied(firstSeq(o.queue[len(o.sent)]))
	return o.unapplied[:i]
}

// maySendNext reports whether there is an unsent proposal, and room for it.
func (r *Replica) maySendNext() bool {
	o := &r.outbox
	switch {
	case len(o.sent) >= len(o.queue):
		return false
	case o.window == 0:
		return true
	case r.now.Mono < o.restUntil && o.queue[len(o.sent)].Seq > o.fixed:
		return false
	default:
		return len(o.onTheirWay()) < o.window
	}
}

// considerClog closes the window if the log is working for callers who have gone. What is sent cannot be
// called back, and a later proposal could not overtake it. One that is held can yet be passed.
func (r *Replica) considerClog() {
	o, abandoned := &r.outbox, 0
	for _, s := range o.onTheirWay() {
		if s.abandoned && r.now.Mono-s.at >= clogAge {
			abandoned++
		}
	}
	if abandoned >= clogCount || r.lately(o.clogged) && r.watch.lag >= clogLag {
		o.window, o.clogged = clogCount, r.watch.clock
	} else if !r.lately(o.clogged) {
		o.window = 0
	}
	r.considerRest()
}

// considerRest begins a rest if the window has just been closed and is full, and prolongs one until that window is applied.
func (r *Replica) considerRest() {
	o := &r.outbox
	sent := o.onTheirWay()
	if full := o.clogged == r.watch.clock && len(sent) >= clogCount; full && r.now.Mono >= o.restUntil {
		o.restAfter = sent[len(sent)-1].seq
	}
	if len(sent) > 0 && sent[0].seq <= o.restAfter {
		o.restUntil = r.now.Mono + restFor
	}
	for i := len(o.sent); r.now.Mono < o.restUntil && i < len(o.began); i++ {
		o.began[i] = r.watch.moment // the leader is not to blame for this wait
	}
}

// dropThrough forgets the proposals up to seq, which the log has taken. One that was hedged may have got there by a copy.
// That says nothing of those behind it, so it does not put off sending them again.
func (o *outbox) dropThrough(seq, hedged uint64, now time.Duration) {
	for len(o.queue) > 0 && firstSeq(o.queue[0]) <= seq {
		oldest := o.queue[0]
		if oldest.Seq != hedged {
			o.progress = now
		}
		if oldest.Seq > seq { // the log has taken earlier copies of some that it passes
			oldest.Passes = oldest.Seq - seq - 1
			return
		}
		o.bytes -= len(oldest.GetPayload())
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
	if len(o.sent) > 0 && (via != nil && via.lane.carries(o.sent[0]) || r.leaderHasOldest()) {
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

	if r.incarnation != 0 && r.maySendNext() {
		r.passAbandoned()
	}
	queue := o.queue
	if r.incarnation == 0 {
		queue = []*nodev1.Proposal{{Member: r.Name, Kind: &nodev1.Proposal_Begin{Begin: r.Nonce}}}
	}
	for len(o.sent) < len(queue) && (r.incarnation == 0 || r.maySendNext()) {
		p := queue[len(o.sent)]
		p.Incarnation, o.fixed = me.Incarnation, max(o.fixed, p.Seq)
		p.Time, p.Term = r.now.Wall/int64(time.Millisecond), r.term()
		o.sent = append(o.sent, r.forwardVia(via, o.wrap(p)))
	}
}

// wrap returns the message that takes one of the queue to the leader.
func (o *outbox) wrap(p *nodev1.Proposal) *nodev1.Forward {
	f := &nodev1.Forward{Proposal: marshal(p)}
	if i, found := o.findUnapplied(p.Seq); found && !o.unapplied[i].abandoned {
		f.Haste = o.unapplied[i].haste
	}
	return f
}

// leaderHasOldest reports whether the present leader has appended our oldest proposal. A copy would only add to its work.
// One that was hedged does not count, as in dropThrough.
func (r *Replica) leaderHasOldest() bool {
	o := &r.outbox
	if len(o.queue) == 0 || r.incarnation == 0 || o.queue[0].Seq == r.watch.hedged {
		return false
	}
	if r.leading() {
		return r.appendedOf(r.peer(r.Name)) >= o.queue[0].Seq
	}
	leader := r.nearest(r.leads)
	return leader != nil && leader.report.Term == r.term() && leader.report.Appended >= o.queue[0].Seq
}

// wayToLeader returns the peer to send our proposals to, which is the leader or a relay, or nil if we lead.
// It keeps to one that works, and otherwise tries each in turn.
func (r *Replica) wayToLeader() (via *peer, ok bool) {
	if r.leading() {
		return nil, true
	}
	// A keeper that has not shown its own way to work may well have none, and so comes last.
	fit := func(p *peer) bool { return r.leads(p) || p.report.Service == direct }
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
		r.propose(f)
	} else if leader := r.nearest(r.leads); leader != nil && !f.Relayed {
		r.observeRelayed(from, f.Proposal)
		r.forwardVia(leader, &nodev1.Forward{Proposal: f.Proposal, Relayed: true, Haste: f.Haste})
	}
}

func (r *Replica) forwardVia(via *peer, f *nodev1.Forward) (number uint64) {
	if via == nil {
		r.propose(f)
		return 0
	}
	return r.sendBulk(via, &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Forward{Forward: f}})
}
