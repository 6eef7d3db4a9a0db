// Package account describes one limit: its terms, its windows, its weights, and what is remembered of its edits.
// It knows nothing of gates or of the log. Package ledger keeps the accounts, and every gate has a copy of each.
package account

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tollgate/tollgate/api/route"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// An Account is where the units of one limit are counted. It stands for a tenant, a name and a length
// of window, so what a window has spent outlives an edit or a deletion of the limit.
//
// An Account holds no pointers, because a gate keeps one for every limit. The fields that a gate reads most come first.
type Account struct {
	// ID is small and dense. It is used again once a deleted limit's last window is long over.
	ID     uint32
	Period Period // zero if the account does not exist
	Limit  int64
	Cost   int64 // of one call
	Bucket Bucket
	// Born is about when the account was made. A window that was already open then is dealt by the roster of this time.
	Born Time
	// Closes is zero unless the limit has been deleted, or is being staged. Then the windows that start at this time or later are closed (ledger/closed.go).
	Closes Time
	Shard  uint16
	Shadow bool
	// Pooled is set if each region's whole share is dealt to its holder. It is for a bucket that was slow when
	// it was made, since parts of so few calls would be of no use to anybody. Like Grain, it never changes.
	Pooled bool
	// PerSubject is set if each subject has the limit for itself. The account then only holds its terms. It never changes.
	PerSubject bool

	declared  uint8       // one more than the index of the declared home; zero if there is none
	count     int8        // how many of standings are in use; at least 1 if the account exists
	standings [3]Standing // in order of time; only the last can be unsealed, and the first never is
	// Grain is the cost of a call when the account was made. It never changes, since gates that disagreed
	// about it could deal more than the limit. A later cost takes its place only by way of a standing.
	Grain int64

	edits, slotEdits Edits

	// Created is the index of the entry that made the account. It tells apart the uses of an ID.
	Created uint64
	// Lapses is zero unless the limit has been deleted. From this time on, the account does not come back.
	Lapses Time
	Slot   uint32 // of a plan, whose terms it follows; zero if the limit is the tenant's own

	whole        bool     // only in the copy that Dealing makes: some standing that may deal the window deals it whole
	raised       int64    // likewise: what the limit has beyond the pin
	firstEdition int64    // of a bucket that was made in this epoch, and in format 9; otherwise zero
	tightenedIn  uint64   // see TightenedIn
	drawn        [2]drawn // what has been drawn from the latest two windows' reserves, at the window's number modulo 2

	past, slotPast Past // of a bucket that each subject has, until the last of edits and of slotEdits
}

const (
	// MaxRegions is how many regions can have gates that are dealt units.
	MaxRegions = 12
	// Shards is how many groups tenants are hashed into. Each has one holder in each region.
	Shards = route.Shards
)

// New returns an account that has yet to Take its terms.
func New(id uint32, created uint64, born Time, t Terms, inFormat8 bool) Account {
	a := Account{ID: id, Created: created, Born: born, Period: t.Period, Grain: t.grain(), Shard: ShardOf(t.Tenant), count: 1}
	a.Pooled, a.PerSubject = isSlow(t.Bucket, t.Limit, t.Cost), t.PerSubject
	if t.Bucket.Burst != 0 && !inFormat8 {
		a.firstEdition = (&Account{slotEdits: t.edits}).Edition()
	}
	return a
}

// DeclaredHome returns the region in which an operator expects the tenant's calls. If there is none, region is -1.
func (a *Account) DeclaredHome() (region int, ok bool) { return int(a.declared) - 1, a.declared != 0 }

// Declare sets what DeclaredHome returns. By itself that changes no deal.
func (a *Account) Declare(region int) { a.declared = uint8(region + 1) }

// ShardOf returns a tenant's shard.
func ShardOf(tenant string) uint16 { return route.TagOf(tenant).Shard() }

// Weights say how a window is divided among regions. If a standing's are all zero, it goes by the regions' own.
type Weights [MaxRegions]uint8

// EvenWeights returns the regions' own weights, as they are until an operator sets one.
func EvenWeights() Weights { return Weights{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1} }

// A Standing is the weights by which an account's windows are dealt, from some time on.
type Standing struct {
	Change
	Weights Weights
	// Scattered has a bit for each region whose share is dealt round even if the shard has an owner (ledger/affinity.go).
	Scattered uint16
	// Bursts has a bit for each region in which the tenant bursts (home.go). If any is set, windows are dealt whole, with no reserve.
	Bursts uint16
	Grain  int64 // zero stands for the account's
}

// ScatteredIn reports whether a region's share is dealt round its gates even if the shard has an owner.
func (s Standing) ScatteredIn(region int) bool { return s.Scattered>>region&1 != 0 }

// GrainBy returns the size of the pieces in which a standing deals windows.
func (a *Account) GrainBy(s Standing) int64 { return cmp.Or(s.Grain, a.Grain) }

type drawn struct {
	end   Time
	units int64
}

// EarliestUse is how long before an account's birth a window may end, and still be dealt.
const EarliestUse = 2 * time.Minute

// DealtAt returns the time whose roster and weights deal a window.
func (a *Account) DealtAt(w Window) Time { return max(w.Start, a.Born) }

// Predates reports whether a window ended so long before the account was born that it may belong to an earlier one.
func (a *Account) Predates(w Window) bool { return w.End <= a.Born.Add(-EarliestUse) }

// ClosedFor reports whether a window is closed.
func (a *Account) ClosedFor(w Window) bool { return a.Closes != 0 && w.Start >= a.Closes }

// HasLapsed reports whether a deleted account can no longer come back. now is as Ledger.Trusted returns it.
func (a *Account) HasLapsed(now Time) bool { return a.Lapses != 0 && a.Lapses < now }

// Latest returns the newest standing, which may not be in force yet.
func (a *Account) Latest() Standing { return a.standings[a.count-1] }

// Standings returns the standings that the account remembers, in order of time.
func (a *Account) Standings() []Standing { return a.standings[:a.count] }

// AddStanding appends a standing, and drops those that are of no use from the given time on. It fails if there is no room.
func (a *Account) AddStanding(s Standing, from Time) bool {
	next := *a
	next.forgetStandings(from)
	if int(next.count) == len(next.standings) {
		return false
	}
	next.standings[next.count] = s
	next.count++
	*a = next
	return true
}

// Seal is Change.Seal for the newest standing.
func (a *Account) Seal(through uint64, horizon Time) bool {
	return a.standings[a.count-1].Seal(through, horizon)
}

// Expected returns the standing by which a window will most likely be dealt.
func (a *Account) Expected(w Window) Standing {
	if standings := a.StandingsAt(a.DealtAt(w)); len(standings) > 0 {
		return standings[len(standings)-1]
	}
	return a.Latest()
}

// StandingsAt is like Deal.RostersAt.
func (a *Account) StandingsAt(t Time) []Standing {
	end := a.count
	for end > 0 && a.standings[end-1].From > t {
		end--
	}
	for first := end - 1; first >= 0; first-- {
		if a.standings[first].Sealed() {
			return a.standings[first:end]
		}
	}
	return nil
}

// What a region can allow in a burst is also what its death can strand. So a large limit with a long
// window deals only a part, and the rest waits in the log as a reserve.
const (
	// ShortPeriod is the longest window that is dealt whole. A crash costs no more than such a window.
	ShortPeriod Period = 10
	// MediumPeriod is the longest window that deals mediumPercent of its limit. Longer ones deal longPercent.
	MediumPeriod Period = 120
)

const (
	mediumPercent = 40
	longPercent   = 5
	// leastDealt gives each of five regions a burst of 200 calls, with some to spare.
	leastDealt = 1050
)

// Dealt returns how many units of a window are dealt to gates.
func (a *Account) Dealt() int64 { return a.Period.DealtOf(a.Limit, a.Grain) }

// DealtOf returns how much of a limit is dealt when a window opens. Neither that nor the reserve
// that it leaves falls when the limit rises.
func (p Period) DealtOf(limit, grain int64) int64 {
	switch {
	case p <= ShortPeriod:
		return limit
	case p <= MediumPeriod:
		return min(limit, max(leastDealt*grain, limit*mediumPercent/100))
	default:
		return min(limit, max(leastDealt*grain, limit*longPercent/100))
	}
}

// Drawn returns what has been drawn from a window's reserve, and whether the account still remembers that window.
func (a *Account) Drawn(w Window) (units int64, remembered bool) {
	d := a.drawn[a.Period.Number(w.Start)%2]
	if d.end == w.End {
		return d.units, true
	}
	return 0, d.end < w.End
}

// Honours reports whether an award in a record is still of use. The account's ID may since have gone to another limit. a may be nil.
func (a *Account) Honours(award *nodev1.Draw, record *nodev1.Deposit, now Time) bool {
	return a != nil && a.Created <= record.Index && Time(award.End) > now
}

// SetDrawn records what has been drawn from a window's reserve in all.
func (a *Account) SetDrawn(w Window, units int64) {
	a.drawn[a.Period.Number(w.Start)%2] = drawn{w.End, units}
}

// DrawnUntil returns the end of the latest window that has been drawn from, or zero.
func (a *Account) DrawnUntil() Time { return max(a.drawn[0].end, a.drawn[1].end) }

// FromRow reads an account's row.
func FromRow(row *nodev1.AccountRow, epoch uint64) Account {
	a := Account{
		ID: row.Id, Created: row.Created, Born: Time(row.Born), Closes: Time(row.Closes), Period: Period(row.Seconds), Limit: max(row.Limit, 0),
		Cost: max(row.Cost, 1), Grain: max(row.Grain, 1), Shadow: row.Shadow, Shard: uint16(row.Shard % Shards),
		Slot: row.Slot, Bucket: Bucket{max(row.Burst, 0), row.BucketSeconds}, Pooled: row.Pooled, PerSubject: row.PerSubject,
		edits: editsOf(row.Edits, epoch), slotEdits: editsOf(row.SlotEdits, epoch), Lapses: Time(row.Lapses), firstEdition: row.FirstEdition,
		declared: uint8(row.Home % (MaxRegions + 1)), tightenedIn: tightenedIn(row.Edits, epoch),
		past: pastOf(row.Edits, epoch), slotPast: pastOf(row.SlotEdits, epoch),
	}
	for i, s := range row.Standings[:min(len(row.Standings), len(a.standings))] {
		a.standings[i].Change = Change{Time(s.From), s.Unsealed}
		a.standings[i].Scattered, a.standings[i].Grain = uint16(s.Scattered), max(s.Grain, 0)
		a.standings[i].Bursts = uint16(s.Bursts)
		copy(a.standings[i].Weights[:], s.Weights)
	}
	a.count = int8(min(max(len(row.Standings), 1), len(a.standings)))
	for i, d := range row.Drawn[:min(len(row.Drawn), len(a.drawn))] {
		a.drawn[i] = drawn{Time(d.End), d.Units}
	}
	if row.Epoch != epoch {
		a.EnterEpoch()
	}
	return a
}

// EnterEpoch forgets every time that the account holds, since a new epoch may begin earlier than the last one ended.
func (a *Account) EnterEpoch() {
	if a.Period != 0 {
		latest := a.Latest()
		latest.Change = Change{}
		a.Born, a.firstEdition = 0, 0
		a.standings = [3]Standing{latest}
		a.count = 1
		a.drawn = [2]drawn{}
		a.edits, a.slotEdits, a.tightenedIn = Edits{}, Edits{}, 0
		a.past, a.slotPast = Past{}, Past{}
		a.Closes = min(a.Closes, 1) // a deleted limit stays deleted
	}
}

func (a *Account) Row(epoch uint64) *nodev1.AccountRow {
	row := &nodev1.AccountRow{
		Id: a.ID, Epoch: epoch, Created: a.Created, Born: int64(a.Born), Closes: int64(a.Closes), Seconds: uint32(a.Period), Limit: a.Limit,
		Cost: a.Cost, Grain: a.Grain, Shadow: a.Shadow, Shard: uint32(a.Shard),
		Slot: a.Slot, Burst: a.Bucket.Burst, BucketSeconds: a.Bucket.Seconds, Pooled: a.Pooled, PerSubject: a.PerSubject,
		Edits: a.edits.row(epoch, a.tightenedIn, a.past), SlotEdits: a.slotEdits.row(epoch, 0, a.slotPast), Lapses: int64(a.Lapses), FirstEdition: a.firstEdition,
		Home: uint32(a.declared),
	}
	for _, s := range a.standings[:a.count] {
		weights := bytes.Clone(bytes.TrimRight(s.Weights[:], "\x00"))
		row.Standings = append(row.Standings, &nodev1.StandingRow{From: int64(s.From), Unsealed: s.Unsealed, Weights: weights, Scattered: uint32(s.Scattered), Bursts: uint32(s.Bursts), Grain: s.Grain})
	}
	if a.drawn != [2]drawn{} {
		for _, d := range a.drawn {
			row.Drawn = append(row.Drawn, &nodev1.Draw{End: int64(d.end), Units: d.units})
		}
	}
	return row
}

// forgetStandings drops the standings that deal no window which is still of use at the given time.
func (a *Account) forgetStandings(now Time) {
	oldest, kept := a.Period.At(now), 0
	for i, s := range a.standings[:a.count] {
		if i+1 < int(a.count) && a.standings[i+1].Sealed() {
			first := a.DealtAt(oldest) // the first time from s.From on by which a window is dealt
			if first < s.From {
				first = a.Period.At(s.From - 1).End
			}
			if first >= a.standings[i+1].From {
				continue
			}
		}
		a.standings[kept] = s
		kept++
	}
	a.count = int8(kept)
}
