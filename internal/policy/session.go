package policy

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/policy/digest"
)

// MaxSessionTTL is the longest that a session may live.
const MaxSessionTTL = 30 * 24 * time.Hour

// A SessionID names a session without revealing its secret: the first half of the secret's SHA-256.
type SessionID [IDSize]byte

func (id SessionID) String() string { return hex.EncodeToString(id[:]) }

// A SessionSecret is known only to the client and, for a moment, to the gate that made it.
type SessionSecret struct {
	redacted
	bits [secretSize]byte
}

// A token is the prefix, then in hex the secret, the version and a checksum of
// all that. The checksum is no defence: it tells a mangled token, which is
// invalid, from one whose version has yet to arrive, which is worth a retry.
const (
	tokenPrefix = "tgs_"
	secretSize  = 16
	tokenBytes  = secretSize + 8 + crc32.Size
	tokenLength = len(tokenPrefix) + 2*tokenBytes
)

// NewSessionSecret generates a secret.
func NewSessionSecret() SessionSecret {
	var s SessionSecret
	_, _ = rand.Read(s.bits[:]) // documented never to fail
	return s
}

// ID returns the session's id.
func (s SessionSecret) ID() SessionID {
	return digest.Of(s.bits[:])
}

// Token returns what the client presents, given the version that saved the session.
func (s SessionSecret) Token(version uint64) string { return string(s.AppendToken(nil, version)) }

// AppendToken appends the token to b.
func (s SessionSecret) AppendToken(b []byte, version uint64) []byte {
	var raw [tokenBytes]byte
	start := len(b)
	b = append(b, tokenPrefix...)
	b = hex.AppendEncode(b, binary.BigEndian.AppendUint64(append(raw[:0], s.bits[:]...), version))
	return hex.AppendEncode(b, binary.BigEndian.AppendUint32(raw[:0], crc32.ChecksumIEEE(b[start:])))
}

// ParseSessionToken returns a token's session and the version that saved it.
func ParseSessionToken(token []byte) (id SessionID, version uint64, ok bool) {
	var s SessionSecret
	if version, ok = parseToken(token, &s.bits, new(paddedToken)); ok {
		id = s.ID()
	}
	return id, version, ok
}

// parseToken reads a token's secret, and returns the version that saved its session.
func parseToken(token []byte, secret *[secretSize]byte, room *paddedToken) (version uint64, ok bool) {
	if len(token) != tokenLength || !bytes.HasPrefix(token, []byte(tokenPrefix)) {
		return 0, false
	}
	var raw [tokenBytes]byte
	if !fromHex(&raw, (*[2 * tokenBytes]byte)(token[len(tokenPrefix):])) {
		return 0, false
	}
	rest := raw[secretSize:]
	if room.checksumOf(token) != binary.BigEndian.Uint32(rest[8:]) {
		return 0, false
	}
	*secret = [secretSize]byte(raw[:])
	return binary.BigEndian.Uint64(rest), true
}

// A paddedToken is room for the text of one, after some zeros. The library would move one that was on the stack to the heap.
type paddedToken [64]byte

// checksumOf is crc32.ChecksumIEEE of what comes before a token's checksum. For under 64 bytes the library reads 8 KiB of
// tables, which are seldom in the cache. So this pads the text with zeros, and begins from the one sum that they leave as it is.
func (padded *paddedToken) checksumOf(token []byte) uint32 {
	text := padded[len(padded)-(tokenLength-2*crc32.Size):]
	copy(text, token)
	binary.LittleEndian.PutUint32(text, ^binary.LittleEndian.Uint32(text)) // as the usual first sum would have
	return crc32.Update(math.MaxUint32, crc32.IEEETable, padded[:])
}

// fromHex is hex.Decode, for eight digits at a time.
func fromHex(to *[tokenBytes]byte, from *[2 * tokenBytes]byte) (ok bool) {
	const each = 0x0101010101010101
	// For a byte that is ASCII, this sets the top bit if it is in a range.
	within := func(word, from, to uint64) uint64 { return (word + each*(0x80-from)) &^ (word + each*(0x7f-to)) }
	valid := uint64(each * 0x80)
	for i := range tokenBytes / 4 {
		digits := binary.LittleEndian.Uint64(from[8*i:])
		valid &= (within(digits, '0', '9') | within(digits|each*('a'-'A'), 'a', 'f')) &^ digits
		n := digits&(each*0x0f) + digits>>6&each*9 // only a letter has that bit
		n = (n<<4 | n>>8) & 0x00ff00ff_00ff00ff
		n = (n | n>>8) & 0x0000ffff_0000ffff
		binary.LittleEndian.PutUint32(to[4*i:], uint32(n|n>>16))
	}
	return valid == each*0x80
}
