package ledger

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// highestLimit is policy.MaxUnits.
const highestLimit = 999_999_999_999_999

func anyRoster(t *rapid.T) *Roster {
	row := new(nodev1.RosterRow)
	for i, region := range rapid.SliceOfN(rapid.Uint32Range(0, account.MaxRegions-1), 1, 60).Draw(t, "regions") {
		row.Gates = append(row.Gates, &nodev1.GateRow{Incarnation: uint64(i + 1), Number: uint32(i + 1), Region: region, Name: fmt.Sprint(i % 50)})
	}
	row.LastGate = uint32(len(row.Gates))
	for range rapid.IntRange(0, 4).Draw(t, "absent") {
		row.Absences = append(row.Absences, new(nodev1.AbsenceRow))
	}
	return rosterOf(row)
}

func anyAccount(t *rapid.T) *account.Account {
	return &account.Account{
		ID: rapid.Uint32().Draw(t, "id"), Shard: rapid.Uint16Max(account.Shards-1).Draw(t, "shard"),
		Period: rapid.SampledFrom([]account.Period{1, account.ShortPeriod, 60, account.MediumPeriod, 86400}).Draw(t, "period"),
		Grain:  rapid.OneOf(rapid.Int64Range(1, 5), rapid.Int64Range(1, 1<<32-1)).Draw(t, "grain"),
		Limit:  rapid.OneOf(rapid.Int64Range(0, 50), rapid.Int64Range(0, 30000), rapid.Int64Range(0, highestLimit)).Draw(t, "limit"),
	}
}

// pieces returns every piece into which a window is cut: each gate's opening, some newcomers' seats, the absent regions' parts, and what can be drawn.
func pieces(r *Roster, a *account.Account, s account.Standing, newcomers uint32) (all []int64) {
	shares, last := r.Shares(a, s), r.LastGate+newcomers
	for _, g := range r.Gates {
		all = append(all, r.Part(a, s, g, shares[g.Region]))
	}
	for seat := range newcomers {
		all = append(all, r.beyond(a, r.LastGate+seat, 0)-r.beyond(a, r.LastGate+seat+1, 0))
	}
	for i := range r.absences {
		all = append(all, r.beyond(a, last, i)-r.beyond(a, last, i+1))
	}
	return append(all, r.beyond(a, last, len(r.absences)))
}

func anyDivision(t *rapid.T) (*Roster, *account.Account, account.Standing, uint32) {
	s := account.Standing{Grain: rapid.Int64Range(0, 50).Draw(t, "grain of the standing")}
	copy(s.Weights[:], rapid.SliceOfN(rapid.Byte(), 0, account.MaxRegions).Draw(t, "weights"))
	return anyRoster(t), anyAccount(t), s, rapid.Uint32Max(maxNewcomers).Draw(t, "newcomers")
}

func TestThePiecesOfAWindowAddUpToItsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, a, standing, newcomers := anyDivision(t)
		sum := int64(0)
		for i, units := range pieces(r, a, standing, newcomers) {
			if sum += units; units < 0 {
				t.Fatalf("piece %d is %d", i, units)
			}
		}
		if sum != a.Limit {
			t.Fatalf("they add up to %d, of %d", sum, a.Limit)
		}
	})
}

// Gates that know different limits rely on this, to stay within the highest.
func TestAHigherLimitGivesNobodyLess(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, a, standing, newcomers := anyDivision(t)
		step := rapid.SampledFrom([]int64{1, 1, a.Grain, 1000}).Draw(t, "step")
		before := pieces(r, a, standing, newcomers)
		for range 100 {
			a.Limit += step
			after := pieces(r, a, standing, newcomers)
			for i := range after {
				if after[i] < before[i] {
					t.Fatalf("piece %d falls from %d to %d when the limit rises to %d", i, before[i], after[i], a.Limit)
				}
			}
			before = after
		}
	})
}
