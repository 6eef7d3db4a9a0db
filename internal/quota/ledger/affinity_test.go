package ledger

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Whoever owns the shard, and even if several gates do, the parts must keep rule 3 of Deal.
func TestOwnersPartsAddUpToTheShareAndNeverFall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := &account.Account{
			Period: rapid.SampledFrom([]account.Period{1, account.ShortPeriod, 60}).Draw(t, "period"),
			Grain:  rapid.Int64Range(1, 5).Draw(t, "grain"), Shard: rapid.Uint16Range(0, account.Shards-1).Draw(t, "shard"),
		}
		var owns ShardSet
		owns.Add(a.Shard)
		row := new(nodev1.RosterRow)
		for i := range rapid.IntRange(1, 24).Draw(t, "gates") {
			g := &nodev1.GateRow{Incarnation: uint64(i + 1), Name: fmt.Sprint("east/gate-", i)}
			if rapid.IntRange(0, 7).Draw(t, "owner") == 0 {
				g.Shards = owns.Bytes()
			}
			row.Gates = append(row.Gates, g)
		}
		r, s := rosterOf(row), account.Standing{Scattered: rapid.Uint16Range(0, 1).Draw(t, "scattered")}
		share, sum := rapid.Int64Range(0, 500).Draw(t, "share"), int64(0)
		for _, g := range r.Gates {
			part := r.Part(a, s, g, share)
			if sum += part; part < 0 || r.Part(a, s, g, share+1) < part {
				t.Fatalf("%s has %d, and %d of one unit more", g.Name, part, r.Part(a, s, g, share+1))
			}
		}
		if sum != share {
			t.Fatalf("the parts add up to %d", sum)
		}
		holder := r.Holder(0, a.Shard)
		if part := r.Part(a, s, holder, share); holder.Owns.Has(a.Shard) && s.Scattered == 0 && a.Period <= account.ShortPeriod && part != share {
			t.Fatalf("the owner has only %d", part)
		}
	})
}
