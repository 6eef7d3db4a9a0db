package store

import (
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
	case r.has(revocations.row(id)):
		return KeyRevoked
	case r.has(keys.row(id)):
		return KeyLive
	}
	return KeyUnknown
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
