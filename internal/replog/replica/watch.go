package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	unspecified = nodev1.Service_SERVICE_UNSPECIFIED
	direct      = nodev1.Service_SERVICE_DIRECT
	indirect    = nodev1.Service_SERVICE_INDIRECT
	late        = nodev1.Service_SERVICE_LATE
)

const (
	// leastPatience is how long a proposal may take where links and disks take no time. Two bad leaders in a row,
	// and the elections after them, must fit in 10 s.
	leastPatience = 2 * time.Second
	// secondPatience takes its place for the second. To depose that one in vain costs an election, and patience then doubles.
	secondPatience = 1500 * time.Millisecond
	// A proposal may take catchUpGrace longer if the leader has appended it, and the log has taken an entry within stillFor.
	// Then the leader is working through a queue, as after a stall of every link, and an election would only lengthen that.
	catchUpGrace, stillFor = 1500 * time.Millisecond, 500 * time.Millisecond
	// maxHedged is the size of the largest proposal that is sent through every relay at once.
	maxHedged = 256 << 10
	// A log that moves fairRate bytes a second is busy and not slow. A proposal may wait behind queueAllowed with nothing to show for it.
	// That is half of the largest entry, and the other half fits in leastPatience.
	fairRate, queueAllowed = 2 << 20, 2 << 20
	// A keeper lags if it is behind by lagLimit, and lagRatio times as much again as most voters.
	lagLimit, lagRatio = 2 * time.Second, 3

	// avoidFor is how long a leader, a relay or a source of entries that has failed us comes after the others.
	avoidFor = 20 * time.Second
	// Depositions double patience, up to maxDoublings times. They are forgotten once nobody's proposal has been overdue for calmAfter.
	// One member's may be for ever, so they are also forgotten after a reign of longReign in which ours are in time.
	calmAfter, longReign, maxDoublings = 5 * time.Second, time.Minute, 6
	// maxCommitsWatched bounds the memory of a keeper whose state has stopped.
	maxCommitsWatched = 1200
)

// watch finds a leader, a relay or a disk that is slow and not dead. Heartbeats cannot show that, so it goes by the one
// thing that matters: every keeper proposes a mark of time four times a second, and sees how long its proposals take.
//
// A keeper whose oldest proposal is overdue tries another way to the leader. The relays that it prefers are those whose
// own proposals go straight to the leader and are committed in time, which their reports call direct.
//
// If some voter is late and a majority of voters is not direct, whoever sees that deposes the leader by moving to the next
// term. Its reports spread the word, and the deposed leader is passed over in the elections that follow.
//
// That is enough while a majority is healthy and in touch, whatever the rest do. If one of the healthy is direct, the others
// can go through it. If none is, they depose the leader, and can elect one of their own. The rest are too few to depose that one.
//
// A leader whose own disk or state lags goes on committing for a while, but sees to nothing else, so it deposes itself.
//
// The leader is not to blame for what would slow any leader. So patience grows with the round trips and with the keeper's own lag,
// large entries buy time, and when more leaders have been deposed than a minority could account for, patience doubles.
type watch struct {
	moment               // the present one
	ticked time.Duration // the time awake at the last tick

	writes  []begunWrite  // that are not yet durable, oldest first
	commits []commit      // that are not yet applied, oldest first
	lag     time.Duration // the age of the oldest of either
	peakLag time.Duration // follows lag up at once, and down slowly

	term     uint64
	led      bool          // a leader has been heard in that term
	reign    trial         // of that leader, from when it was first heard, or else from when the term began
	route    trial         // of the way to it, from then or from when the last way failed
	took     moment        // when the log last took a proposal of ours
	carried  moment        // when it last took one that we had not hedged, which the route must have carried
	moved    time.Duration // when it last took anyone's
	hedged   uint64        // the last proposal that we have sent through every relay in this reign
	doubted  uint64        // our last proposal from before the route changed or failed, which says nothing of it as it is now
	prompt   bool          // a later one has been committed in time
	service  nodev1.Service
	adrift   time.Duration // when we were last out of touch with a majority
	troubled time.Duration // when a proposal was last overdue, by a patience that has not been doubled

	depositions int           // since the last calm
	verdict     verdict       // the latest
	deposed     time.Duration // when this keeper was
}

// A moment is a time by the watch's clock, with the work that the log had done by then.
type moment struct {
	// clock moves only with ticks, so a process that was paused blames nobody for the time that it missed.
	clock    time.Duration
	all, own int // the bytes of everyone's payloads that have taken effect, and of ours
}

// A trial is a leader's or a route's. Neither is to blame for the backlog that it inherits, so long as it falls no further behind.
type trial struct {
	moment                  // when it began
	inherited time.Duration // the least that our oldest proposal's age has been since
}

type begunWrite struct {
	*Write
	at time.Duration
}

type commit struct {
	index uint64
	at    time.Duration
}

// A verdict says that term was begun to be rid of leader.
type verdict struct {
	leader string
	term   uint64
	at     time.Duration
}

type failure struct {
	at     time.Duration
	number uint64 // of the last message that we had sent down the peer's lane by then
}

// relayed is a proposal that we have passed on. A lane may carry our small marks and lose all that is large, so we answer for it too.
type relayed struct {
	incarnation, seq uint64
	bytes            int
	first            moment        // when its first copy came
	last             time.Duration // when its latest did; zero if there is no such proposal
}

func (w *watch) written(write *Write) {
	if len(w.writes) > 0 && w.writes[0].Write == write {
		w.writes[0] = begunWrite{}
		w.writes = w.writes[1:]
	}
}

// measureLag moves the watch's clock, and sees how far our own disk and state are behind.
func (r *Replica) measureLag() {
	w := &r.watch
	step := r.awake.Read(r.now.Mono, 0) - w.ticked
	w.clock, w.ticked = w.clock+step, w.ticked+step

	if n := len(w.commits); n == 0 || n < maxCommitsWatched && w.commits[n-1].index < r.committed() {
		w.commits = append(w.commits, commit{r.committed(), w.clock})
	}
	for len(w.commits) > 0 && w.commits[0].index <= r.applied.GetIndex() {
		w.commits = w.commits[1:]
	}
	w.lag = 0
	if len(w.commits) > 0 {
		w.lag = w.clock - w.commits[0].at
	}
	if len(w.writes) > 0 {
		w.lag = max(w.lag, w.clock-w.writes[0].at)
	}
	w.peakLag = max(w.lag, w.peakLag-step/2)
}

// lags reports whether a majority of voters keeps up far better than we do. A burst of costly edits slows them all alike.
func (r *Replica) lags() bool {
	return r.watch.lag > lagLimit && r.majority(func(p *peer) bool {
		if p == nil || !r.inTouch(p) || p.report.Standing != current {
			return false
		}
		return r.watch.lag > lagLimit+lagRatio*time.Duration(p.report.Lag)
	})
}

// CommonLag returns how far the disks or states of most voters have lately been behind. One slow keeper does not raise it.
func (r *Replica) CommonLag() time.Duration {
	return time.Duration(r.applied.voters().Reached(func(voter uint64) int64 {
		if voter == r.id {
			return int64(r.watch.peakLag)
		} else if p := r.peerByID(voter); p != nil && r.answers(p) {
			return p.report.Lag
		}
		return 0
	}))
}

// patience is how long a small proposal may take. It needs two round trips, and a write and an apply here or on machines like this one.
func (r *Replica) patience() time.Duration {
	echoed := r.decided.voters().Reached(func(voter uint64) int64 {
		if p := r.peerByID(voter); p != nil {
			return int64(p.echoed)
		}
		return int64(r.now.Mono)
	})
	least := leastPatience
	if r.hurried() {
		least = secondPatience
	}
	return least + 2*min(r.now.Mono-time.Duration(echoed), echoLimit) + 2*r.watch.peakLag
}

// doubled stretches patience once leaders have been deposed in vain. Otherwise an entry that no leader could commit in time would never be.
func (r *Replica) doubled(patience time.Duration) time.Duration {
	minority := (len(r.decided.conf.Voters) - 1) / 2
	return patience << min(max(r.watch.depositions+1-max(minority, 1), 0), maxDoublings)
}

// hurried reports whether a leader has just been deposed, and the minority that may be at fault has more voters.
func (r *Replica) hurried() bool {
	return r.watch.depositions > 0 && r.doubled(leastPatience) == leastPatience
}

// waited returns how long a proposal of some size has waited since a moment, less the time that large entries account for.
// It waits behind our own on the way to the leader, and behind everyone's once the leader has appended it.
func (r *Replica) waited(since moment, bytes int, appended bool) time.Duration {
	w := &r.watch
	if appended {
		// Another's queue may never move, and there is no time to give two bad leaders the benefit of that doubt.
		doubtful := r.hurried()
		queued := uint64(r.outbox.bytes)
		for p := range r.others() {
			if r.inTouch(p) && !doubtful {
				queued += min(p.report.Queued, queueAllowed)
			}
		}
		bytes += w.all - since.all + int(min(queued, queueAllowed))
	} else {
		bytes += w.own - since.own
	}
	return w.clock - since.clock - time.Duration(float64(bytes)/fairRate*float64(time.Second))
}

// oldestWaited returns how much of our oldest proposal's wait counts in a trial, whose subject last made progress at took.
func (r *Replica) oldestWaited(t *trial, took moment) time.Duration {
	o := &r.outbox
	switch {
	case r.incarnation == 0: // the entry that begins it
		return r.waited(t.moment, 0, true)
	case len(o.queue) == 0:
		t.inherited = 0
		return 0
	}
	t.inherited = min(t.inherited, r.watch.clock-o.began[0].clock)
	leader, bytes := r.nearest(r.leads), len(o.queue[0].GetPayload())
	appended := r.leading() || leader != nil && leader.report.Appended >= firstSeq(o.queue[0])
	firstSince := later(later(t.moment, took), o.began[0])
	waited := max(r.waited(firstSince, bytes, appended), r.waited(o.began[0], bytes, appended)-t.inherited)
	if appended && r.watch.clock-r.watch.moved < stillFor {
		waited -= catchUpGrace
	}
	return waited
}

func (r *Replica) beginTrial() trial {
	t := trial{moment: r.watch.moment}
	if began := r.outbox.began; len(began) > 0 {
		t.inherited = t.clock - began[0].clock
	}
	return t
}

func later(a, b moment) moment {
	if a.clock > b.clock {
		return a
	}
	return b
}

func (r *Replica) observeEntry(e Entry) {
	r.watch.all, r.watch.moved = r.watch.all+len(e.Payload), r.watch.clock
	if e.Member == r.Name {
		r.watch.own += len(e.Payload)
	} else {
		r.peer(e.Member).lastTook = r.watch.clock
	}
}

// observeTaken is called when the log has taken our proposals up to seq, before the outbox drops them.
func (r *Replica) observeTaken(seq uint64) {
	w, o := &r.watch, &r.outbox
	if len(o.queue) > 0 && firstSeq(o.queue[0]) <= seq {
		w.took, w.prompt = w.moment, w.prompt || w.doubted < seq
		if o.queue[0].Seq != w.hedged || seq != w.hedged {
			w.carried = w.moment
		}
	}
}

// doubtRoute has the route prove itself anew, by a proposal after seq.
func (w *watch) doubtRoute(seq uint64) { w.prompt, w.doubted = false, seq }

// observeRelayed watches a proposal that we pass on, if nothing but our own way to the leader can keep it out of the log.
func (r *Replica) observeRelayed(from *peer, data []byte) {
	p, m := new(nodev1.Proposal), r.decided.member(from.name)
	if proto.Unmarshal(data, p) != nil || p.Member != from.name || p.Incarnation != m.GetIncarnation() || !follows(p, m.GetSeq()) {
		return
	}
	if was := from.relayed; !r.awaitsRelayed(from) || was.seq != p.Seq {
		from.relayed = relayed{incarnation: p.Incarnation, seq: p.Seq, bytes: len(data), first: r.watch.moment}
	}
	from.relayed.last = r.watch.clock
}

func (r *Replica) awaitsRelayed(p *peer) bool {
	m := r.decided.member(p.name)
	return r.lately(p.relayed.last) && p.relayed.first.clock >= r.watch.reign.clock &&
		p.relayed.incarnation == m.GetIncarnation() && p.relayed.seq > m.GetSeq()
}

// lately reports whether a time by the watch's clock is recent enough to be held against a keeper.
func (r *Replica) lately(at time.Duration) bool { return at != 0 && r.watch.clock-at < avoidFor }

// failedAt returns when a route last failed, or zero if that is forgiven. It is not while the lane has delivered nothing since.
func (r *Replica) failedAt(p *peer) time.Duration {
	if r.lately(p.failed.at) || p.lane.carries(p.failed.number) {
		return p.failed.at
	}
	return 0
}

// judgeRoute gives up on the way to the leader if our proposals are overdue, and works out the service that we report.
func (r *Replica) judgeRoute() {
	w, o := &r.watch, &r.outbox
	if led := r.leader() != ""; w.term != r.term() || led && !w.led {
		w.term, w.led, w.hedged = r.term(), led, 0
		w.reign, w.route = r.beginTrial(), r.beginTrial()
		for p := range r.others() {
			p.failed = failure{} // it may have been the last leader's fault
		}
	}
	if !r.majority(func(p *peer) bool { return p == nil || r.inTouch(p) }) {
		// No leader could serve us now, as when every machine is starved.
		w.adrift, w.reign, w.route = w.clock, r.beginTrial(), r.beginTrial()
	}
	base := r.patience()
	patience, waited := r.doubled(base), r.oldestWaited(&w.reign, w.took)
	// A large proposal may be on its way to the leader, and hold up nobody else until it gets there.
	stuck := func(p *peer) bool { return p.report.Queued > 0 && w.clock-p.lastTook > base }
	if waited > base || w.clock-w.reign.clock < longReign && r.nearest(stuck) != nil {
		w.troubled = w.clock
	} else if w.clock-max(w.troubled, w.reign.clock) > calmAfter {
		w.depositions = 0
	}
	if via := o.route.via; via != nil && r.oldestWaited(&w.route, w.carried) > patience {
		via.failed, w.route = failure{w.clock, via.lane.sent}, r.beginTrial()
	}
	if waited > patience/2 {
		r.hedge()
	}

	w.service = indirect
	if waited > patience {
		w.service = late
		w.doubtRoute(o.lastSeq)
		return
	}
	for p := range r.others() {
		if r.awaitsRelayed(p) && r.waited(p.relayed.first, p.relayed.bytes, true) > patience/2 {
			return
		}
	}
	if via := o.route.via; r.leading() || w.prompt && via != nil && r.answers(via) && r.leads(via) {
		w.service = direct
	}
}

// hedge sends our oldest proposal through every voter that is direct, unless the leader has it. If they cannot get it
// into the log either, they are direct no longer. To find that out from each in turn would take too long.
func (r *Replica) hedge() {
	o := &r.outbox
	if r.incarnation == 0 || r.leading() || len(o.sent) == 0 || len(o.queue) == 0 {
		return
	}
	oldest, leader := o.queue[0], r.nearest(r.leads)
	if r.watch.hedged == oldest.Seq || len(oldest.GetPayload()) > maxHedged || leader != nil && leader.report.Appended >= firstSeq(oldest) {
		return
	}
	r.watch.hedged = oldest.Seq
	for p := range r.others() {
		if p != o.route.via && r.inTouch(p) && r.decided.votes(p.id) && p.report.Service == direct {
			r.forwardVia(p, o.wrap(oldest))
		}
	}
}

// judgeLeader deposes a leader that does not serve a majority, or ourselves if we lead and lag.
func (r *Replica) judgeLeader() {
	w, leader := &r.watch, r.leader()
	if r.leading() && r.lags() {
		r.Logger.Warn("giving up the lead: this keeper's disk or state is far behind the others'", "behind", w.lag)
		r.depose(r.Name, r.term()+1)
		return
	}
	patience := r.doubled(r.patience())
	if leader == "" || !r.decided.votes(r.id) || w.clock-w.reign.clock <= patience {
		return
	}
	service := func(p *peer) nodev1.Service {
		switch {
		case p == nil:
			return w.service
		case !r.inTouch(p):
			return unspecified
		default:
			return p.report.Service
		}
	}
	isLate := func(p *peer) bool { return service(p) == late }
	if (isLate(nil) || len(r.voters(isLate)) > 0) && r.majority(func(p *peer) bool { return isLate(p) || service(p) == indirect }) {
		r.Logger.Warn("deposing the leader: it does not commit most voters' proposals in time", "leader", leader, "term", r.term())
		r.depose(leader, r.term()+1)
	}
}

// depose moves to a term in which a leader's messages count for nothing. A higher term is always safe in Raft.
// The leader steps down when it hears of that term, even if it is of a release that knows nothing of this.
func (r *Replica) depose(leader string, term uint64) {
	w := &r.watch
	if w.verdict.term >= term || r.standing() == waiting || r.decided.member(leader) == nil {
		return
	}
	w.verdict = verdict{leader, term, w.clock}
	w.depositions++
	r.election.held = 0 // the last election did end, so it is no reason to stretch the next
	if leader == r.Name {
		w.deposed = w.clock
	} else {
		r.peer(leader).deposed = w.clock
	}
	if term > r.term() {
		// Nobody need wait to forget this leader, so the first turn comes once reports have told whose log is best.
		r.election.leader, r.election.quiet = "", r.awakeNow()-campaignTurn/2
		r.inject(&pb.Message{Type: pb.MsgApp.Enum(), Term: new(term)})
	}
}

// deposedLeader returns the leader that our present term was begun to be rid of, if any.
func (r *Replica) deposedLeader() string {
	if v := r.watch.verdict; v.term == r.term() {
		return v.leader
	}
	return ""
}
