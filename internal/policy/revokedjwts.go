package policy

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/table"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A revokedJWTRow is the latest iat that a revocation refuses, above a bit that is always set.
type revokedJWTRow [1]uint64

func (r revokedJWTRow) issuedThrough() (iat uint32, found bool) { return uint32(r[0] >> 1), r[0] != 0 }

// extend never shortens a revocation, so their order does not matter.
func (r revokedJWTRow) extend(iat uint32) revokedJWTRow {
	return revokedJWTRow{max(r[0], uint64(iat)<<1|1)}
}

func writeRevokedJWTs(u *nodev1.Update, to rows[revokedJWTRow]) {
	revoked := u.GetRevokedJwts()
	to.Update(revoked.GetIds(), func(i int, old revokedJWTRow) revokedJWTRow { return old.extend(revoked.IssuedThrough[i]) })
}

// revocationOf returns the id of a revocation that refuses a token, if any does. The view must have a filter.
func (p *Policy) revocationOf(view *view, t *jwt.Token) (_ table.ID, revoked bool) {
	lookUp := func(id table.ID) (refuses, found bool) {
		if !view.revokedFilter.mayHold(id) {
			return false, false
		}
		iat, found := patched(view.patch.revokedJWTs, &id, p.revokedJWTs.Get(id)).issuedThrough()
		return found && t.WasIssuedBy(iat), found
	}
	for _, ids := range t.RevocationIDs() {
		for _, id := range [...]table.ID{ids.Issuer, ids.Iss} {
			if refuses, _ := lookUp(id); refuses {
				return id, true
			}
		}
		if refuses, _ := lookUp(ids.Sparing); !refuses {
			continue
		}
		if refuses, hasOwn := lookUp(ids.Signer); refuses {
			return ids.Signer, true
		} else if !hasOwn {
			return ids.Sparing, true
		}
	}
	return table.ID{}, false
}

// A revokedFilter is a Bloom filter of the revocations' ids. A call has six ids that could refuse it, and to find that
// none is in the table would cost as much as the rest of its check.
//
// All versions share one. Bits are set before their version is published, and an earlier version that sees them only looks in the table.
type revokedFilter [1 << 17]atomic.Uint64 // a megabyte, which lets through 1 id in 1,000 if it holds 200,000

func (f *revokedFilter) place(id table.ID) (word *atomic.Uint64, bits uint64) {
	return &f[binary.LittleEndian.Uint32(id[:])%uint32(len(f))], 1<<(id[4]%64) | 1<<(id[5]%64) | 1<<(id[6]%64)
}

func (f *revokedFilter) mayHold(id table.ID) bool {
	word, bits := f.place(id)
	return word.Load()&bits == bits
}

func (f *revokedFilter) prefetch(claims []jwt.ClaimIDs) {
	for _, ids := range claims {
		for _, id := range [...]table.ID{ids.Issuer, ids.Iss, ids.Sparing} {
			word, _ := f.place(id)
			prefetch.Line(word)
		}
	}
}

func (d *draft) noteRevokedJWTs(ids []byte) {
	if d.revokedFilter == nil && len(ids) > 0 {
		d.revokedFilter = new(revokedFilter)
	}
	for id := range slices.Chunk(ids, IDSize) {
		word, bits := d.revokedFilter.place(table.ID(id))
		word.Or(bits)
	}
}
