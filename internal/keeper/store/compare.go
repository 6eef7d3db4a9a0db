package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A Comparison says what a batch of an import would do to keys that are saved already. Positions are in the batch.
type Comparison struct {
	Version uint64 // of the keys that it was compared with
	// Moved is the first key that belongs to another tenant, which is Owner. It is -1 if there is none.
	Moved int
	Owner string
	// Changed counts those that have other scopes or another expiry.
	Changed, FirstChanged int
}

// CompareImport compares a batch with the keys that are saved.
func (v *View) CompareImport(batch *nodev1.Import) Comparison {
	// Most keys of an import are new, and the Bloom filters say so without a block being read.
	it, err := v.root.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{UseL6Filters: true}})
	k, c := batch.Keys, Comparison{Version: v.Head.Version, Moved: -1}
	if err != nil {
		v.check(err)
		return c
	}
	defer func() { v.check(it.Close()) }()
	row := keys.row()
	for _, o := range orderByID(k) { // in which neighbours share a block
		i := int(uint32(o))
		if row = append(row[:1], idAt(k.Ids, i)...); !it.SeekPrefixGE(row) {
			v.check(it.Error())
			continue
		}
		number, expiry := keyValueIn(it.Value())
		same := expiry == k.Expiries[i]
		// A key that has only gained former ids has another number too. Above Known, the batch's numbers are its own.
		if number != k.Profiles[i] || number > batch.Known {
			saved, given := v.Profile(number), v.givenProfile(batch, i)
			if saved.Tenant != given.Tenant && (c.Moved < 0 || i < c.Moved) {
				c.Moved, c.Owner = i, saved.Tenant
			}
			same = same && slices.Equal(saved.Scopes, given.Scopes)
		}
		if !same {
			if c.Changed++; c.Changed == 1 || i < c.FirstChanged {
				c.FirstChanged = i
			}
		}
	}
	return c
}

// vetOwners refuses a batch if, since it was compared, another tenant has got one of its keys from some position on.
func (t *txn) vetOwners(batch *nodev1.Import, from int) Result {
	if batch.ComparedAt == nil {
		return Result{}
	}
	for i := range t.recent.mayHavePut(batch.Keys.Ids, batch.GetComparedAt()) {
		if i < from {
			continue
		}
		id := idAt(batch.Keys.Ids, i)
		if saved, _ := t.profileOf(id); saved != nil && saved.Tenant != t.givenProfile(batch, i).Tenant {
			return Result{Refusal: BelongsTo(id, saved.Tenant)}
		}
	}
	return Result{}
}

// BelongsTo is the refusal of a batch that would move a key.
func BelongsTo(id []byte, owner string) *Refusal {
	return refuse(Precondition, "the key with the id %x belongs to tenant %q", id, owner).Refusal
}

func (r *reader) givenProfile(batch *nodev1.Import, i int) *nodev1.Profile {
	number := batch.Keys.Profiles[i]
	if number <= batch.Known {
		return r.Profile(number)
	}
	fresh := batch.Fresh[number-batch.Known-1]
	return &nodev1.Profile{Tenant: fresh.Tenant, Scopes: scopeSet(fresh.Scopes)}
}
