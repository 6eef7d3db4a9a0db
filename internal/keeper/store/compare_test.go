package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Batches are compared, wait while others put their keys, and are applied. One keeper runs throughout, and the other restarts and so forgets.
func TestABatchThatWasComparedMovesNoKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steady, restarting := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		do := func(c *nodev1.Command) *Refusal {
			a, b := steady.do(c), restarting.do(c)
			if fmt.Sprint(a.Refusal) != fmt.Sprint(b.Refusal) || steady.rows() != restarting.rows() {
				t.Fatalf("the keepers disagree: %v and %v", a.Refusal, b.Refusal)
			}
			return a.Refusal
		}
		do(putTenant("a"))
		do(putTenant("b"))
		tenant, key := rapid.SampledFrom([]string{"a", "b"}), rapid.IntRange(0, 8)
		moves := func(c *nodev1.Command) (compared Comparison) {
			steady.view(func(v *View) { compared = v.CompareImport(c.GetImport()) })
			return compared
		}
		var waiting []*nodev1.Command
		batches := 0
		t.Repeat(map[string]func(*rapid.T){
			"compare": func(t *rapid.T) {
				batches++
				first := key.Draw(t, "first")
				c := importing(fmt.Sprint(batches), tenant.Draw(t, "tenant"), first, first+2)
				c.GetImport().Offset = 0
				if compared := moves(c); compared.Moved < 0 {
					c.GetImport().ComparedAt = &compared.Version
					waiting = append(waiting, c)
				}
			},
			"apply": func(t *rapid.T) {
				if len(waiting) == 0 {
					return
				}
				i := rapid.IntRange(0, len(waiting)-1).Draw(t, "batch")
				wouldMove := moves(waiting[i]).Moved >= 0
				if refusal := do(waiting[i]); (refusal != nil) != wouldMove {
					t.Fatalf("the batch would move a key: %t; its refusal: %v", wouldMove, refusal)
				}
				waiting = slices.Delete(waiting, i, i+1)
			},
			"put": func(t *rapid.T) {
				do(edit("", `{"putKey":{"id":%q,"tenant":%q}}`, hexID(key.Draw(t, "key")), tenant.Draw(t, "tenant")))
			},
			"forget": func(t *rapid.T) { must(t, restarting.load()) },
		})
	})
}

func TestOnlyKeysThatWerePutSinceAreReadAgainUnlessTheyAreForgotten(t *testing.T) {
	var r recentKeys
	batch := slices.Concat(id(0), id(1), id(2))
	read := func(since uint64) []int { return slices.Collect(r.mayHavePut(batch, since)) }
	r.add(1, id(0))
	r.add(2, id(2))
	if got := read(1); !slices.Equal(got, []int{2}) {
		t.Errorf("the keys at %v are read", got)
	}
	others := slices.Repeat(id(3), maxRecentKeys/64)
	for i := range uint64(64) {
		r.add(3+i, others)
	}
	if forgotten, kept := read(1), read(2); len(forgotten) != 3 || len(kept) != 0 || r.size > maxRecentKeys {
		t.Errorf("the keys at %v and at %v are read, and %d are remembered", forgotten, kept, r.size)
	}
}
