package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A Comparison says what a batch of an import would do to keys that are saved already. Positions are in the batch.
type Comparison struct {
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
	k, c := batch.Keys, Comparison{Moved: -1}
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
		if number != k.Profiles[i] { // which it also is for a key that has only gained former ids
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

func (v *View) givenProfile(batch *nodev1.Import, i int) *nodev1.Profile {
	number := batch.Keys.Profiles[i]
	if number <= batch.Known {
		return v.Profile(number)
	}
	fresh := batch.Fresh[number-batch.Known-1]
	return &nodev1.Profile{Tenant: fresh.Tenant, Scopes: scopeSet(fresh.Scopes)}
}
