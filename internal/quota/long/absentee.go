package long

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A broker closes a gate that has been silent for a few seconds, since only the broker has its marks, and writes off what it had in hand.
// But the gate may only be paused or cut off. So the log lists it as an absentee, and keeps its part of each loss as a holding.
// A gate that finds itself closed spends no more under that number, and tells the log what it really spent. Each holding then
// counts as it would have after a hand-over, and is deleted, so that happens once.

// An absentee is waited for until it is known to be dead (ledger/lifelines.go), or its windows have ended. Meanwhile a tenant that has spent
// the rest is told to retry. Once an absentee is given up, the tenant is told that its window is spent, so no units may come back.

// AbsentFor is the least time for which an absentee is waited for. In format 8 it is also the most.
const AbsentFor = 10 * time.Minute

func (l *Writer) hasBeenAwaited(a *nodev1.AbsenteeRow) bool {
	return l.Time.Sub(account.Time(a.Since)) > AbsentFor
}

// dropExpiredAbsentees is called at the start of each entry.
func (l *Writer) dropExpiredAbsentees() {
	l.dropAbsentees(func(a *nodev1.AbsenteeRow) bool {
		return l.hasBeenAwaited(a) && OverBy(account.Time(a.HoldsUntil), l.Time)
	})
}

// awaitUntil has a region's absentees waited for until the ends of some windows, which are given by spender.
func (l *Writer) awaitUntil(region int, ends map[uint32]account.Time) {
	if len(ends) == 0 || l.Deal.InFormat8() {
		return
	}
	l.editRegionQuietly(region, func(r *nodev1.RegionRow) {
		for _, a := range r.Absentees {
			a.HoldsUntil = max(a.HoldsUntil, int64(ends[a.Number]))
		}
	})
}

// MayReturn reports whether a silent spender's gate may be alive, or may have left its marks to a later gate of its name.
func (l *Record) MayReturn(s *nodev1.SpenderRow) bool {
	return !l.Deal.IsDead(s.Incarnation) || l.listsName(s.Name)
}

// listsName reports whether the roster has a gate of some name. That gate answers for the absentees of its name.
func (l *Record) listsName(name string) bool {
	for g := range l.Deal.Gates() {
		if g.Name == name {
			return true
		}
	}
	return false
}

// Returnable returns how much of a region's loss its absentees may yet give back.
func (l *Record) Returnable(s Share, region int) (units int64) {
	for _, h := range s.Holdings {
		if Absentee(l.regions[region], h.Spender) != nil {
			units += h.Units
		}
	}
	return min(units, s.Lost)
}

// Regainable returns by how much a window's shares would grow, if every absentee gave all of its holdings back.
// That is less than the holdings once a lowering has excused them.
func (l *Record) Regainable(a *Account, w account.Window) (units int64) {
	for region, s := range a.Shares(w) {
		if len(s.Holdings) > 0 {
			units += l.costOfLoss(a, w, region, *s) - l.costOfLoss(a, w, region, s.regaining(l.Returnable(*s, region)))
		}
	}
	return units
}

// regaining returns a share with so many units taken off its loss.
func (s Share) regaining(units int64) Share {
	s.Lost = max(s.Lost-units, 0)
	s.LostLately = min(s.LostLately, s.Lost)
	return s
}

// Holding returns the place of an absentee's holding in a share, or -1.
func (s Share) Holding(spender uint32) int {
	return slices.IndexFunc(s.Holdings, func(h *nodev1.Holding) bool { return h.Spender == spender })
}

// holdingsOf returns the holdings of a final use, cut down to its own loss. So a thief cannot take back what others have lost.
// No more than so many of them lack a shadow's count.
func holdingsOf(use *nodev1.FinalUse, uncounted uint32) (all []*nodev1.Holding) {
	lost := account.Bounded(use.Lost)
	for _, h := range use.Holdings {
		units := min(account.Bounded(h.GetUnits()), lost)
		lost -= units
		all = append(all, &nodev1.Holding{Spender: h.GetSpender(), Spent: account.Bounded(h.GetSpent()), Units: units})
		if h.GetUncounted() && uncounted > 0 {
			all[len(all)-1].Uncounted = true
			uncounted--
		}
	}
	return all
}

// withHoldings returns a share's holdings with some more, and without those whose gates are no longer waited for.
func (l *Record) withHoldings(region int, s Share, more []*nodev1.Holding) []*nodev1.Holding {
	var kept Share
	for _, h := range slices.Concat(s.Holdings, more) {
		if l.hasRoomForHolding(region, len(kept.Holdings)) && Absentee(l.regions[region], h.Spender) != nil && kept.Holding(h.Spender) < 0 {
			kept.Holdings = append(kept.Holdings, h)
		}
	}
	return kept.Holdings
}

// hasRoomForHolding reports whether a share that has so many holdings may have another. It may have one for each name among
// the region's absentees, since a stolen key can make up any number of gates, but only of its own name.
func (l *Record) hasRoomForHolding(region, holdings int) bool {
	if holdings < leastHoldings || l.Deal.InFormat8() {
		return holdings < leastHoldings
	}
	return holdings < l.absentNames(region)
}

// absentNames counts the names among a region's absentees. A closing asks for each of its holdings, so the answer is kept for as long as the row is.
func (l *Record) absentNames(region int) int {
	if r := l.regions[region]; l.counted.row != r {
		names := map[string]bool{}
		for _, a := range r.GetAbsentees() {
			names[a.Name] = true
		}
		l.counted.row, l.counted.names = r, len(names)
	}
	return l.counted.names
}

// listAbsentees is called before a closing is recorded. Only the first part of one lists a spender, so one that is dropped never comes back.
func (l *Writer) listAbsentees(region int, c *nodev1.Closing) {
	l.makeRoomForAbsentees(region, len(c.Absentees))
	r := l.regions[region]
	var added []*nodev1.AbsenteeRow
	for _, s := range r.Spenders {
		named := slices.Contains(c.Absentees, s.Number) && slices.Contains(c.Spenders, s.Number) && !IsClosing(s)
		if named && len(r.Absentees)+len(added) < mostAbsentees && l.MayReturn(s) {
			added = append(added, &nodev1.AbsenteeRow{Number: s.Number, Incarnation: s.Incarnation, Name: s.Name, Since: int64(l.Time)})
		}
	}
	if len(added) > 0 {
		l.editRegionQuietly(region, func(r *nodev1.RegionRow) { r.Absentees = append(r.Absentees, added...) })
	}
}

// makeRoomForAbsentees gives up the oldest of a region's absentees, if so many more would not fit. Those have most likely gone for good.
func (l *Writer) makeRoomForAbsentees(region, more int) {
	excess := func(r *nodev1.RegionRow) int { return len(r.Absentees) + more - mostAbsentees }
	if l.Deal.InFormat8() || excess(l.regions[region]) <= 0 {
		return
	}
	l.editRegionQuietly(region, func(r *nodev1.RegionRow) {
		for len(r.Absentees) > 0 && excess(r) > 0 && l.hasBeenAwaited(r.Absentees[0]) {
			r.Absentees = r.Absentees[1:]
		}
	})
}

const (
	// mostAbsentees bounds a region's list. The roster remembers as many missing gates.
	mostAbsentees = 256
	// leastHoldings is how many holdings any share has room for. Without a bound, a broker with a stolen key could swell every account's row.
	leastHoldings = 32
)

// dropAbsentees stops waiting for some absentees. Their holdings are lost for good.
func (l *Writer) dropAbsentees(drop func(*nodev1.AbsenteeRow) bool) {
	for region, r := range l.regions {
		if slices.ContainsFunc(r.GetAbsentees(), drop) {
			l.editRegion(region, func(r *nodev1.RegionRow) { r.Absentees = slices.DeleteFunc(r.Absentees, drop) })
		}
	}
}

// RecordDeaths stops waiting for some gates, unless a later gate answers for them.
func (l *Writer) RecordDeaths(incarnations []uint64) {
	l.dropAbsentees(func(a *nodev1.AbsenteeRow) bool {
		return slices.Contains(incarnations, a.Incarnation) && !l.listsName(a.Name)
	})
}

// takeBack records what an absentee really spent of some windows. Only a gate of its name may say that.
func (l *Writer) takeBack(u *nodev1.UnlistedUse) {
	region := slices.Index(l.regionNames(), RegionName(u.Sender))
	if region < 0 || u.Epoch != l.Deal.Epoch() {
		return
	}
	r := l.regions[region]
	if a := Absentee(r, u.Absentee); a == nil || a.Name != u.Sender || Spender(r, u.Absentee) != nil {
		return
	}
	if len(u.Marks) == 0 {
		l.dropAbsentees(func(a *nodev1.AbsenteeRow) bool { return a.Number == u.Absentee && a.Name == u.Sender })
	}
	for _, m := range u.Marks {
		a := l.Account(m.GetAccount())
		if a == nil {
			continue
		}
		w, ok := l.Window(a, account.Time(m.End))
		if !ok || a.Share(w, region).Holding(u.Absentee) < 0 {
			continue
		}
		s := a.Share(w, region)
		i := s.Holding(u.Absentee)
		if h := s.Holdings[i]; !a.RestartedSince(account.Time(u.Time)) {
			more := max(account.Bounded(m.Spent)-h.Spent, 0)
			s.Used, s.Spent = account.Bounded(s.Used+more), account.Bounded(s.Spent+more)
			s = s.regaining(h.Units)
			if s.Doubt.GetLost() > 0 { // or these units would hide as many that the region has lost since that record (spreadLoss)
				s.Doubt = proto.CloneOf(s.Doubt)
				s.Doubt.Lost = max(s.Doubt.Lost-h.Units, 0)
			}
		}
		if s.Holdings[i].Uncounted && s.Uncounted > 0 {
			s.Uncounted--
		}
		s.Holdings = slices.Concat(s.Holdings[:i], s.Holdings[i+1:])
		l.putShare(a, region, s)
	}
}
