package store

import (
	"bytes"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// maxRetired bounds an issuer's history. It is about twenty rotations, which outlast any cache.
const maxRetired = 64

// KeySetHistory is empty for an issuer whose fetched keys have not changed.
func (r *reader) KeySetHistory(issuer string) *nodev1.KeySetHistory {
	h := new(nodev1.KeySetHistory)
	r.read(keySetHistories.row([]byte(issuer)), h)
	return h
}

// agreeOnKeys notes which set a keeper has found, and reports whether that is now to replace the present one.
func (t *txn) agreeOnKeys(f *nodev1.FetchedKeys, present string) bool {
	if t.beforeFormat10() {
		return true
	}
	h, set := t.KeySetHistory(f.Issuer), hash(f.Jwks)
	defer t.put(keySetHistories.row([]byte(f.Issuer)), h)
	h.Sightings = slices.DeleteFunc(h.Sightings, func(s *nodev1.KeySetSighting) bool { return s.Keeper == t.entry.Member })
	if f.Jwks == present {
		return false
	}
	h.Sightings = append(h.Sightings, &nodev1.KeySetSighting{Keeper: t.entry.Member, Set: set})
	var witnesses uint32
	for _, s := range h.Sightings {
		if bytes.Equal(s.Set, set) {
			witnesses++
		}
	}
	if witnesses < f.Witnesses {
		return false
	}
	retired := append(h.Retired, f.Retires...)
	h.Retired, h.Sightings = retired[max(len(retired)-maxRetired, 0):], nil
	return true
}
