package admin

import (
	"maps"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file adds up what the log, the banks and the gates know of one account. They answer at slightly different moments, so some
// units are always on their way. In a long window, those count as lost only if something has died that may have had them.

// A nodeAnswer is a gate's or a keeper's answer to a survey, which is nil if the node was silent.
type nodeAnswer struct {
	*nodev1.BankSurvey
	hasPurse bool
}

// A standing is how one window stands, or one bucket or subject.
type standing struct {
	*v1.QuotaWindow
	book *book.Statement
	// These are parts of what is forfeited or unreachable: what died with gates whose lines went on, and what the absent lines had.
	lostAtGates, withAbsent int64
	absent                  []book.Holding // the lines that have ended or are silent
}

// A regionSum is what one region's nodes have said of an account.
type regionSum struct {
	*v1.QuotaShare
	holding book.Holding // of the line that goes on
	bank    *nodev1.BankSurvey
	pool    *nodev1.Pool // nil if the bank was silent
	// These are over its gates. Spent begins as unreported.
	inPurse    float64
	unreported int64
}

// newStanding reads the answers about the account that was a survey's i-th.
func newStanding(s *book.Statement, answers map[string][]nodeAnswer, i int) *standing {
	st := &standing{book: s, QuotaWindow: &v1.QuotaWindow{
		Limit: s.Limit + s.Raise, Granted: s.Raise, Burst: s.Burst, Reserve: max(s.Reserve, 0), Spent: s.SpentEarlier,
		Start: int64(s.Window.Start / 1000), WindowSeconds: uint32((s.Window.End - s.Window.Start) / 1000), Home: s.Home, HomeDeclared: s.Home != "",
	}}
	regions := map[string]*regionSum{}
	for _, h := range s.Holdings {
		if !h.Ended {
			regions[h.Region] = st.sumRegion(h, answers[h.Region], i)
		}
	}
	switch {
	case s.PerSubject:
		st.addSubject(regions)
	case s.Bucket:
		st.addBucket(regions)
	case s.IsLong():
		st.addLong(regions)
	default:
		st.addShort(regions)
	}
	var homeSince int64
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		if since := regions[name].pool.GetHomeSince(); since > homeSince && !st.HomeDeclared {
			st.Home, homeSince = name, since
		}
		share := regions[name].QuotaShare
		if st.Spent += share.Spent; name != "" {
			st.Shares = append(st.Shares, share)
		}
	}
	if s.IsBalance() {
		st.addBalance()
	}
	return st
}

func (st *standing) sumRegion(h book.Holding, answers []nodeAnswer, i int) *regionSum {
	r := &regionSum{QuotaShare: &v1.QuotaShare{Region: h.Region}, holding: h}
	var heard []uint64
	for _, a := range answers {
		if a.BankSurvey == nil {
			if a.hasPurse {
				r.SilentGates++
			}
			continue
		}
		b := a.Balances[i]
		if book.Line(a.BankLine) == h.Line && b.Pool != nil {
			r.bank, r.pool = a.BankSurvey, b.Pool
		}
		r.RefusedWithRoom += b.RefusedWithRoom
		st.Refused, st.RefusedWithRoom, st.RefusedWithRoomToday = st.Refused+b.Refused, st.RefusedWithRoom+b.RefusedWithRoom, st.RefusedWithRoomToday+b.RefusedWithRoomToday
		if a.hasPurse && b.Unopened && !st.book.PerSubject {
			r.SilentGates++
		} else if a.hasPurse {
			heard = append(heard, a.Node)
		}
		if book.Line(a.PurseLine) == h.Line {
			r.inPurse, r.unreported = r.inPurse+b.InPurse, r.unreported+b.Unreported
		}
	}
	if r.pool != nil { // the bank knows which gates have stopped cleanly
		r.SilentGates = uint32(len(slices.DeleteFunc(slices.Clone(r.bank.Holders), func(id uint64) bool { return slices.Contains(heard, id) })))
	}
	r.Gates, r.Spent = uint32(len(heard))+r.SilentGates, r.unreported
	return r
}

func (st *standing) addSubject(regions map[string]*regionSum) {
	if st.Home, st.HomeDeclared, st.Reserve = "", false, 0; st.book.Bucket {
		st.WindowSeconds = uint32(st.book.Period)
	}
	for name, r := range regions {
		if r.SilentGates, r.Spent, r.Share = 0, r.pool.GetSpent(), int64(r.pool.GetLeft()); r.Gates == 0 {
			delete(regions, name)
		} else if r.pool == nil {
			r.SilentGates = 1
		}
	}
}

func (st *standing) addBucket(regions map[string]*regionSum) {
	const crumb = 1e-6 // so that shares which make a whole unit are not rounded down
	var units float64
	for _, r := range regions {
		has := r.pool.GetLeft() + r.inPurse
		if r.Share, units = int64(has+crumb), units+has; r.pool == nil {
			r.SilentGates = max(r.SilentGates, min(r.Gates, 1))
		}
	}
	st.WindowSeconds, st.InBucket = uint32(st.book.Period), min(int64(units+crumb), st.Burst)
}

func (st *standing) addShort(regions map[string]*regionSum) {
	st.Forfeited = st.Limit - st.book.Reserve
	for _, r := range regions {
		r.Spent, r.Share = r.Spent+r.pool.GetSpent(), int64(r.pool.GetLeft()+r.inPurse)
		st.Forfeited -= r.Spent + r.Share
	}
	st.Forfeited = max(st.Forfeited, 0)
}

func (st *standing) addLong(regions map[string]*regionSum) {
	s := st.book
	if s.IsClosed {
		st.Forfeited = max(st.Limit-s.SpentEarlier, 0)
		return
	}
	missing := st.Limit - s.Reserve - s.Again - s.Withheld - s.SpentEarlier
	for _, h := range s.Holdings {
		r := regions[h.Region]
		if !h.Ended && r.pool != nil {
			missing -= st.addLine(r)
			continue
		}
		if r == nil {
			r = &regionSum{QuotaShare: &v1.QuotaShare{Region: h.Region}}
			regions[h.Region] = r
		}
		if st.absent, missing = append(st.absent, h), missing-h.Spent; !h.Ended {
			r.Spent -= r.unreported
		}
		r.Spent += h.Spent
	}
	if len(st.absent) > 0 {
		granted := min(max(s.Lost-st.lostAtGates, 0), max(missing, 0)) // for their gates, while they were present
		st.lostAtGates, st.withAbsent = st.lostAtGates+granted, max(missing, 0)-granted
	}
	st.Forfeited = s.Again + s.Withheld + st.lostAtGates
	for i, units := range st.split() {
		if h := st.absent[i]; h.Ended {
			st.Forfeited += units
		} else {
			// What has been granted again is as good as forfeited, unless the region returns.
			r, replaced := regions[h.Region], min(h.Replaced, units)
			r.Share, r.Unreachable = units-replaced, units > replaced
			st.Forfeited, st.Unreachable = st.Forfeited+replaced, st.Unreachable+r.Share
		}
	}
}

// addLine counts a line whose bank has answered, and returns all that it has had.
func (st *standing) addLine(r *regionSum) (had int64) {
	var lost int64
	switch hasLostSome := book.Time(r.bank.LostAt) > max(st.book.Window.Start, st.book.Born); {
	case r.pool.Recalled:
		lost = r.pool.Sold
	case hasLostSome && r.SilentGates == 0:
		lost = r.pool.Sold - int64(r.inPurse) - r.unreported
	}
	// An heir may know less of what was spent than the log does.
	lost = max(lost-max(r.holding.Spent-r.pool.Spent, 0), 0)
	had = r.pool.Held + r.holding.Drawn - r.holding.Deposited
	r.Spent = max(r.Spent+r.pool.Spent, r.holding.Spent) // the pool's can be negative, if a refund has come before its gate's report
	r.Share, st.lostAtGates = max(had-r.Spent-lost, 0), st.lostAtGates+lost
	return had
}

// split divides withAbsent among the absent lines. What has been granted for each comes first, and then what it last reported.
// Whatever nobody has reported goes with the line that had most.
func (st *standing) split() []int64 {
	parts, rest, most := make([]int64, len(st.absent)), st.withAbsent, 0
	for i, h := range st.absent {
		parts[i] = min(h.Replaced, rest)
		rest -= parts[i]
	}
	for i, h := range st.absent {
		more := min(max(h.Left()-parts[i], 0), rest)
		if parts[i], rest = parts[i]+more, rest-more; parts[i] >= parts[most] {
			most = i
		}
	}
	if len(parts) > 0 {
		parts[most] += rest
	}
	return parts
}
