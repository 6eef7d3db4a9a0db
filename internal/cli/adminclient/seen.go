package adminclient

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/tollgate/tollgate/internal/policy"
)

// seenKeys remembers every key of an import, to find one that comes twice. The keeper cannot, since
// it does not know whether a saved key is from this input.
type seenKeys struct {
	byID map[policy.KeyID]seenKey
	seed maphash.Seed
}

// A seenKey is small, since there may be tens of millions.
type seenKey struct {
	line  uint32
	terms uint32 // a hash of its tenant, scopes and expiry
}

func newSeenKeys() *seenKeys {
	return &seenKeys{byID: map[policy.KeyID]seenKey{}, seed: maphash.MakeSeed()}
}

// add fails if an earlier line gave the same key on other terms.
func (r *seenKeys) add(key Key) error {
	terms := uint32(r.termsOf(key))
	if earlier, found := r.byID[key.ID]; !found {
		r.byID[key.ID] = seenKey{uint32(key.Line), terms}
	} else if earlier.terms != terms {
		return fmt.Errorf("line %d: line %d has the same key, with another tenant, other scopes or another expiry: delete one of them", key.Line, earlier.line)
	}
	return nil
}

func (r *seenKeys) termsOf(key Key) uint64 {
	var scopes uint64 // a sum, since their order means nothing
	for i, scope := range key.Scopes {
		if !slices.Contains(key.Scopes[:i], scope) {
			scopes += maphash.String(r.seed, scope)
		}
	}
	if key.Relative != "" {
		key.Expires = 0
	}
	return maphash.Comparable(r.seed, struct {
		tenant, relative string
		scopes           uint64
		expires          uint32
	}{key.Tenant, key.Relative, scopes, key.Expires})
}
