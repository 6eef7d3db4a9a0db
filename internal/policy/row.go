package policy

import (
	"encoding/binary"

	"github.com/tollgate/tollgate/internal/policy/table"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A keyRow is one word: revoked (1 bit), marks of its use (3), the profile's number (28) and the
// expiry in Unix seconds (32). An id that was revoked unseen has profile zero.
type keyRow [1]uint64

const (
	revokedBit = 1 << 63
	maxProfile = 1<<28 - 1
)

func (r keyRow) revoked() bool   { return r[0]&revokedBit != 0 }
func (r keyRow) profile() uint32 { return uint32(r[0] &^ (revokedBit | table.Marks) >> 32) }

func (r keyRow) expired(nowMillis int64) bool {
	expiry := int64(uint32(r[0]))
	return expiry != 0 && nowMillis >= expiry*1000
}

// put returns the row with a new profile and expiry. It clears no revocation.
func (r keyRow) put(profile, expiry uint32) keyRow {
	return keyRow{r[0]&revokedBit | uint64(profile)<<32 | uint64(expiry)}
}

func (r keyRow) revoke() keyRow    { return keyRow{r[0] | revokedBit} }
func (r keyRow) reinstate() keyRow { return keyRow{r[0] &^ revokedBit} }

// A sessionRow is the expiry in Unix milliseconds, then the id of the key that made the session.
type sessionRow [3]uint64

// endedSession expired at the dawn of time, and so is forgotten like any other.
var endedSession = sessionRow{1}

func newSessionRow(key KeyID, expiry clock.UnixMillis) sessionRow {
	return sessionRow{uint64(max(expiry, 1)), binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}
}

// end leaves an unknown session unknown, and so takes no slot for it.
func (r sessionRow) end() sessionRow {
	if r == (sessionRow{}) {
		return r
	}
	return endedSession
}

func (r sessionRow) expiry() int64 { return int64(r[0]) }

func (r sessionRow) honors(key KeyID, nowMillis int64) bool {
	return nowMillis < r.expiry() && r == newSessionRow(key, r.expiry())
}
