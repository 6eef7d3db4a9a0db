package subject

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// apprenticeship is how long a gate is listed before it takes shards from one that stays. A gate asks to be listed
// while it still loads its policy, and no other could count for it if that took longer than it thought.
const apprenticeship account.Time = 5000

// A rota says which gate of one region counts each shard's subjects, at any time. It is worked out from a deal, and never changes.
// Within their horizons, any two gates that can name the gate for some moment name the same one (see ledger.Deal).
type rota struct {
	deal      *ledger.Deal
	latest    crew
	stretches []stretch // in order; the first is from the beginning of time
	// firstWordDue is until when to wait for a word of an ended epoch's counts (neighbours.go). It is zero if no epoch has ended.
	firstWordDue moment
}

// A stretch lasts until the next one. It lists the rosters that may be in force during it, and that may have been an apprenticeship before.
type stretch struct {
	from         moment
	now, earlier []crew
	open         bool // the cluster has no gate, so the next to start is listed at once, whatever the horizons
	deserted     bool // the region had no gate, though the rosters of that time may have been dropped
}

// A crew is the gates of one region in one roster.
type crew struct {
	*ledger.Roster
	region int // -1 if it has none
}

func (c crew) holder(shard uint16) *ledger.Gate {
	if c.region < 0 {
		return nil
	}
	return c.Holder(c.region, shard)
}

func newRota(deal *ledger.Deal, region string) *rota {
	crews, changes := map[*ledger.Roster]crew{}, []account.Time{0}
	for _, r := range deal.Rosters() {
		crews[r] = crew{r, -1}
		if i := slices.IndexFunc(r.Gates, func(g *ledger.Gate) bool { return strings.HasPrefix(g.Name, region+"/") }); i >= 0 {
			crews[r] = crew{r, r.Gates[i].Region}
		}
		changes = append(changes, r.From, r.From+apprenticeship, r.Until, r.Until+apprenticeship)
	}
	crewsAt := func(t account.Time) (all []crew) {
		for _, r := range deal.RostersAt(t) {
			all = append(all, crews[r])
		}
		return all
	}
	forgottenUntil := deal.ForgottenUntil(region)
	if forgottenUntil < deal.Latest().From {
		changes = append(changes, forgottenUntil)
	}
	slices.Sort(changes)
	latest := deal.Latest()
	r := &rota{deal: deal, latest: cmp.Or(crews[latest], crew{latest, -1})}
	if i := slices.IndexFunc(deal.Rosters(), func(r *ledger.Roster) bool { return crews[r].region >= 0 }); i >= 0 && deal.FollowsAnEpoch() {
		r.firstWordDue = startOf(deal.Rosters()[i].From) + neighboursWithin
	}
	for _, t := range slices.Compact(changes) {
		s := stretch{from: startOf(t), now: crewsAt(t), earlier: crewsAt(max(t-apprenticeship, 0)), open: len(latest.Gates) == 0 && t >= latest.From}
		isRemembered := len(s.now) > 0 || t >= forgottenUntil
		s.deserted = isRemembered && !slices.ContainsFunc(s.now, func(c crew) bool { return c.region >= 0 })
		r.stretches = append(r.stretches, s)
	}
	return r
}

// A certainty is how much is known of whose turn it is.
type certainty uint8

const (
	certain   certainty = iota
	undecided           // a later entry of the log will say
	forgotten           // the log has dropped the rosters of that time
)

// A turn is some time for which one gate counts a shard.
type turn struct {
	gate      *ledger.Gate // nil if the region has none, or if that is not certain
	certainty certainty
	until     moment // the next turn may be the same gate's
}

// of reports whether the turn is certain to be a gate's.
func (t turn) of(incarnation uint64) bool { return t.gate != nil && t.gate.Incarnation == incarnation }

// vacant reports whether the turn is certain to be nobody's.
func (t turn) vacant() bool { return t.certainty == certain && t.gate == nil }

const never moment = math.MaxInt64

// at returns the turn that includes a moment.
func (r *rota) at(shard uint16, m moment) turn {
	i, until := len(r.stretches)-1, never
	if i > 0 && r.stretches[i].from > m {
		i = sort.Search(i, func(i int) bool { return r.stretches[i+1].from > m })
		until = r.stretches[i+1].from
	}
	s := &r.stretches[i]
	switch {
	case s.open:
		return turn{nil, undecided, until}
	case s.deserted:
		return turn{nil, certain, until}
	case len(s.now) == 0 || len(s.earlier) == 0:
		return turn{nil, forgotten, until}
	}
	first := choose(s.now[0], s.earlier[0], shard)
	for _, now := range s.now {
		for _, earlier := range s.earlier {
			if incarnationOf(choose(now, earlier, shard)) != incarnationOf(first) {
				return turn{nil, undecided, until}
			}
		}
	}
	return turn{first, certain, until}
}

// choose returns a shard's holder or, if that is new and the earlier one has stayed, the earlier one.
func choose(now, earlier crew, shard uint16) *ledger.Gate {
	holder := now.holder(shard)
	if now.Roster == earlier.Roster || holder == nil || earlier.Find(holder.Incarnation) != nil {
		return holder
	}
	if old := earlier.holder(shard); old != nil && now.Find(old.Incarnation) != nil {
		return old
	}
	return holder
}

// likelyHeir returns the gate that should come to hold a shard if one leaves, or nil.
func (r *rota) likelyHeir(shard uint16, leaver uint64) (heir *ledger.Gate) {
	if r.latest.region < 0 {
		return nil
	}
	for _, g := range r.latest.Regions[r.latest.region] {
		if g.Incarnation != leaver && (heir == nil || g.Rank(shard) > heir.Rank(shard)) {
			heir = g
		}
	}
	return heir
}

func incarnationOf(g *ledger.Gate) uint64 {
	if g == nil {
		return 0
	}
	return g.Incarnation
}

// lastChange returns the moment from which every shard stays with one gate.
func (r *rota) lastChange() moment { return r.stretches[len(r.stretches)-1].from }
