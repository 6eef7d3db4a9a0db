package ledger

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A fleet is a ledger with one region, whose gates are named by their incarnations.
type fleet struct {
	*Ledger
	inFormat8 bool
}

func (f fleet) step(c *nodev1.QuotaCommand) *Roster {
	e := Entry{Index: f.index + 1, Time: noon, Keeper: "a/keeper", Incarnation: 1, Epoch: 1, InFormat8: f.inFormat8}
	f.Begin(e)
	f.Apply(e, c)
	f.End()
	return f.Deal().Latest()
}

// list has the gates from first to last be up.
func (f fleet) list(first, last uint64) *Roster {
	p := new(nodev1.Presence)
	for i := first; i <= last; i++ {
		p.Gates = append(p.Gates, &nodev1.GateRow{Incarnation: i, Name: fmt.Sprint("a/gate-", i)})
	}
	return f.step(&nodev1.QuotaCommand{Presence: p})
}

func TestADeployDoesNotSwitchOwnersOnAndOff(t *testing.T) {
	for size := uint64(2); size < 2*ownedFrom; size++ {
		f, switches, quarter := fleet{Ledger: New()}, 0, (size+3)/4
		owned := f.list(1, size).Owned(0)
		if owned != (size >= ownedFrom) {
			t.Errorf("a region of %d gates is owned: %v", size, owned)
		}
		for first := uint64(1); first <= size; first += quarter {
			for _, r := range []*Roster{f.list(first, first+size+quarter-1), f.list(first+quarter, first+size+quarter-1)} {
				if r.Owned(0) != owned {
					owned, switches = !owned, switches+1
				}
			}
		}
		if switches > 1 || f.list(100, 101).Owned(0) {
			t.Errorf("a deploy of %d gates switched %d times, or two gates are owned", size, switches)
		}
	}
}

func TestOwnersWaitForFormat9(t *testing.T) {
	f := fleet{New(), true}
	if f.list(1, 20).Owned(0) {
		t.Error("a region is owned in format 8")
	}
	if f.inFormat8 = false; !f.step(new(nodev1.QuotaCommand)).Owned(0) {
		t.Error("the upgrade has finished, and the region is not owned")
	}
}

func TestOnlyTheShardsOfAGateThatComesOrGoesMove(t *testing.T) {
	for _, size := range []uint64{ownedFrom, 20, mostOwners + 3} {
		f := fleet{Ledger: New()}
		before, joined, left := f.list(1, size), f.list(1, size+1), f.list(2, size+1)
		for shard := range uint16(account.Shards) {
			a, b, c := before.Holder(0, shard), joined.Holder(0, shard), left.Holder(0, shard)
			if a.Incarnation != b.Incarnation && b.Incarnation != size+1 || b.Incarnation != c.Incarnation && b.Incarnation != 1 || c.Owner == 0 {
				t.Fatalf("among %d gates, shard %d went from %s to %s to %s", size, shard, a.Name, b.Name, c.Name)
			}
			if order := slices.Collect(f.Deal().Owners(0, shard, noon)); order[0].Name != a.Name || a.Name != c.Name && order[1] != c {
				t.Fatalf("shard %d is dealt to %s and then %s, and is sent to %s and then %s", shard, a.Name, c.Name, order[0].Name, order[1].Name)
			}
		}
	}
}

func TestOwnersHaveAboutEqualShards(t *testing.T) {
	for size := ownedFrom; size <= 20; size++ {
		r := fleet{Ledger: New()}.list(1, uint64(size))
		for _, g := range r.Gates {
			if n := r.OwnedBy(g.Incarnation); n*min(size, mostOwners) > account.Shards*3/2 {
				t.Errorf("one of %d gates has %d shards", size, n)
			}
		}
	}
}

func TestPartsInAnOwnedRegionAddUpToTheShareAndNeverFall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := &account.Account{
			Period: rapid.SampledFrom([]account.Period{1, account.ShortPeriod, 60}).Draw(t, "period"),
			Grain:  rapid.Int64Range(1, 5).Draw(t, "grain"), Shard: rapid.Uint16Range(0, account.Shards-1).Draw(t, "shard"),
		}
		if rapid.Bool().Draw(t, "bucket") {
			a.Period, a.Bucket, a.Grain = 1, account.Bucket{Burst: 1e9, Seconds: 1}, rapid.Int64Range(1, 1e5).Draw(t, "fine grain")
		}
		r := fleet{Ledger: New()}.list(1, rapid.Uint64Range(ownedFrom, mostOwners+9).Draw(t, "gates"))
		share, sum, s := rapid.Int64Range(0, 1e6).Draw(t, "share"), int64(0), account.Standing{}
		for _, g := range r.Gates {
			part := r.Part(a, s, g, share)
			if sum += part; part < 0 || r.Part(a, s, g, share+1) < part || r.Part(a, s, g, share+a.Grain) < part {
				t.Fatalf("%s has %d, and less of a larger share", g.Name, part)
			}
		}
		whole := a.Bucket.Burst == 0 && a.Period <= account.ShortPeriod && share <= a.Grain*r.keptCalls(0, a.Period)
		if kept := r.Part(a, s, r.Holder(0, a.Shard), share); sum != share || whole && kept != share {
			t.Fatalf("the parts add up to %d, and the owner has %d", sum, kept)
		}
	})
}
