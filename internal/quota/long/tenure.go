package long

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// For long windows, the log keeps two things about each region: which process is its broker, and which gates are
// its spenders. A spender stays listed until its final use of every account has been recorded, which happens once.

const (
	// renewEvery is how often a broker's entries move its region's horizon.
	renewEvery = time.Second
	// voteLasts is how long a gate's vote counts. A gate repeats it several times a second.
	voteLasts = 2 * time.Second
	// MaxSpenders bounds a region's list. It is reached only if gates come and go for long while no broker closes them.
	MaxSpenders = 4096
)

// editRegion changes a region's row, and tells gates.
func (l *Writer) editRegion(region int, edit func(*nodev1.RegionRow)) {
	l.editRegionQuietly(region, edit)
	l.publishRegion(region)
}

// editRegionQuietly changes a region's row, and leaves gates to hear of that with its next change.
func (l *Writer) editRegionQuietly(region int, edit func(*nodev1.RegionRow)) {
	row := &nodev1.RegionRow{Region: uint32(region), Name: l.regionNames()[region], JoinedIndex: l.index, JoinedTime: int64(l.Time)}
	if old := l.regions[region]; old != nil {
		row = proto.CloneOf(old)
	}
	edit(row)
	l.regions[region] = row
	l.dirty[Key{RegionRow, uint64(region)}] = true
}

func (l *Writer) publishRegion(region int) {
	u := l.Update()
	u.Regions = slices.DeleteFunc(u.Regions, func(r *nodev1.RegionRow) bool { return int(r.Region) == region })
	u.Regions = append(u.Regions, l.regions[region])
}

func (l *Writer) publishRegions() {
	l.Update()
	for region, r := range l.regions {
		if r != nil {
			l.publishRegion(region)
		}
	}
}

// extendKeepersHorizon moves the horizon of the region whose broker wrote an entry. A keeper writes several a second in any case.
// Gates are told only if some limit has long windows, so that an idle cluster stays quiet.
func (l *Writer) extendKeepersHorizon(e Entry) {
	for region, r := range l.regions {
		b := r.GetBroker()
		wroteEntry := b.GetKeeper() && b.LogIncarnation == e.Incarnation && b.Name == e.Keeper
		if !wroteEntry || account.Time(r.Horizon) > l.Time.Add(BrokerLead-renewEvery) {
			continue
		}
		l.editRegionQuietly(region, l.extendHorizon)
		if !l.Empty() {
			l.publishRegion(region)
		}
	}
}

func (l *Writer) extendHorizon(r *nodev1.RegionRow) {
	r.Horizon = max(r.Horizon, int64(l.Time.Add(BrokerLead)))
}

// Vote appoints a new broker once most of the region's gates have asked for one. One gate that cannot
// reach the broker is not enough, since it may be the gate that is cut off.
func (l *Writer) Vote(e Entry, v *nodev1.BrokerVote) {
	isVoter := func(s *nodev1.SpenderRow) bool { return s.Incarnation == v.Voter }
	isNamesake := func(s *nodev1.SpenderRow) bool { return s.Name == v.Nominee.GetName() }
	for region, r := range l.regions {
		// A retired region's new gates are not listed. One may still stand as the broker, to record the hand-overs on its disk.
		isHeir := !l.Deal.BeforeFormat10() && l.IsDealtNothing(region) && slices.ContainsFunc(r.GetSpenders(), isNamesake)
		if mayVote := isHeir || slices.ContainsFunc(r.GetSpenders(), isVoter); !mayVote || v.Tenure != r.Tenure || v.Nominee == nil {
			continue
		}
		l.editRegionQuietly(region, func(r *nodev1.RegionRow) {
			for _, s := range r.Spenders {
				if isVoter(s) {
					s.Voted = int64(l.Time)
				}
			}
		})
		gates, votes := l.countVotes(l.regions[region])
		if r.Tenure == 0 || gates == 0 || 2*votes > gates {
			l.appoint(e, region, v.Nominee)
		}
	}
}

// countVotes returns how many of a region's spenders are in the roster, and how many of those have lately voted.
func (l *Writer) countVotes(r *nodev1.RegionRow) (gates, votes int) {
	for _, s := range r.Spenders {
		if !IsLive(s) {
			continue
		}
		gates++
		if s.Voted != 0 && l.Time.Sub(account.Time(s.Voted)) <= voteLasts {
			votes++
		}
	}
	return gates, votes
}

// appoint begins a tenure. From here on the log takes no command of the last broker.
func (l *Writer) appoint(e Entry, region int, b *nodev1.Broker) {
	b = proto.CloneOf(b)
	if b.Keeper {
		b.LogIncarnation = e.Incarnation // a keeper nominates only itself
	}
	l.editRegion(region, func(r *nodev1.RegionRow) {
		if r.Broker != nil && r.Broker.Name != nobody {
			r.Earlier = &nodev1.Tenure{Index: r.Tenure, Broker: r.Broker}
		}
		r.Tenure = l.index
		r.Broker = b
		r.Applied = 0
		r.EarlierHorizon = r.Horizon
		r.EarlierSpender = r.LastSpender
		for _, s := range r.Spenders {
			s.Voted = 0
		}
		l.extendHorizon(r)
	})
}

// ApplyBroker applies a command of a region's present broker, unless a later one has overtaken it.
func (l *Writer) ApplyBroker(e Entry, c *nodev1.BrokerCommand) {
	if c.Unlisted.GetAbsentee() != 0 {
		l.takeBack(c.Unlisted)
		return
	}
	if c.Unlisted != nil {
		l.countUnlisted(c.Unlisted)
		return
	}
	if c.Testimony {
		l.applyTestimony(c)
		return
	}
	region := slices.IndexFunc(l.regions[:], func(r *nodev1.RegionRow) bool {
		return r.GetBroker() != nil && r.Tenure == c.Tenure && r.Broker.Incarnation == c.Sender && r.Applied < c.Sequence
	})
	if region < 0 {
		return
	}
	l.editRegion(region, func(r *nodev1.RegionRow) {
		r.Applied = c.Sequence
		if !l.Deal.InFormat8() && c.Settled < l.index {
			r.Settled = max(r.Settled, c.Settled)
		}
		l.setDoubted(r, c)
		l.extendHorizon(r)
	})
	for _, change := range c.Changes {
		if a := l.Account(change.Account); a != nil && !a.RestartedSince(account.Time(c.Time)) {
			l.changeShare(region, change)
		}
	}
	if c.Closing != nil {
		l.recordClosing(region, c)
	}
	if next := c.Successor; next.GetKeeper() && next.Name == e.Keeper {
		l.appoint(e, region, next)
	} else if g, up := l.Deal.Find(next.GetIncarnation()); up && g.Region == region {
		l.appoint(e, region, &nodev1.Broker{Incarnation: g.Incarnation, Name: g.Name, Address: g.Address})
	}
}

// recordClosing records spenders' final use of a range of accounts, unless any of that has been recorded since the broker counted it.
func (l *Writer) recordClosing(region int, command *nodev1.BrokerCommand) {
	c := command.Closing
	if len(c.Spenders) == 0 || len(c.Spenders) != len(c.Recorded) {
		return
	}
	for i, number := range c.Spenders {
		if s := Spender(l.regions[region], number); s == nil || s.Recorded != c.Recorded[i] {
			return
		}
	}
	l.listAbsentees(region, c)
	spread, heldUntil := 0, map[uint32]account.Time{}
	for _, use := range c.Uses {
		a := l.Account(use.Account)
		if a == nil || a.RestartedSince(account.Time(command.Time)) {
			continue
		}
		if w, ok := l.Window(a, account.Time(use.End)); ok {
			l.recordUse(a, w, region, use, command.Testimony)
			for _, h := range use.Holdings {
				heldUntil[h.GetSpender()] = max(heldUntil[h.GetSpender()], w.End)
			}
			if spread < MostSpread && l.MaySpread(a, w, region, use) {
				spread++
				l.spreadLoss(a, w, region, use)
			}
		}
	}
	l.awaitUntil(region, heldUntil)
	l.editRegion(region, func(r *nodev1.RegionRow) {
		for _, number := range c.Spenders {
			s := Spender(r, number)
			s.Recorded = max(s.Recorded, c.Next)
		}
		if c.Next == 0 {
			r.Spenders = slices.DeleteFunc(r.Spenders, func(s *nodev1.SpenderRow) bool { return slices.Contains(c.Spenders, s.Number) })
		}
		l.matchSpenders(r) // a gate that was taken for dead needs a new spender
	})
}

// recordUse adds what some closing spenders have spent of a window, and may have spent, to their region's record.
func (l *Writer) recordUse(a *Account, w account.Window, region int, use *nodev1.FinalUse, testimony bool) {
	s := a.Share(w, region)
	if testimony {
		s.Testified = account.Bounded(s.Testified + account.Bounded(use.Spent))
	}
	s.Used = account.Bounded(s.Used + account.Bounded(use.Spent))
	s.Spent = max(s.Spent, s.Used)
	inHand := account.Bounded(use.InHand)
	// Units that a gate held before a lowering count as they would, had it been closed then. It dropped them if it heard of that.
	if under := min(use.HeldUnder, l.ceiling(a, w)); under > a.Limit && use.Held > 0 {
		if under > s.LostUnder {
			s.LostLately = l.costOfLoss(a, w, region, s) // which excuses no earlier loss
			s.LostUnder = under
		}
		inHand -= min(use.Held, inHand)
	}
	if use.Lost > 0 {
		s.Lost = account.Bounded(s.Lost + account.Bounded(use.Lost))
		// The broker says which ceiling it went by, since the ceiling may have risen while it waited for the spenders.
		s.LostUnder = max(s.LostUnder, a.Limit, min(use.Ceiling, l.ceiling(a, w)))
	}
	uncounted := use.Uncounted
	if w.Start > l.Time.Add(BrokerLead) && !l.Deal.BeforeFormat10() {
		uncounted = 0 // before it begins, their gates will have heard of this closing or lost their leases
	}
	s.Uncounted = min(s.Uncounted, math.MaxInt32) + min(uncounted, MaxSpenders)
	s.Holdings = l.withHoldings(region, s, holdingsOf(use, uncounted))
	if s.LostUnder > a.Limit {
		s.LostLately = min(s.LostLately+inHand, s.Lost)
	}
	l.putShare(a, region, s)
}
