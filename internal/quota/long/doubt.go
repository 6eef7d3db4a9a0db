package long

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A new broker that lacks a spender's marks must assume that it has all that the region holds. If only that broker knew the
// amount, the next would work it out again, and count every unit that the region had been sent since. So the broker tells the log:
//
//   - that the spender is doubted. No broker grants anything to such a spender, so its marks cannot rise.
//   - for each window, the most that all doubted spenders together may have (Share.Doubt).
//
// Nothing is written off yet, so a hand-over that comes late still saves it all.
//
// The broker before may be alive, and have the spender's marks. It is then the spender's witness, and may close it.
// If it lacked them too, it says so, and the part passes to the broker before that one.

// Covers reports whether a record of doubt, which may be nil, includes a spender's mark.
func Covers(d *nodev1.Doubt, s *nodev1.SpenderRow) bool {
	return IsDoubted(s) && s.Doubted <= d.GetIndex()
}

// MayHold reports whether an earlier broker may have granted a spender units of a window, which the log has yet to record.
func MayHold(r *nodev1.RegionRow, s *nodev1.SpenderRow, a *Account, w account.Window) bool {
	dealt := int64(a.DealtAt(w))
	return dealt <= r.EarlierHorizon && WithinHorizon(s, dealt) && s.Recorded <= a.ID
}

// doubt returns what a region's doubted spenders may have spent of a window, or nil if there are none.
func (l *Record) doubt(a *Account, w account.Window, region int) *nodev1.Doubt {
	r, share := l.regions[region], a.Share(w, region)
	var d *nodev1.Doubt
	for _, s := range r.GetSpenders() {
		switch {
		case !IsDoubted(s) || !MayHold(r, s, a, w):
		case Covers(share.Doubt, s):
			d = share.Doubt
		default:
			mark, ceiling := l.Exposure(a, w, region)
			return &nodev1.Doubt{Mark: mark, Spent: min(share.Spent-share.Used, mark), Ceiling: ceiling}
		}
	}
	return d
}

// InDoubt returns how much of a region's share it will lose, if the marks of its doubted spenders never come.
func (l *Record) InDoubt(a *Account, w account.Window, region int) int64 {
	d := l.doubt(a, w, region)
	if d.GetMark() <= d.GetSpent() {
		return 0
	}
	return l.CostOfLosing(a, w, region, d.Mark-d.Spent, d.Ceiling)
}

// setDoubted makes a region's doubted spenders those that its broker names.
func (l *Writer) setDoubted(r *nodev1.RegionRow, c *nodev1.BrokerCommand) {
	doubted, unheard := slices.Sorted(slices.Values(c.Doubted)), slices.Sorted(slices.Values(c.Unheard))
	for _, s := range r.Spenders {
		if _, named := slices.BinarySearch(doubted, s.Number); !named || s.Number > r.EarlierSpender {
			s.Doubted, s.Witness = 0, nil
			continue
		}
		if !IsDoubted(s) {
			s.Doubted, s.Witness = l.index, r.Earlier
		}
		if _, named := slices.BinarySearch(unheard, s.Number); !named {
			s.Witness = nil
		}
	}
}

// dropEndedWitnesses forgets the witnesses that were earlier incarnations of the keeper that wrote an entry.
func (l *Writer) dropEndedWitnesses(e Entry) {
	ended := func(s *nodev1.SpenderRow) bool {
		b := s.Witness.GetBroker()
		return b.GetKeeper() && b.Name == e.Keeper && b.LogIncarnation != e.Incarnation
	}
	for region, r := range l.regions {
		if !slices.ContainsFunc(r.GetSpenders(), ended) {
			continue
		}
		l.editRegion(region, func(r *nodev1.RegionRow) {
			for _, s := range r.Spenders {
				if ended(s) {
					s.Witness = nil
				}
			}
		})
	}
}

// applyTestimony records a closing by an earlier broker, if that is the witness of every spender in it.
func (l *Writer) applyTestimony(c *nodev1.BrokerCommand) {
	for region, r := range l.regions {
		other := func(number uint32) bool {
			witness := Spender(r, number).GetWitness()
			return witness == nil || witness.Index != c.Tenure || witness.Broker.GetIncarnation() != c.Sender
		}
		if c.Closing != nil && !slices.ContainsFunc(c.Closing.Spenders, other) {
			l.recordClosing(region, c)
		} else if lacked := slices.DeleteFunc(slices.Clone(c.Doubted), other); len(lacked) > 0 {
			l.excuseWitness(region, lacked, c)
		}
	}
}

// excuseWitness is for a witness that lacks the marks of some spenders. If it never heard one, it granted that one nothing,
// so the broker before it is the witness. Otherwise there is none.
func (l *Writer) excuseWitness(region int, spenders []uint32, c *nodev1.BrokerCommand) {
	unheard := slices.Sorted(slices.Values(c.Unheard))
	l.editRegion(region, func(r *nodev1.RegionRow) {
		for _, number := range spenders {
			s := Spender(r, number)
			s.Witness = nil
			if _, named := slices.BinarySearch(unheard, number); named && c.Earlier.GetBroker() != nil && c.Earlier.Index < c.Tenure {
				s.Witness = c.Earlier
			}
		}
	})
}
