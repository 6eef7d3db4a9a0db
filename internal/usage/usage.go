// Package usage counts each tenant's calls, for billing and for the console. It does no I/O.
//
// A gate counts in a Meter, and reports what is new to a keeper (gate/usage.go). Keepers add the reports
// up, and copy the sums from each other (keeper/archive). The log names those files, and never holds a count. No
// decision depends on any of this. docs/usage.md has the promises.
package usage

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
	"unicode/utf8"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// StartsInClaim is for how many of its earlier starts a gate may answer.
const StartsInClaim = 32

// DroppedStream names a stream that is never entered. A start's asks name it while that has counts with no room.
func DroppedStream(start uint64) uint64 { return ^start }

// CrashLoss is how much of its last counts a gate's crash may lose if no keeper has its interims. Otherwise it loses under a second.
const CrashLoss = 15 * time.Second

// How long a period's files are kept after it has ended. A day is promised for 400 days, and is shown only with
// its whole month, whose first day can be 30 days older.
const KeepHours, KeepDays = 48 * time.Hour, (400 + 30) * 24 * time.Hour

// Counts are one tenant's calls in some period.
type Counts struct {
	Allowed, Denied, Limited uint64
	// Extra is what the allowed calls cost beyond one unit each. It is zero in all that was counted in format 8.
	Extra uint64
	// Refunded is what settlements have taken off. Some of it may be for calls of an earlier period.
	Refunded uint64
}

// Units returns what the allowed calls cost.
func (c Counts) Units() uint64 { return addCapped(c.Allowed, c.Extra) + c.Credit() - c.Refunded }

// Credit returns what has been refunded beyond all that the period's calls cost.
func (c Counts) Credit() uint64 { return c.Refunded - min(c.Refunded, addCapped(c.Allowed, c.Extra)) }

// Progress returns a number that rises whenever any count does.
func (c Counts) Progress() uint64 { return c.Allowed + c.Denied + c.Limited + c.Extra + c.Refunded }

// addCapped stops at the largest number, which ten billion of the dearest calls would pass.
func addCapped(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// Add adds more to c.
func (c *Counts) Add(more Counts) {
	c.Allowed += more.Allowed
	c.Denied += more.Denied
	c.Limited += more.Limited
	c.Extra = addCapped(c.Extra, more.Extra)
	c.Refunded = addCapped(c.Refunded, more.Refunded)
}

// An Hour is counted from the Unix epoch.
type Hour int64

// A Day is counted from the Unix epoch, in UTC.
type Day uint16

// HourOf returns the hour of a time in Unix nanoseconds.
func HourOf(wall clock.UnixNanos) Hour { return Hour(wall / int64(time.Hour)) }

// Day returns the day that the hour is in.
func (h Hour) Day() Day { return Day(h / 24) }

// Start returns when the hour begins.
func (h Hour) Start() time.Time { return time.Unix(int64(h)*3600, 0).UTC() }

// Start returns when the day begins.
func (d Day) Start() time.Time { return (Hour(d) * 24).Start() }

// AppendRow appends a tenant's counts to rows. Reports and keepers' files both hold rows. Each number is a varint:
//
//	row = [0, 0, refunded], [0, extra], the tenant's length, tenant, allowed, denied, limited
func AppendRow(rows []byte, tenant string, c Counts) []byte {
	if c.Refunded != 0 {
		rows = binary.AppendUvarint(append(rows, 0, 0), c.Refunded)
	}
	if c.Extra != 0 {
		rows = binary.AppendUvarint(append(rows, 0), c.Extra)
	}
	rows = append(binary.AppendUvarint(rows, uint64(len(tenant))), tenant...)
	for _, n := range [...]uint64{c.Allowed, c.Denied, c.Limited} {
		rows = binary.AppendUvarint(rows, n)
	}
	return rows
}

var errRows = errors.New("rows of usage are malformed")

// ReadRows calls visit with each row, until it meets one that is malformed.
func ReadRows(rows []byte, visit func(tenant []byte, c Counts)) error {
	malformed := false
	next := func() uint64 {
		v, n := binary.Uvarint(rows)
		malformed = malformed || n <= 0
		rows = rows[max(n, 0):]
		return v
	}
	for len(rows) > 0 {
		var refunded uint64
		if len(rows) > 2 && rows[0] == 0 && rows[1] == 0 {
			rows = rows[2:]
			refunded = next()
		}
		size, extra := next(), uint64(0)
		if size == 0 {
			extra, size = next(), next()
		}
		if size == 0 || size > uint64(maxRowName) || size > uint64(len(rows)) {
			return errRows
		}
		tenant := rows[:size]
		rows = rows[size:]
		c := Counts{Allowed: next(), Denied: next(), Limited: next(), Extra: extra, Refunded: refunded}
		if malformed || !utf8.Valid(tenant) {
			return errRows
		}
		visit(tenant, c)
	}
	return nil
}

// A KeyUse says that a key was used on a day. It is the first 8 bytes of the key's id, and then the day, big-endian.
// So uses that are sorted as bytes are in order of key, and then of day.
type KeyUse [KeyUseSize]byte

// KeyUseSize is the length of a KeyUse, and KeyPrefixSize that of the part that names the key.
const KeyUseSize, KeyPrefixSize = 10, 8

// NewKeyUse returns a key's use on a day.
func NewKeyUse(key policy.KeyID, day Day) (u KeyUse) {
	copy(u[:KeyPrefixSize], key[:])
	binary.BigEndian.PutUint16(u[KeyPrefixSize:], uint16(day))
	return u
}

// On returns the same key's use on another day.
func (u KeyUse) On(day Day) KeyUse {
	binary.BigEndian.PutUint16(u[KeyPrefixSize:], uint16(day))
	return u
}

// Key returns the first 8 bytes of the key's id.
func (u KeyUse) Key() uint64 { return binary.BigEndian.Uint64(u[:]) }

// Day returns the day of the use.
func (u KeyUse) Day() Day { return Day(binary.BigEndian.Uint16(u[KeyPrefixSize:])) }
