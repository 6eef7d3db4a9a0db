package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// MaxUnknownRevocations bounds the ids that one credential may revoke while they name no key. Every
// gate keeps each for ever, in about 36 bytes. The bound is each credential's own, so that a stolen
// token cannot use up everybody's.
const MaxUnknownRevocations = 250_000

func unknownRow(author *nodev1.Author) []byte { return counts.row([]byte{'?'}, auditAccount(author)) }

// A KeyState is what a revocation would find.
type KeyState uint8

const (
	KeyUnknown KeyState = iota
	KeyLive
	KeyRevoked
)

// KeyState looks up an id. Many are fastest in ascending order.
func (r *reader) KeyState(id []byte) KeyState {
	switch {
	case r.has(revocations.row(id)) && r.claimBehindRevocation(id) == nil: // or another revocation would make it final
		return KeyRevoked
	case r.has(keys.row(id)):
		return KeyLive
	}
	return KeyUnknown
}

// KeysAmong returns the positions of the ids that name keys. It is for ids of which few do, since Bloom filters rule out the rest without a read.
func (v *View) KeysAmong(ids []byte) (positions []int) {
	it, err := v.root.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{UseL6Filters: true}})
	if err != nil {
		v.check(err)
		return nil
	}
	for i := range len(ids) / idSize {
		if it.SeekPrefixGE(keys.row(idAt(ids, i))) {
			positions = append(positions, i)
		}
		v.check(it.Error())
	}
	v.check(it.Close())
	return positions
}

// HasKeyUnder reports whether a tenant, or with "" any tenant, has a key whose id is or begins with a prefix.
func (v *View) HasKeyUnder(prefix []byte, tenant string) bool {
	for _, value := range v.under(keys.row(prefix)) {
		if profile, _ := keyValueIn(value); tenant == "" || v.Profile(profile).GetTenant() == tenant {
			return true
		}
	}
	return false
}

// IsRevokedKey reports whether an id is revoked, and a tenant has a key with it.
func (r *reader) IsRevokedKey(id []byte) bool {
	return r.has(revocations.row(id)) && r.has(keys.row(id))
}

// RevokedAmong returns how many of a batch's ids are revoked, and the position of the first. It goes
// through the ids and the revocations together, in order, so it seeks at most once for each of the fewer.
func (v *View) RevokedAmong(ids []byte) (count, first uint32) {
	v.iterate(revocations.row(), prefixEnd(revocations.row()), func(it *pebble.Iterator) {
		if !it.First() {
			return
		}
		order := make([]int, len(ids)/idSize)
		for i := range order {
			order[i] = i
		}
		slices.SortFunc(order, func(a, b int) int { return bytes.Compare(idAt(ids, a), idAt(ids, b)) })
		row := revocations.row()
		for _, i := range order {
			row = append(row[:1], idAt(ids, i)...)
			if bytes.Compare(it.Key(), row) < 0 && !it.SeekGE(row) {
				return
			}
			if bytes.Equal(it.Key(), row) {
				if count++; count == 1 || uint32(i) < first {
					first = uint32(i)
				}
			}
		}
	})
	return count, first
}

// RevokedAt returns the version that last revoked a key, or zero.
func (r *reader) RevokedAt(id []byte) uint64 {
	version, _ := r.get(revocations.row(id))
	return numberIn(version)
}

// MayRevoke reports whether an author is within its bound. Past the bound, an edit may still hold one
// unknown id for each key that it revokes, so that a slip in a list of stolen keys does not stop the list.
// Edits that race may all have found the same keys live, so only the first of them gets that leeway.
func (r *reader) MayRevoke(author *nodev1.Author, found *nodev1.Revocations) bool {
	if found.GetUnknown() == 0 {
		return true
	}
	before := r.UnknownRevoked(author)
	return before+uint64(found.Unknown) <= MaxUnknownRevocations || found.Unknown <= found.Known && found.UnknownBefore == before
}

// UnknownRevoked returns how many ids an author has revoked while they named no key.
func (r *reader) UnknownRevoked(author *nodev1.Author) uint64 {
	return r.readNumber(unknownRow(author))
}

func (t *txn) countUnknown(author *nodev1.Author, found *nodev1.Revocations) {
	if n := uint64(found.GetUnknown()); n > 0 {
		t.set(unknownRow(author), number(t.UnknownRevoked(author)+n))
		t.head.Totals.UnknownRevocations += n
	}
}
