// Package apikey generates API keys, and finds one in a request. Gates, the command and the client share it.
package apikey

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
	"unicode"

	"github.com/tollgate/tollgate/api/route"
)

// Prefix begins every generated key, but for any prefix of the operator's own, so that secret scanners can find one.
const Prefix = "tg_"

// New generates a key for a tenant: the prefix, the tenant's tag, 130 random bits and a checksum.
// Gates accept any printable string as a key; the tag is for proxies, and the checksum for people and scanners.
func New(tenant string) string {
	return withChecksum(route.TagOf(tenant).KeyPrefix() + strings.ToLower(rand.Text()))
}

// ownPrefix matches what an operator may put before a generated key. With four more characters it fits in a hint.
var ownPrefix = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_]{0,10}_$`)

// CheckPrefix says why a text, such as sk_live_, cannot be put before a generated key, or returns nil. It may be empty.
// The checksum does not cover it, so whatever finds a generated key in a text finds such a key too.
func CheckPrefix(own string) error {
	if own != "" && (!ownPrefix.MatchString(own) || strings.Contains(own, Prefix)) {
		return errors.New("a key's prefix is up to 12 letters, digits and underscores, such as sk_live_: it begins with a letter, ends with an underscore, and has no " + Prefix)
	}
	return nil
}

// cutPrefix parts a generated key from any prefix of the operator's.
func cutPrefix(key string) (own, rest string) {
	if i := strings.Index(key, Prefix); i > 0 && CheckPrefix(key[:i]) == nil {
		return key[:i], key[i:]
	}
	return "", key
}

// IsGenerated reports whether s has the prefix and the checksum of a generated key.
func IsGenerated(s string) bool {
	_, s = cutPrefix(s)
	body := len(s) - 2*crc32.Size
	return body > len(Prefix) && strings.HasPrefix(s, Prefix) && s == withChecksum(s[:body])
}

func withChecksum(s string) string {
	return fmt.Sprintf("%s%08x", s, crc32.ChecksumIEEE([]byte(s)))
}

// ID returns a key's id: the first 32 hex digits of its SHA-256.
func ID(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:16])
}

// SHA256 returns all 64 hex digits of a key's SHA-256, for a token that must prove its keys.
func SHA256(key string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(key))) }

const hintEnd = 4 // characters

// Hint returns the operator's prefix of a generated key, and its last four characters, which are part of its checksum.
func Hint(key string) string {
	own, rest := cutPrefix(key)
	return own + rest[max(len(rest)-hintEnd, 0):]
}

// PrefixInHint returns the operator's prefix that a hint shows, or "".
func PrefixInHint(hint string) string {
	if own := hint[:max(len(hint)-hintEnd, 0)]; CheckPrefix(own) == nil {
		return own
	}
	return ""
}

// InAuthorization returns the key in the value of an Authorization header: a bearer token, or the user
// name of Basic, as `curl -u KEY:` sends it. Any other scheme holds no key.
//
// Basic is decoded into *room. Reuse that, and nothing is allocated.
func InAuthorization(value []byte, room *[]byte) []byte {
	scheme, credentials, _ := bytes.Cut(value, []byte(" "))
	credentials = bytes.TrimLeft(credentials, " ")
	if isScheme(scheme, "bearer") {
		return credentials
	}
	if !isScheme(scheme, "basic") {
		return nil
	}
	plain, err := base64.StdEncoding.AppendDecode((*room)[:0], credentials)
	*room = plain
	if err != nil {
		return nil
	}
	if key, noPassword := bytes.CutSuffix(plain, []byte(":")); noPassword { // so the key itself may hold a colon
		return key
	}
	key, _, _ := bytes.Cut(plain, []byte(":"))
	return key
}

// Ambiguous reports whether another server could find another key in the value of an Authorization header.
// Most stop at a space in a bearer token, or at the first colon of Basic. So whoever registered the key "STOLEN x" could pass for the owner of "STOLEN".
func Ambiguous(value []byte) bool {
	var decoded []byte
	key := InAuthorization(value, &decoded)
	if len(key) == 0 { // the call may pass by another header's key, and a lenient server forgives a tab or bad Base64
		end := bytes.IndexFunc(value, func(r rune) bool { return r <= ' ' || r > '~' })
		hasNoUser := bytes.HasPrefix(decoded, []byte(":"))
		return end >= 0 && !hasNoUser && (isScheme(value[:end], "bearer") || isScheme(value[:end], "basic"))
	}
	if decoded != nil {
		return bytes.ContainsRune(key, ':')
	}
	return bytes.ContainsFunc(key, unicode.IsSpace)
}

// isScheme ignores case. The name is of lower-case letters.
func isScheme(scheme []byte, name string) bool {
	if len(scheme) != len(name) {
		return false
	}
	for i, c := range scheme {
		if c|0x20 != name[i] {
			return false
		}
	}
	return true
}
