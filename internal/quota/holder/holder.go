// Package holder moves units of quota to where the calls are. It does no I/O.
//
// Every gate runs a Holder, in two roles. For the shards that it holds, it looks after its region's
// share: it evens the share out among the region's gates (level.go), trades with the holders of other
// regions (trade.go), and asks the log for draws and for new weights (standing.go). For all other
// shards, it reports to their holders and does as they ask (member.go).
//
// Who holds a shard has no bearing on the bound. Two gates that both think they do, or none, can only
// refuse calls. All that this package must get right is in mail.go: units go from a balance straight into
// one message, and a message is received at most once.
package holder

import (
	"cmp"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/affinity"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// Timeout is the longest that a call should wait for units from a neighbour.
	Timeout = 100 * time.Millisecond
	// answerWithin is how long a neighbour may take to answer, before this gate manages without it.
	answerWithin = 80 * time.Millisecond
	// retryNeighbour is how long a neighbour that did not answer is left alone, unless it speaks first.
	retryNeighbour = 300 * time.Millisecond
	// followUp is how long answers from other regions, or from the log, usually take to arrive.
	followUp = 400 * time.Millisecond
)

// A Holder is one gate's part in moving units. It is not safe for concurrent use.
// Each method takes the present time, and Flush returns the messages that they have made.
type Holder struct {
	table  *grant.Table
	params *tuning.Params
	now    clock.Instant

	roster  *ledger.Roster // the latest
	regions []int          // those that have gates in it
	me      *ledger.Gate   // nil until this gate has first been in a roster
	// neighbours are the gates of this region. The first is this gate. Those that have left the roster
	// stay while their links are up, since they still have units.
	neighbours []*neighbour
	generation int // counts changes of neighbours

	tracks  []track // by account
	queue   grant.Queue
	timers  [timerKinds]timer
	waiting map[windowKey]*waiters
	sweptIn int64 // the tick in which expireWaits last looked at all of them

	budget     tuning.Budget
	effort     tuning.Effort
	roundTrips [ledger.MaxRegions]float64 // seconds from a request to its reply
	market     tuning.Market              // scratch
	work       []uint32                   // scratch
	hands      []tuning.Hand              // scratch

	handedOver uint32 // the accounts below this have been handed over

	tally affinity.Tally
	mail
	stats Stats
}

type neighbour struct {
	gate       *ledger.Gate
	listed     bool // it is in the latest roster, and has not said that it is leaving
	leaving    bool
	linked     bool          // messages can be sent to it
	awaited    time.Duration // when it was first sent something that it has not answered; zero if nothing
	avoidUntil time.Duration
}

// A track is what a gate remembers of one account beside its units.
type track struct {
	share  *share        // nil unless this gate has acted as its holder
	told   tuning.Demand // to the holder, last
	serial int64         // of the last order from the holder
	timed  [timerKinds]bool
}

// Stats counts what a holder has done.
type Stats struct {
	Served                    uint64 // reports from gates whose calls were waiting
	RegionRecords, RegionSize uint64 // messages sent inside the region, and their bytes
	WorldRecords, WorldSize   uint64 // likewise to other regions
}

// New returns the holder of a gate.
func New(table *grant.Table, params *tuning.Params) *Holder {
	h := &Holder{table: table, params: params, roster: new(ledger.Roster), waiting: map[windowKey]*waiters{}, mail: newMail()}
	table.UseClock(&h.now)
	h.timers[soonTimer].delay, h.timers[followUpTimer].delay, h.timers[reviewTimer].delay = answerWithin+tuning.TickEvery, followUp, tuning.ReviewEvery
	for i := range h.roundTrips {
		h.roundTrips[i] = 0.12
	}
	return h
}

// Stats returns the counts so far.
func (h *Holder) Stats() Stats { return h.stats }

// Me returns this gate as a roster last listed it, or nil.
func (h *Holder) Me() *ledger.Gate { return h.me }

// Apply takes in a change to the ledger.
func (h *Holder) Apply(u *nodev1.LedgerUpdate, now clock.Instant) {
	h.now = now
	epoch := h.table.Deal().Epoch
	for _, row := range u.Accounts {
		terms := h.table.Terms(row.Id)
		if terms == nil || h.tracks[row.Id].share == nil {
			continue
		}
		switch s := h.tracks[row.Id].share; {
		case terms.Created != row.Created:
			h.tracks[row.Id].share = nil
		case terms.Limit != row.Limit || terms.Cost != max(row.Cost, 1):
			s.ends = [viewed]ledger.Time{} // what it knew of others' balances no longer holds
		case s.proposedAt != 0 && now.Mono-s.proposedAt < tuning.ReviewEvery && tuning.Long(terms.Period):
			// New weights change its resting part of the open window too, and of one that starts before they are in force.
			h.schedule(followUpTimer, row.Id)
			h.schedule(reviewTimer, row.Id)
		}
	}
	h.table.Apply(u)
	if more := int(h.table.Len()) - len(h.tracks); more > 0 {
		h.tracks = append(h.tracks, make([]track, more)...)
	}
	if h.table.Deal().Epoch != epoch {
		h.enterEpoch()
	}
	if latest := h.table.Deal().Latest(); latest.Number != h.roster.Number || u.Epoch != nil {
		h.adopt(latest)
	}
	for _, d := range u.Awards {
		if s := h.tracks[d.Account].share; s != nil && d.Gate == h.table.Incarnation() {
			s.drawUntil = 0
			h.attend(d.Account)
		}
	}
	for _, d := range u.Deliveries {
		if d.Gate == h.table.Incarnation() {
			h.receive(nil, d.Messages, maxDepositMessages)
		}
	}
}

// Install takes in a snapshot of the ledger as one change, so that no balance is derived from half of it.
func (h *Holder) Install(parts []*nodev1.LedgerUpdate, now clock.Instant) {
	whole := new(nodev1.LedgerUpdate)
	for _, part := range parts {
		whole.Epoch = cmp.Or(part.Epoch, whole.Epoch)
		whole.Rosters, whole.Accounts = append(whole.Rosters, part.Rosters...), append(whole.Accounts, part.Accounts...)
	}
	// A restore may have lost the last accounts. Their IDs will be used again, so their units must not be handed over.
	for id := uint32(len(whole.Accounts)) + 1; h.table.Account(id).Period != 0; id++ {
		whole.Accounts = append(whole.Accounts, &nodev1.AccountRow{Id: id})
	}
	h.Apply(whole, now)
}

func (h *Holder) enterEpoch() {
	for i := range h.tracks {
		h.tracks[i].share = nil
	}
	h.me, h.neighbours, h.mail = nil, nil, newMail()
}

// adopt takes a new roster.
func (h *Holder) adopt(r *ledger.Roster) {
	h.roster, h.regions = r, h.regions[:0]
	for region, gates := range r.Regions {
		if len(gates) > 0 {
			h.regions = append(h.regions, region)
		}
	}
	if me := r.Find(h.table.Incarnation()); me != nil {
		h.me = me
	}
	if h.me == nil {
		return
	}
	if len(h.neighbours) == 0 {
		h.neighbours = []*neighbour{{gate: h.me, linked: true}}
	}
	for _, n := range h.neighbours {
		listed := r.Find(n.gate.Incarnation)
		if n.listed = listed != nil && !n.leaving; listed != nil {
			n.gate = listed
		}
	}
	for _, g := range r.Regions[h.me.Region] {
		if h.neighbour(g.Incarnation) == nil {
			h.neighbours = append(h.neighbours, &neighbour{gate: g, listed: true})
			h.generation++
		}
	}
	h.dropGone()
	h.dropShares()
}

// dropShares forgets the accounts that another gate now holds, or every gate would in time have a picture of them all.
func (h *Holder) dropShares() {
	for id := range h.tracks {
		if t := &h.tracks[id]; t.share != nil && h.roster.Holder(h.me.Region, t.share.terms.Shard) != h.me {
			t.share = nil
		}
	}
}

// Neighbours returns the other gates of the region, to which this one should keep links.
func (h *Holder) Neighbours() (gates []*ledger.Gate) {
	for i, n := range h.neighbours {
		if i > 0 {
			gates = append(gates, n.gate)
		}
	}
	return gates
}

// SetLink says whether messages can be sent to a neighbour, and whether it has said that it is leaving.
func (h *Holder) SetLink(incarnation uint64, linked, leaving bool) {
	// A gate that left the roster just before this one joined may still have the region's units.
	if g := h.table.Deal().Known(incarnation); linked && h.me != nil && g != nil && g.Region == h.me.Region && h.neighbour(incarnation) == nil {
		h.neighbours = append(h.neighbours, &neighbour{gate: g})
		h.generation++
	}
	if n := h.neighbour(incarnation); n != nil && n != h.neighbours[0] {
		n.linked, n.leaving, n.listed = linked, leaving, n.listed && !leaving
		h.dropGone()
	}
}

func (h *Holder) neighbour(incarnation uint64) *neighbour {
	for _, n := range h.neighbours {
		if n.gate.Incarnation == incarnation {
			return n
		}
	}
	return nil
}

func (h *Holder) dropGone() {
	kept, anyLinked := h.neighbours[:1], false
	for _, n := range h.neighbours[1:] {
		if n.linked || h.roster.Find(n.gate.Incarnation) != nil {
			kept, anyLinked = append(kept, n), anyLinked || n.linked
		} else {
			h.generation++
		}
	}
	h.neighbours = kept
	h.table.SetNeighbours(anyLinked)
}

// answers reports whether a neighbour can be expected to answer at once.
func (h *Holder) answers(n *neighbour) bool {
	if n.awaited != 0 && h.now.Mono-n.awaited > answerWithin {
		n.awaited, n.avoidUntil = 0, h.now.Mono+retryNeighbour
	}
	return n.linked && h.now.Mono >= n.avoidUntil
}

// holderOf returns the neighbour that holds an account's shard, passing over those that do not answer.
// If no other does, it is this gate.
func (h *Holder) holderOf(terms *ledger.Account) *neighbour {
	best := h.neighbours[0]
	for _, n := range h.neighbours[1:] {
		if n.listed && (!best.listed || n.gate.Rank(terms.Shard) > best.gate.Rank(terms.Shard)) && h.answers(n) {
			best = n
		}
	}
	return best
}

// Work does up to the given number of pieces of each kind of work that is due, and reports whether more are.
// No kind waits for another, because it is the reviews that move the weights and so end an overload.
// The caller can so let others at the holder in between. Call it every tuning.TickEvery until Idle.
func (h *Holder) Work(now clock.Instant, most int) (more bool) {
	h.now = now
	h.budget.Refill(h.params, tuning.MomentOf(now.Mono), len(h.roster.Gates))
	h.effort.Age(h.moment())
	h.table.SetThrottle(h.effort.Hush(h.params))
	if h.queue.Empty() {
		h.queue = h.table.TakeQueue()
	}
	work := h.work[:0]
	for left := most; left > 0 && !h.queue.Empty(); left-- {
		id, alarmed := h.queue.Next()
		if h.schedule(reviewTimer, id); alarmed {
			work = append(work, id)
		}
	}
	h.prefetchAccounts(work)
	for _, id := range work {
		h.attend(id)
	}
	more = !h.queue.Empty()
	for kind := range h.timers {
		for work = work[:0]; len(work) < most && h.timers[kind].due(now.Mono); {
			work = append(work, h.timers[kind].pop())
		}
		h.prefetchAccounts(work)
		for _, id := range work {
			h.fire(timerKind(kind), id)
		}
		more = more || len(work) == most
	}
	h.work = work
	return more
}

// NextWork returns when a timer is next due, or zero if none is set.
func (h *Holder) NextWork() (at time.Duration) {
	for i := range h.timers {
		if next := h.timers[i].next(); next != 0 && (at == 0 || next < at) {
			at = next
		}
	}
	return at
}

// attend looks at an account whose units may be in the wrong place.
func (h *Holder) attend(id uint32) {
	terms := h.table.Terms(id)
	if terms == nil || h.me == nil {
		return
	}
	if holder := h.holderOf(terms); holder != h.neighbours[0] {
		h.report(holder, terms, terms.Period.At(h.time()), 0)
	} else {
		h.manage(h.shareOf(terms))
	}
}

func (h *Holder) fire(kind timerKind, id uint32) {
	h.tracks[id].timed[kind] = false
	terms := h.table.Terms(id)
	if terms == nil || h.me == nil {
		h.table.Sleep(id)
		return
	}
	switch s := h.tracks[id].share; {
	case kind == reviewTimer:
		h.review(terms)
	case kind == soonTimer:
		h.expireWaits(terms)
		fallthrough
	default:
		if s != nil {
			h.manage(h.shareOf(terms))
		}
		if s != nil && kind == followUpTimer {
			h.considerStanding(s)
		}
	}
}

func (h *Holder) time() ledger.Time { return ledger.TimeOf(h.now.Wall) }

func (h *Holder) moment() tuning.Moment { return tuning.MomentOf(h.now.Mono) }
