package adminclient

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/tollgate/tollgate/internal/policy"
)

// recentKeys remembers the last keys of an import, to find one that comes twice. It needs only those that may
// not be saved yet, since the keeper compares each batch with what is. So its memory does not grow with the input.
type recentKeys struct {
	newer, older map[policy.KeyID]recentKey
	taken        int // since older was newer
	seed         maphash.Seed
}

type recentKey struct {
	line  int
	terms uint64 // a hash of its tenant, scopes and expiry
}

// generation is how many keys are remembered at least: those on their way, and those of the batch that was just answered.
const generation = (batchesAhead + 1) * batchKeys

func newRecentKeys() *recentKeys {
	return &recentKeys{newer: map[policy.KeyID]recentKey{}, older: map[policy.KeyID]recentKey{}, seed: maphash.MakeSeed()}
}

// add fails if an earlier line gave the same key on other terms.
func (r *recentKeys) add(key Key) error {
	terms := r.termsOf(key)
	if earlier, found := r.find(key.ID); found && earlier.terms != terms {
		return fmt.Errorf("line %d: line %d has the same key, with another tenant, other scopes or another expiry: delete one of them", key.Line, earlier.line)
	} else if found {
		key.Line = earlier.line
	}
	if r.taken++; r.taken > generation {
		clear(r.older)
		r.newer, r.older, r.taken = r.older, r.newer, 1
	}
	r.newer[key.ID] = recentKey{key.Line, terms}
	return nil
}

func (r *recentKeys) find(id policy.KeyID) (recentKey, bool) {
	if key, found := r.newer[id]; found {
		return key, true
	}
	key, found := r.older[id]
	return key, found
}

func (r *recentKeys) termsOf(key Key) uint64 {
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
