package store

import (
	"bytes"
	"math"
	"slices"
)

// The root token is set in each keeper's config, so a keeper with an old config could bring back one that was stolen.
// Keepers therefore tell the log which they have, and it remembers which they have replaced.

// RootFingerprint names a root token by the hash in a config.
func RootFingerprint(tokenSHA256 []byte) []byte { return hash(string(tokenSHA256)) }

func rootTokenRow(fingerprint []byte, keeper string) []byte {
	return rootTokens.row(fingerprint, []byte(keeper))
}

// noteRootToken records that the entry's sender has a root token, and has replaced any other.
func (t *txn) noteRootToken(fingerprint []byte) Result {
	if len(fingerprint) != idSize {
		return refuse(Invalid, "a root token's fingerprint has %d bytes", idSize)
	}
	t.scanPrefix(rootTokens.row(), func(key, value []byte) bool {
		if string(key[1+idSize:]) == t.entry.Member && len(afterNumber(value)) == 0 {
			t.set(bytes.Clone(key), slices.Concat(value, number(t.entry.Index)))
		}
		return true
	})
	t.set(rootTokenRow(fingerprint, t.entry.Member), number(t.entry.Index))
	return Result{Version: t.head.Version}
}

// HasRootToken reports whether a root token is the last of which a keeper has told the log.
func (r *reader) HasRootToken(fingerprint []byte, keeper string) bool {
	value, found := r.get(rootTokenRow(fingerprint, keeper))
	return found && len(afterNumber(value)) == 0
}

// IsReplacedRootToken reports whether more keepers have replaced a root token than there are members who have kept it all along.
// So a slip in one config costs the others nothing, and no number of new keepers with an old config can outvote a replacement.
func (v *View) IsReplacedRootToken(fingerprint []byte, isMember func(keeper string) bool) bool {
	replacers, firstReplaced := 0, uint64(math.MaxUint64)
	var taken []uint64 // when each member that has it took it
	for key, value := range v.under(rootTokens.row(fingerprint)) {
		if replaced := numberIn(afterNumber(value)); replaced != 0 {
			replacers, firstReplaced = replacers+1, min(firstReplaced, replaced)
		} else if isMember(string(key[1+idSize:])) {
			taken = append(taken, numberIn(value))
		}
	}
	return replacers > len(slices.DeleteFunc(taken, func(at uint64) bool { return at > firstReplaced }))
}
