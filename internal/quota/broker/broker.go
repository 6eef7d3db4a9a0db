package broker

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// gatesArriveWithin is how long into a tenure calls wait for the spenders' marks, or are told to try again.
	// After that the broker does without what the missing spenders may have, and asks other regions.
	gatesArriveWithin = 2 * time.Second
	// scarceFor is how long after a recall a window's units are granted only to calls that are waiting.
	scarceFor = 2 * time.Second
)

// A Broker lends one region's shares to its gates, for one tenure. It begins with nothing but the log's record.
type Broker struct {
	long   *ledger.Long
	region int
	epoch  uint64
	tenure uint64
	began  time.Duration
	// latest is the latest time of the log that a spender has known. A broker that is behind goes by that to tell which windows
	// are over, since the spender has not said what it spent of those.
	latest ledger.Time

	spenders map[uint32]*spenderState // those that the log lists, by number
	// missing are the spenders from before this tenure that have not sent all of their marks.
	missing []*spenderState
	gates   int               // how many spenders are in the roster
	windows [][2]*windowState // by account, and then by parity
	recalls map[uint32]*nodev1.MarkReply

	closings
	trades
}

// A spenderState is what a broker knows of a spender.
type spenderState struct {
	*nodev1.SpenderRow
	sequence uint64        // of its latest request
	heardAt  time.Duration // when that came, by the broker's running time

	missing    bool // it is in Broker.missing
	complete   bool // it has sent all of its marks, and any hand-overs from its gate's disk before those
	final      bool // it has stopped spending,
	handedOver bool // and has sent all that it spent
	closing    bool // its marks are being recorded, so they no longer change
}

// A windowState is what a broker knows of one window, beside the log's record.
type windowState struct {
	end       ledger.Time
	created   uint64 // of the account
	positions []position
	// unclaimed is what the missing spenders may have been granted, and unclaimedSpent what they are known to have spent.
	unclaimed, unclaimedSpent int64
	// ceiling is the limit under which unclaimed was worked out.
	ceiling int64
	// giving is in commands that the log has neither applied nor passed over.
	giving int64

	scarceUntil time.Duration
	recalledAt  time.Duration // when recalls were last repeated, in case any was lost
	demand
}

// A position is one spender's part of a window. The spender's own mark is never above this one.
type position struct {
	spender     uint32
	recalled    bool
	spent, mark int64
	// promised is the part of the mark that was granted to calls which were waiting. It has most likely been spent by now.
	promised int64
}

func newBroker(long *ledger.Long, region int, now clock.Instant) *Broker {
	return &Broker{
		long: long, region: region, epoch: long.Deal.Epoch, tenure: long.Region(region).Tenure, began: now.Mono,
		spenders: map[uint32]*spenderState{}, closings: closings{advancedAt: now.Mono, mostUses: usesInClosing}, trades: newTrades(),
	}
}

func (b *Broker) row() *nodev1.RegionRow { return b.long.Region(b.region) }

func (b *Broker) inOffice() bool {
	return b.long.Deal.Epoch == b.epoch && b.row().GetTenure() == b.tenure
}

// follow acts on updates that the record has taken in.
func (b *Broker) follow(updates []*nodev1.LedgerUpdate, now clock.Instant) {
	b.followSpenders()
	b.reviewCommands(now)
	for _, u := range updates {
		for _, row := range u.Long.GetShares() {
			if a, w := find(b.long, key{row.Account, ledger.Time(row.End)}); a != nil && int(row.Region) != b.region {
				b.hearShare(a, w, row, now)
			}
		}
	}
}

// window returns the state of a window, and makes it if need be. No command of this broker can have changed the region's
// share before that, so all of the share that the log has no use for is then unclaimed.
func (b *Broker) window(a *ledger.LongAccount, w ledger.Window) *windowState {
	if grown := int(a.ID) + 1 - len(b.windows); grown > 0 {
		b.windows = append(b.windows, make([][2]*windowState, grown)...)
	}
	slot := &b.windows[a.ID][parity(a, w)]
	if ws := *slot; ws != nil && ws.end == w.End && ws.created == a.Created {
		return ws
	}
	share := a.Share(w, b.region)
	*slot = &windowState{end: w.End, created: a.Created, demand: demand{counted: share.Spent, streakFrom: share.Spent, othersSpent: a.Spent(w) - share.Spent}}
	if len(b.missing) > 0 {
		(*slot).unclaimed, (*slot).ceiling = b.long.Exposure(a, w, b.region)
		(*slot).unclaimedSpent = share.Spent - share.Used
	}
	return *slot
}

// inDoubt reports whether any spender may have a mark of a window that this broker does not know.
func (b *Broker) inDoubt(a *ledger.LongAccount, w ledger.Window, ws *windowState) bool {
	return slices.ContainsFunc(b.missing, func(s *spenderState) bool { return b.doubts(s, a, w, ws) })
}

// doubts reports whether a missing spender may have been granted units of a window, and has yet to say how many.
func (b *Broker) doubts(s *spenderState, a *ledger.LongAccount, w ledger.Window, ws *windowState) bool {
	dealt := int64(a.DealtAt(w))
	return dealt <= b.row().EarlierHorizon && (s.Horizon == 0 || dealt <= s.Horizon) && s.Recorded <= a.ID &&
		!slices.ContainsFunc(ws.positions, func(p position) bool { return p.spender == s.Number })
}

// doubt returns what the missing spenders may have spent of a window, and how much of that they are known to have.
func (b *Broker) doubt(a *ledger.LongAccount, w ledger.Window, ws *windowState) (mark, spent int64) {
	if !b.inDoubt(a, w, ws) {
		return 0, 0
	}
	mark = max(ws.unclaimed, 0)
	spent = min(max(ws.unclaimedSpent, 0), mark)
	if a.ReopenedSince(w, b.tenure) {
		return spent, spent
	}
	return mark, spent
}

// A view is how a window stands, as far as the broker knows.
type view struct {
	// free is what the broker may grant, and spare what it may give to another region. They differ only after a lowering.
	free, spare   int64
	spent         int64 // by this region
	spentByOthers int64
	promised      int64 // see position
	// After a lowering, the region must be given arrears, and then dilution units for each one that it is to be free to grant.
	arrears  int64
	dilution float64
	reached  bool // too little is left for a call, in all regions together
	tuning.Stock
}

// look works out how a window stands.
func (b *Broker) look(a *ledger.LongAccount, w ledger.Window, ws *windowState) view {
	var spent [ledger.MaxRegions]int64
	var used, inHand, promised int64
	for region, s := range a.Shares(w) {
		if spent[region] = s.Spent; region == b.region {
			used = s.Used
		}
	}
	marks, known := b.doubt(a, w, ws)
	if marks > known { // what is in doubt counts as it will if the missing spenders never come
		marks = known + b.long.CostOfLosing(a, w, b.region, marks-known, ws.ceiling)
	}
	for _, p := range ws.positions {
		marks, known = marks+p.mark, known+p.spent
		inHand, promised = inHand+p.mark-p.spent-p.promised, promised+p.promised
	}
	spent[b.region] = max(spent[b.region], used+known)
	division := b.long.Divide(a, w)
	v := view{free: division.Shares[b.region] - used - marks - ws.giving, spent: spent[b.region]}

	// That much is safe. The rest of this function only holds some of it back, and describes the window for package tuning.
	v.Stock = tuning.Stock{
		Limit: a.Limit, Cost: a.Cost, Left: division.Reserve, Reserve: division.Reserve, Regions: division.Regions,
		IsUsual: a.UsualRegion() == b.region, HasUsual: a.UsualRegion() >= 0,
	}
	debts := division.Reserve < 0
	for region, share := range division.Shares {
		has := share - spent[region]
		v.Left, debts = v.Left+has, debts || has < 0
		if region != b.region {
			v.spentByOthers += spent[region]
		}
		if region != b.region && has > 0 && !b.long.Silent(region) {
			v.Others += has
		}
	}
	v.spare, v.dilution, v.reached = v.free, 1, v.Left < a.Cost
	if debts {
		v.withhold(usablePart(division, spent), division.Shares[b.region], inHand+ws.giving == 0)
	}
	v.Held, v.Left, v.promised = v.free+inHand, v.Left-promised, promised
	return v
}

// serve takes a spender's marks, and raises them as far as it asks and the region can afford.
func (b *Broker) serve(request *nodev1.MarkRequest, now clock.Instant) *nodev1.MarkReply {
	s := b.spenders[request.Spender]
	switch {
	case request.Epoch != b.epoch || request.Tenure != b.tenure || len(request.Marks) > MaxMarks:
		return nil
	case s == nil && request.Spender > b.row().LastSpender:
		return nil // this broker has yet to hear of it
	case s != nil && !request.Final && request.Sequence <= s.sequence:
		return nil // a later request has overtaken it
	}
	b.advance(now)
	b.latest = max(b.latest, ledger.Time(request.Time))
	open := s != nil && !s.closing && (request.Final || !s.final && s.Recorded == 0)
	reply := &nodev1.MarkReply{Tenure: b.tenure, Sequence: request.Sequence, Time: int64(b.long.Time)}
	for _, m := range request.Marks {
		grant := &nodev1.MarkGrant{Shortage: nodev1.Shortage_SHORTAGE_UNAVAILABLE}
		if a, w := find(b.long, key{m.Account, ledger.Time(m.End)}); open && a != nil && a.ID >= s.Recorded {
			grant = b.serveMark(s, a, w, m, now)
		}
		if !request.Final {
			reply.Grants = append(reply.Grants, grant)
		}
	}
	if open {
		s.sequence, s.heardAt, s.final = request.Sequence, b.running, request.Final
	}
	if open && request.Complete {
		s.complete, s.handedOver, s.missing = true, request.Final, false
		b.missing = slices.DeleteFunc(b.missing, func(s *spenderState) bool { return !s.missing })
	}
	return reply
}

func (b *Broker) serveMark(s *spenderState, a *ledger.LongAccount, w ledger.Window, m *nodev1.Mark, now clock.Instant) *nodev1.MarkGrant {
	ws := b.window(a, w)
	spent, units := ledger.Bounded(m.Spent), ledger.Bounded(m.Units)
	i := slices.IndexFunc(ws.positions, func(p position) bool { return p.spender == s.Number })
	if i < 0 {
		i, ws.positions = len(ws.positions), append(ws.positions, position{})
		if s.missing { // an earlier broker granted this mark
			ws.unclaimed, ws.unclaimedSpent = ws.unclaimed-spent-units, ws.unclaimedSpent-spent
		}
	}
	p := &ws.positions[i]
	*p = position{spender: s.Number, spent: spent, mark: spent + units}

	v := b.look(a, w, ws)
	grant := &nodev1.MarkGrant{Limit: a.Limit, Elsewhere: v.spent + v.spentByOthers - spent}
	need, dealt := ledger.Bounded(m.Need), int64(a.DealtAt(w))
	// A deleted account gets no later windows, because a gate that is ahead may know its ID as that of a new account.
	if dealt > b.row().Horizon || s.Horizon != 0 && dealt > s.Horizon || w.OverBy(b.latest) || a.ClosedFor(w) {
		grant.Shortage = nodev1.Shortage_SHORTAGE_UNAVAILABLE
		return grant
	}
	wanted := need
	if now.Mono >= ws.scarceUntil {
		wanted += max(min(ledger.Bounded(m.Want), tuning.FairHeadroom(v.free-need+units, b.gates)-units), 0)
	}
	grant.Units = max((units+min(wanted, v.free))/a.Cost*a.Cost-units, 0) // whole calls, and never more than is free
	p.mark, v.free = p.mark+grant.Units, v.free-grant.Units
	p.promised = min(grant.Units, need)
	v.Held, v.Left, v.promised = v.Held-p.promised, v.Left-p.promised, v.promised+p.promised

	unmet := int64(0)
	if grant.Units < need || v.reached {
		grant.Shortage = b.shortage(a, w, ws, v, s, now)
	}
	if grant.Shortage == nodev1.Shortage_SHORTAGE_EMPTY {
		unmet = need - grant.Units
	}
	ws.recordCalls(p.promised, unmet, min(ledger.Bounded(m.Refused), a.Limit/a.Cost)*a.Cost, now.Mono)
	b.consider(a, w, ws, v, need > 0, now)
	return grant
}

// shortage says why a spender cannot have what it needs. If other gates have the units, it recalls them.
func (b *Broker) shortage(a *ledger.LongAccount, w ledger.Window, ws *windowState, v view, asker *spenderState, now clock.Instant) nodev1.Shortage {
	age, doubted := now.Mono-b.began, b.inDoubt(a, w, ws)
	switch {
	case v.reached:
		return nodev1.Shortage_SHORTAGE_REACHED // all that it counts as spent has been, so this is never said too soon
	case doubted && age < gatesArriveWithin && b.askMissing(a, w, ws):
		return nodev1.Shortage_SHORTAGE_PENDING
	case doubted && age < gatesArriveWithin && slices.ContainsFunc(b.missing, func(s *spenderState) bool { return s.Horizon == 0 }):
		return nodev1.Shortage_SHORTAGE_UNAVAILABLE
	case v.free+b.recall(a, ws, asker, now) >= a.Cost:
		return nodev1.Shortage_SHORTAGE_PENDING
	}
	return nodev1.Shortage_SHORTAGE_EMPTY
}

// recall asks the gates that can answer, other than one, to give back their units of a window. It returns how many they may have.
func (b *Broker) recall(a *ledger.LongAccount, ws *windowState, except *spenderState, now clock.Instant) (units int64) {
	ws.scarceUntil = now.Mono + scarceFor
	again := now.Mono-ws.recalledAt >= Heartbeat
	if again {
		ws.recalledAt = now.Mono
	}
	for i := range ws.positions {
		p := &ws.positions[i]
		if s := b.spenders[p.spender]; p.mark == p.spent+p.promised || s == except || !b.answers(s) {
			continue
		}
		if units += p.mark - p.spent - p.promised; p.recalled && !again {
			continue
		}
		p.recalled = true
		b.sendRecall(p.spender, a, ws)
	}
	return units
}

// askMissing has the missing spenders report on a window ahead of their other marks, which can take a while to
// send. It reports whether all of them can be expected to.
func (b *Broker) askMissing(a *ledger.LongAccount, w ledger.Window, ws *windowState) bool {
	for _, s := range b.missing {
		if b.doubts(s, a, w, ws) && b.running-s.heardAt > 2*Heartbeat {
			return false
		}
	}
	for _, s := range b.missing {
		if b.doubts(s, a, w, ws) && s.sequence != 0 {
			b.sendRecall(s.Number, a, ws)
		}
	}
	return true
}

func (b *Broker) sendRecall(spender uint32, a *ledger.LongAccount, ws *windowState) {
	if b.recalls == nil {
		b.recalls = map[uint32]*nodev1.MarkReply{}
	}
	if b.recalls[spender] == nil {
		b.recalls[spender] = &nodev1.MarkReply{Tenure: b.tenure}
	}
	b.recalls[spender].Recalls = append(b.recalls[spender].Recalls, &nodev1.Mark{Account: a.ID, End: int64(ws.end)})
}

// answers reports whether a spender is still spending, and has missed no heartbeat.
func (b *Broker) answers(s *spenderState) bool {
	return !s.final && !s.closing && b.running-s.heardAt <= 2*Heartbeat
}
