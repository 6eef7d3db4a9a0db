// Package refusal writes and reads the id that a refused call is given, its Tollgate-Decision-Id.
//
// The id describes the refusal, so nothing is stored for it. A gate seals the few facts that a keeper
// needs to find the rest in its history of the policy. They are encrypted, because the caller must not
// learn which rule refused it, and authenticated, so that nobody can make up a refusal.
//
//	id    = base64url(nonce, AES-GCM(facts))
//	nonce = Unix seconds (4 bytes), random (8)
//	facts = key id (16), profile (4), gate (4), reason (1), version (varint), perhaps a Keyless, names (8 each)
//
// An id's length depends on the version, on the reason and on how many limits refused. The answer
// that carries it tells all three. Without a key it also depends on the names of the caller and its tenant.
package refusal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tollgate/tollgate/api/batch"
)

// A Refusal is what an id says.
type Refusal struct {
	Time    int64 // Unix seconds, by the gate's clock
	Version uint64
	Reason  batch.Reason
	Key     [16]byte
	Profile uint32 // the key's tenant and scopes as they were then, or zero for a key that was never put
	Gate    uint32 // as GateName gives it
	Names   []Name // the rule that forbade the call, or the limits that refused it
	// Keyless is set if the caller had no key. For a JWT that is revoked, Key is then the id of its revocation.
	Keyless Keyless
}

// MaxNames is the most limits that an id names.
const MaxNames = 4

// A Name stands for the name of a rule or a limit. It is a hash, so that the id's length does not depend on it.
type Name uint64

// NameOf returns the Name of a limit, or of a tenant's own rule. It is 64-bit FNV-1a, written out so that it allocates nothing.
func NameOf[T string | []byte](name T) Name {
	h := Name(14695981039346656037)
	for i := range len(name) {
		h = (h ^ Name(name[i])) * 1099511628211
	}
	return h
}

// ForAll turns the Name of a tenant's rule into that of the rule for all tenants with the same id.
func (n Name) ForAll() Name { return ^n }

// GateName returns what stands for a gate's name.
func GateName(name string) uint32 { return uint32(NameOf(name) >> 32) }

const (
	nonceSize = 12
	tagSize   = 12
	fixedSize = 16 + 4 + 4 + 1
	maxSize   = nonceSize + fixedSize + binary.MaxVarintLen64 + 8*MaxNames + tagSize

	// stretchRounds makes each guess at a history cost about a millisecond, since a history has only 63 random bits.
	stretchRounds = 4096
)

// A Key seals and opens the ids of one history. It is safe for concurrent use.
type Key struct{ aead cipher.AEAD }

// NewKey derives the key from a history, which is random and which only a cluster's own nodes know.
// A restore begins another history, so the ids from before it can no longer be opened.
func NewKey(history uint64) *Key {
	secret := must(pbkdf2.Key(sha256.New, string(binary.BigEndian.AppendUint64(nil, history)), []byte("tollgate decision id"), stretchRounds, 16))
	return &Key{must(cipher.NewGCMWithTagSize(must(aes.NewCipher(secret)), tagSize))}
}

// must is for calls that fail only if a constant above is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Seal returns a new id, in the room of buf. Give it back its last result, and it allocates nothing.
func (k *Key) Seal(buf []byte, r *Refusal) []byte {
	size, reason, isKeyless := maxSize, byte(r.Reason), r.Keyless != Keyless{}
	if isKeyless {
		size, reason = size+maxKeylessSize, reason|keylessBit
	}
	text := base64.RawURLEncoding.EncodedLen(size)
	buf = slices.Grow(buf[:0], text+size)
	b := binary.BigEndian.AppendUint32(buf[text:text], uint32(r.Time))
	b = binary.BigEndian.AppendUint64(b, rand.Uint64()) // a nonce must differ from others, and need not be secret
	b = append(b, r.Key[:]...)
	b = binary.BigEndian.AppendUint32(b, r.Profile)
	b = binary.BigEndian.AppendUint32(b, r.Gate)
	b = binary.AppendUvarint(append(b, reason), r.Version)
	if isKeyless {
		b = r.Keyless.append(b)
	}
	for _, name := range r.Names[:min(len(r.Names), MaxNames)] {
		b = binary.BigEndian.AppendUint64(b, uint64(name))
	}
	return base64.RawURLEncoding.AppendEncode(buf, k.aead.Seal(b[:nonceSize], b[:nonceSize], b[nonceSize:], nil))
}

// ErrForeign is the only error of Open, so that it says nothing of how near a forgery came.
var ErrForeign = errors.New("this cluster did not give that id: copy the whole value of Tollgate-Decision-Id; an id from before a restore cannot be read")

// Open reads an id.
func (k *Key) Open(id string) (*Refusal, error) {
	sealed, err := base64.RawURLEncoding.Strict().DecodeString(id)
	if err != nil || len(sealed) < nonceSize || len(sealed) > maxSize+maxKeylessSize {
		return nil, ErrForeign
	}
	b, err := k.aead.Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil)
	if err != nil || len(b) < fixedSize {
		return nil, ErrForeign
	}
	r := &Refusal{
		Time: int64(binary.BigEndian.Uint32(sealed)), Key: [16]byte(b),
		Profile: binary.BigEndian.Uint32(b[16:]), Gate: binary.BigEndian.Uint32(b[20:]), Reason: batch.Reason(b[24] &^ keylessBit),
	}
	version, n := binary.Uvarint(b[fixedSize:])
	if n <= 0 {
		return nil, ErrForeign
	}
	r.Version = version
	isKeyless, ok := b[24]&keylessBit != 0, false
	if b = b[fixedSize+n:]; isKeyless {
		if b, ok = r.Keyless.read(b); !ok {
			return nil, ErrForeign
		}
	}
	for ; len(b) >= 8; b = b[8:] {
		r.Names = append(r.Names, Name(binary.BigEndian.Uint64(b)))
	}
	return r, nil
}
