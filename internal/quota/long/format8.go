package long

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Format 8 has no settling. Instead a lowering excuses a region's loss by as much as its opening has shrunk, so a window can pass
// its new limit. This file and raise.go are needed only so that keepers and brokers do as that format's release does.
//
// Share.LostLately is the part of a loss that gates had in hand under the lower limit, which is never excused.
// Share.LentUnder is the limit that the region's broker last said it went by.

// inFormat8For reports whether a region's brokers may have gone by format 8's rules for the lowering in a row.
func (l *Record) inFormat8For(row *nodev1.LongTermsRow, w account.Window, region int) bool {
	return ceilingOf(row, w) > 0 && l.regions[region].GetSettled() == 0
}

// MostSpread is how many of a closing's losses may be spread, since each writes a row for every region.
const MostSpread = 2048

// MaySpread reports whether a region's loss may include units that it had been sent.
func (l *Record) MaySpread(a *Account, w account.Window, region int, use *nodev1.FinalUse) bool {
	return l.Deal.InFormat8() && use.Lost > use.InHand && a.Share(w, region).Moved > 0
}

// spreadLoss books what a region has lost beyond its opening and its grant as lost by the others, as if they had never sent it those units.
// That changes no share under the present limit or a higher one. But a later lowering is set against each region's
// own loss (costOfLoss), so it then shrinks this one too. Otherwise the loss could exceed the whole of the new limit.
//
// The lowering may have come first. The loss is then booked under the limit that the region's broker last went by, since no gate was lent
// more than the region's opening after that. The ceiling would not do, as the window may never have had that limit.
func (l *Writer) spreadLoss(a *Account, w account.Window, region int, use *nodev1.FinalUse) {
	s, regions := a.Share(w, region), l.regionsDealt(a, w)
	if s.LostUnder < a.Limit || w.Start > l.Time {
		return
	}
	var room [account.MaxRegions]int64 // what a lowering could still be set against
	var allRoom int64
	lentUnder, lostBefore := l.doubtedUnder(a, w, region)
	under := max(a.Limit, min(lentUnder, s.LostUnder))
	openings := a.openings(under, w, regions)
	for other := range regions.count {
		o := a.Share(w, other)
		lostUnderLess := o.Lost > 0 && o.LostUnder < under && a.Limit < under // which the higher limit must not excuse
		if other != region && o.LostUnder <= under && !lostUnderLess {
			room[other] = max(openings[other]+grantedUnder(o.Grant, under)-o.Lost, 0)
			allRoom += room[other]
		}
	}
	kept := a.openings(s.LostUnder, w, regions)[region] + s.Grant.GetUnits()
	if lentUnder > s.LentUnder { // what the other spenders have lost meanwhile may have been spent under the lower limit
		kept += max(s.Lost-lostBefore-account.Bounded(use.Lost-account.Bounded(use.InHand)), 0)
	}
	kept = max(kept, s.LostLately) + l.Returnable(s, region) // so that as much is left once absentees have returned
	units := min(s.Moved, s.Lost-kept, allRoom)
	if units <= 0 {
		return
	}
	for other := range regions.count {
		if part := mulDiv(units, room[other], allRoom); part > 0 {
			o := a.Share(w, other)
			o.Moved, o.Lost, o.LostUnder = o.Moved+part, o.Lost+part, under
			s.Moved, s.Lost = s.Moved-part, s.Lost-part
			l.putShare(a, other, o)
		}
	}
	l.putShare(a, region, s)
}

// doubtedUnder returns the limit that a region's broker went by (Share.LentUnder) when its doubted spenders could last be lent
// anything, and what the region had lost by then. The broker may since have lent the other spenders units under a lower one.
func (l *Record) doubtedUnder(a *Account, w account.Window, region int) (limit, lost int64) {
	s := a.Share(w, region)
	if d := l.doubt(a, w, region); d.GetLentUnder() > s.LentUnder {
		return d.LentUnder, d.Lost
	}
	return s.LentUnder, s.Lost
}

// LendableUnheard returns the most that a region's spenders may have in all, spent or in hand, while the log has yet to hear
// that its broker knows of a lowering. It is what a crash would cost the region in any case, which is its opening only once.
// stating is the highest limit that the broker's commands on their way name, since one of those may yet become LentUnder.
// ok is false if there is no such bound.
func (l *Record) LendableUnheard(a *Account, w account.Window, region int, stating int64) (units int64, ok bool) {
	if !l.Deal.InFormat8() {
		return 0, false
	}
	s := a.Share(w, region)
	if s.Moved <= 0 || max(s.LentUnder, stating) <= a.Limit {
		return 0, false
	}
	return s.Spent + a.openings(a.Limit, w, l.regionsDealt(a, w))[region] - l.costOfLoss(a, w, region, s), true
}
