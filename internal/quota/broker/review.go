package broker

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file decides when a gate reports on a window, and how much it keeps in hand. Nothing in it raises a mark.

const (
	// An account is reviewed soon while the gate has more of it in hand than a seat, or its limit is small.
	// Otherwise it is reviewed later, to report what was spent. An account with no calls is not reviewed at all.
	reviewSoonAfter  = 2500 * time.Millisecond
	reviewLaterAfter = 30 * time.Second
	// reviewsAtOnce bounds how long one turn of work keeps a waiting call from the spender.
	reviewsAtOnce = 1024
)

// reviews is the part of a Spender that chooses which windows to report on, when no call is waiting.
type reviews struct {
	// tracks is indexed by account. It has an entry for every window in which the gate may have a mark above zero.
	tracks []*accountTrack
	// editedAt is indexed by account, and holds the log's time when that was last edited or reopened.
	editedAt []account.Time

	due    []key                 // the windows to report on in the next routine request
	queue  grant.Queue           // the accounts that calls have drawn attention to
	timers [2]delayQueue[uint32] // the accounts to review soon, and later

	// enforcement is the last entry that the gate knows to have enforced a shadow. Its counts are among the first countsDue of due.
	enforcement uint64
	countsDue   int

	preparedThrough account.Time // seats have been asked for in the windows that start by this time
}

// These index reviews.timers.
const (
	soon = iota
	later
)

func newReviews() (r reviews) {
	r.timers[soon].delay = reviewSoonAfter
	r.timers[later].delay = reviewLaterAfter
	return r
}

// An accountTrack is what a gate remembers of an account that it has reported on.
type accountTrack struct {
	windows [2]windowTrack // by parity
	recent  tuning.Recent  // the account's recent calls at this gate
	timed   [2]bool        // which of reviews.timers it is in
}

// A windowTrack is the same for one window.
type windowTrack struct {
	end    account.Time
	sentIn uint64 // the sequence number of the last request that had its mark
	queued bool   // it is in reviews.due

	// What the broker was last told, and when. The mark includes what the broker granted in answer.
	spent, mark int64
	refused     int64
	reportedAt  time.Duration

	// promised is what the last answer granted to waiting calls. They have been woken, and may not have run yet.
	promised int64
	counted  int64 // what had been spent when recent was last brought up to date
}

// tracked returns what the gate remembers of a window, or nil.
func (s *Spender) tracked(a *long.Account, w account.Window) *windowTrack {
	if int(a.ID) < len(s.tracks) && s.tracks[a.ID] != nil && s.tracks[a.ID].windows[parity(a, w)].end == w.End {
		return &s.tracks[a.ID].windows[parity(a, w)]
	}
	return nil
}

// track is like tracked, and begins to remember the window if need be.
func (s *Spender) track(a *long.Account, w account.Window) *windowTrack {
	s.tracks = growTo(s.tracks, a.ID)
	if s.tracks[a.ID] == nil {
		s.tracks[a.ID] = new(accountTrack)
	}
	t := &s.tracks[a.ID].windows[parity(a, w)]
	if t.end != w.End {
		*t = windowTrack{end: w.End}
	}
	return t
}

// report has a window's mark sent in the next routine request.
func (s *Spender) report(a *long.Account, w account.Window) {
	if t := s.track(a, w); !t.queued {
		t.queued = true
		s.due = append(s.due, key{a.ID, w.End})
	}
}

// schedule has a tracked account reviewed soon or later.
func (s *Spender) schedule(timer int, a *long.Account, now clock.Instant) {
	if t := s.tracks[a.ID]; !t.timed[timer] {
		t.timed[timer] = true
		s.timers[timer].push(a.ID, now.Mono)
	}
}

// seat returns how many units of a window the gate keeps in hand while it has no calls. That is zero unless the limit is large.
func (s *Spender) seat(a *long.Account, w account.Window) int64 {
	if a.Shadow {
		return 0
	}
	var spent int64
	if t := s.tracked(a, w); t != nil {
		spent = t.counted
	}
	return min(tuning.Seat(a.Limit, a.Cost, a.Unreplaced(w), s.long.Deal.Size()), tuning.EarnedSeat(spent, a.Cost))
}

// expectsCalls reports whether the gate should take a seat in a window before it has had a call. It need not if another gate is sent those.
func (s *Spender) expectsCalls(a *long.Account, w account.Window) bool {
	r, region := s.table.OwnedRegion(s.long.Time)
	goesToOwner := r != nil && r.IsSmall(region, uint64(a.Limit), uint64(a.Cost), uint32(a.Period))
	return s.seat(a, w) > 0 && (!goesToOwner || r.Holder(region, a.Shard).Incarnation == s.table.Incarnation())
}

// headroom counts a window's latest calls, and returns how much the gate should have in hand.
func (s *Spender) headroom(a *long.Account, w account.Window, spent int64, now clock.Instant) int64 {
	t := s.track(a, w)
	recent := s.tracks[a.ID].recent.Add(max(spent-t.counted, 0), now.Mono)
	t.counted = spent
	if a.Shadow {
		return 0
	}
	return tuning.Headroom(s.seat(a, w), recent, a.Cost)
}

// addWants completes a mark that is about to be sent.
func (s *Spender) addWants(m *nodev1.Mark, a *long.Account, w account.Window, p grant.Position, now clock.Instant) {
	t := s.track(a, w)
	if m.Need > 0 {
		s.tracks[a.ID].recent.Resume(now.Mono)
	}
	m.Want = max(s.headroom(a, w, p.Spent, now)-p.Units, 0)
	m.Refused = p.Refused - min(t.refused, p.Refused)
	if p.Held > 0 && w == a.Period.At(account.TimeOf(now.Wall)) {
		m.Held = p.Held
	}
	t.spent = p.Spent
	t.mark = p.Spent + p.Units
	t.refused = p.Refused
	t.reportedAt = now.Mono
}

// recordGrant remembers the units that the broker has granted in answer to a mark.
func (s *Spender) recordGrant(a *long.Account, w account.Window, m *nodev1.Mark, units int64, now clock.Instant) {
	t := s.track(a, w)
	t.mark += units
	t.promised = min(units, m.Need)
	if t.promised > 0 || m.Units+units > s.seat(a, w) {
		s.schedule(soon, a, now)
	}
}

// followShares acts on the accounts and the shares that have changed in the log.
func (s *Spender) followShares(updates []*nodev1.LedgerUpdate) {
	s.followAbandoned(updates)
	for _, u := range updates {
		for _, row := range u.Accounts {
			s.refreshAccount(row.Id)
		}
		for a := range s.long.Following(account.SlotsOf(u.Slots, s.epoch)) {
			s.refreshAccount(a.ID)
		}
		for _, row := range u.Long.GetTerms() {
			s.refreshAccount(row.Account)
			if isCountedAgain := row.Slot != 0 && len(u.Slots) == 0; isCountedAgain {
				for a := range s.long.Following(account.Slots{row.Slot: {}}) {
					s.refreshAccount(a.ID)
				}
			}
		}
		for _, row := range u.Long.GetShares() {
			a, w := find(s.long, key{row.Account, account.Time(row.End)})
			if a == nil {
				continue
			}
			s.table.Refresh(a.ID, w, a.Spent(w))
			s.correct(a, w)
			if s.complete && s.tracked(a, w) == nil && s.expectsCalls(a, w) {
				s.report(a, w) // somebody uses the window, so this gate takes its seat
			}
		}
	}
	if last := s.long.LastEnforcement(); last != s.enforcement {
		s.enforcement, s.countsDue = last, len(s.due)
	}
	s.prepareEdges()
}

// followAbandoned looks at every account again if a region has been given up or has returned, or one of its spenders has been closed.
// Each changes what is left of a window, and writes no row for it.
func (s *Spender) followAbandoned(updates []*nodev1.LedgerUpdate) {
	before := s.abandoned
	s.abandoned = s.long.AbandonedRegions()
	s.everAbandoned = s.everAbandoned || s.abandoned != 0
	changed := before ^ s.abandoned
	for _, u := range updates {
		for _, row := range u.Long.GetRegions() {
			changed |= before & (1 << row.Region)
		}
	}
	if changed != 0 {
		for a := range s.long.Accounts(0) {
			s.refreshAccount(a.ID)
		}
	}
}

// refreshAccount is for an account that was edited or reopened. If its limit was lowered, the table has dropped its units.
func (s *Spender) refreshAccount(id uint32) {
	a := s.long.Account(id)
	if a == nil {
		return
	}
	s.editedAt = growTo(s.editedAt, id)
	s.editedAt[id] = s.long.Time
	for w := range s.long.Windows(a) {
		s.correct(a, w)
		if enforced := s.long.EnforcedSince(a, w, s.enforcement); s.tracked(a, w) != nil || enforced && s.table.HasSpent(id, w) {
			if enforced { // the shadow may have counted the units that the gate still has from before it
				s.table.Lower(id, w, 0)
			}
			s.table.Refresh(id, w, a.Spent(w))
			s.report(a, w)
		}
	}
}

// correct tells the table how a window's units differ from its limit, so that RateLimit is true.
func (s *Spender) correct(a *long.Account, w account.Window) {
	isGranted := a.ReopenedSince(w, 0) || a.RestartedSince(w.Start.Add(-long.NearEdge)) || s.long.Deal.GrantedAgain(w)
	if a.InUse(w) || isGranted || s.everAbandoned {
		d := s.long.Divide(a, w)
		d.Lost += s.long.Abandoned(a, w)
		d.Lost -= s.long.Regainable(a, w) // since what remains may be given as too high, and never as too low
		s.table.Correct(a.ID, w, d)
	}
}

// prepareEdges asks for units of the windows that are about to begin, for the accounts that are in use.
// Otherwise every tenant's first call of the hour would wait, at the same moment.
func (s *Spender) prepareEdges() {
	from := s.preparedThrough
	to := account.Time(s.row().GetHorizon()).Add(-renewEvery) // by now the broker knows that horizon too
	s.preparedThrough = to
	if from <= 0 || !s.complete {
		return
	}
	for _, period := range s.long.Periods() {
		next := period.At(to)
		if next.Start <= from {
			continue
		}
		for a := range s.long.Accounts(0) {
			if a.Period == period && a.InUse(period.At(next.Start-1)) && s.expectsCalls(a, next) {
				s.report(a, next)
			}
		}
	}
}

func (s *Spender) hasReviewsDue(now clock.Instant) bool {
	return !s.queue.Empty() || s.timers[soon].ready(now.Mono) || s.timers[later].ready(now.Mono)
}

// review looks at the accounts that calls have drawn attention to, and at those whose timers are due.
func (s *Spender) review(now clock.Instant) {
	if s.queue.Empty() {
		s.queue = s.table.TakeLongQueue()
	}
	for left := reviewsAtOnce; left > 0 && !s.queue.Empty(); left-- {
		id, alarmed := s.queue.Next()
		s.handleAlert(id, alarmed, now)
	}
	for timer := range s.timers {
		for left := reviewsAtOnce; left > 0 && s.timers[timer].ready(now.Mono); left-- {
			id := s.timers[timer].pop()
			s.table.Sleep(id) // its next call will have it reviewed again
			if int(id) < len(s.tracks) && s.tracks[id] != nil {
				s.tracks[id].timed[timer] = false
				s.reviewAccount(id, now)
			}
		}
	}
}

// handleAlert is for an account that is short of units here, or that has had its first call since its last review.
func (s *Spender) handleAlert(id uint32, alarmed bool, now clock.Instant) {
	a := s.long.Account(id)
	if a == nil {
		s.table.Sleep(id)
		return
	}
	w, inUse := s.long.Window(a, a.Period.At(account.TimeOf(now.Wall)).End)
	if !inUse { // the clock may have stepped since the call, which must still be reported
		w, alarmed = a.Period.At(s.long.Time), false
	}
	s.track(a, w)
	if alarmed {
		s.report(a, w)
	}
	s.tracks[id].recent.Resume(now.Mono)
	if tuning.Small(a.Limit, a.Cost) {
		s.schedule(soon, a, now)
	} else {
		s.schedule(later, a, now)
	}
}

// reviewAccount gives back what an account's calls no longer justify, and reports what they have spent.
func (s *Spender) reviewAccount(id uint32, now clock.Instant) {
	a := s.long.Account(id)
	if a == nil {
		return
	}
	for w := range s.long.Windows(a) {
		t := s.tracked(a, w)
		if t == nil && s.table.Position(id, w).Spent > 0 { // a shadow limit spends without asking
			t = s.track(a, w)
		}
		if t != nil && s.waiting[key{id, w.End}] == nil {
			s.reviewWindow(a, w, t, now)
		}
	}
}

func (s *Spender) reviewWindow(a *long.Account, w account.Window, t *windowTrack, now clock.Instant) {
	keep := s.headroom(a, w, s.table.Position(a.ID, w).Spent, now)
	seat := s.seat(a, w)
	if keep > seat {
		keep += keep / 4 / a.Cost * a.Cost // a quarter more, so that steady calls do not have it give back and ask in turn
	}
	p := s.table.Lower(a.ID, w, keep)
	overdue := tuning.Small(a.Limit, a.Cost) || now.Mono-t.reportedAt >= reviewLaterAfter
	switch {
	case p.Spent+p.Units < t.mark || p.Spent > t.spent && overdue:
		s.report(a, w)
	case t.promised > 0: // the broker takes those units for spent, and will not recall them if the calls gave up
		s.report(a, w)
	case p.Spent > t.spent:
		s.schedule(later, a, now)
	}
	if p.Units > seat {
		s.schedule(soon, a, now)
	}
}
