// Package record is the lab's account of a run: what clients sent, what they
// got back, and when. The load generator writes it and the verifier reads it.
// Nothing in it comes from inside a node.
//
// A record is a directory:
//
//	setup        the Setup: the initial data, and the tables that calls refer to
//	NAME.calls   the Calls of one goroutine, about 30 bytes each
//	NAME.events  the Changes, Sessions and Faults of one process
//
// Files are independent and need no order, so the records of several machines
// are merged by copying them into one directory under distinct names.
//
// Every time is in Unix nanoseconds, from Now. Take a send time before the
// write and an answer time after the read: a span that is too wide can hide a
// fault, but one that is too narrow invents one.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

var began = time.Now()

// Now is the time in Unix nanoseconds. It does not follow steps of the system clock.
func Now() int64 { return began.UnixNano() + int64(time.Since(began)) }

// Setup is all that is fixed before the first call.
type Setup struct {
	// Seed gives the keys: see AppendKey.
	Seed uint64
	// ClockError bounds how far the clock of any writer is from true time.
	// It is zero when writers and nodes share a machine.
	ClockError time.Duration
	// Used is set if the cluster ran before the record began, so that the windows which were open then may not be whole.
	Used bool

	// The initial data, all of it saved at Version, which every gate must
	// have applied before the first call.
	Version uint64
	Policy  Edits      // tenants, rules and limits
	Keys    []KeyRange // keys outside them are unknown until a Change puts them

	// The tables that a Call refers to by index.
	Gates     []string // "region/name"
	Routes    []Route
	Addresses []string
	Attrs     []map[string]string // names in lower case; Attrs[0] should be empty
	Callers   []Caller            // see FirstCaller
}

// KeyRange describes the keys First to First+Count-1. Ranges do not overlap.
type KeyRange struct {
	First, Count uint32
	Tenant       string
	Scopes       []string
	Expires      int64 // Unix seconds; zero means never
	Revoked      bool
}

// Route is a method and a target.
type Route struct {
	Method    string
	URI       string // as sent
	Path      string // what rules must see; empty means the same as URI
	Malformed bool   // the only right answer is bad_request
}

// Edits is a list of changes to the policy.
type Edits []*tollgatev1.Change

// GobEncode implements gob.GobEncoder.
func (e Edits) GobEncode() ([]byte, error) {
	var out []byte
	for _, edit := range e {
		b, err := proto.Marshal(edit)
		if err != nil {
			return nil, err
		}
		out = append(binary.AppendUvarint(out, uint64(len(b))), b...)
	}
	return out, nil
}

// GobDecode implements gob.GobDecoder.
func (e *Edits) GobDecode(b []byte) error {
	for len(b) > 0 {
		size, n := binary.Uvarint(b)
		if n <= 0 || size > uint64(len(b)-n) {
			return errDamaged
		}
		edit := new(tollgatev1.Change)
		if err := proto.Unmarshal(b[n:][:size], edit); err != nil {
			return err
		}
		*e, b = append(*e, edit), b[n:][size:]
	}
	return nil
}

// KeyLength is the length of every key that AppendKey makes.
const KeyLength = 4 + 32

// AppendKey appends the key with the given index. Every index has one.
func AppendKey(dst []byte, seed uint64, index uint32) []byte {
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:], (seed+uint64(index))*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(raw[8:], seed)
	return hex.AppendEncode(append(dst, "lab_"...), raw[:])
}

// KeyID is the id under which the admin API knows the key with the given index.
func KeyID(seed uint64, index uint32) string {
	var buf [KeyLength]byte
	sum := sha256.Sum256(AppendKey(buf[:0], seed, index))
	return hex.EncodeToString(sum[:16])
}

// Digest stands for a name in an answer: a tenant, a session id or a limit.
// The zero Digest stands for none.
type Digest uint32

// DigestOf returns the digest of a name, which is zero only if it is empty.
func DigestOf[T string | []byte](name T) Digest {
	if len(name) == 0 {
		return 0
	}
	return max(1, Digest(xxhash.Sum64([]byte(name))))
}
