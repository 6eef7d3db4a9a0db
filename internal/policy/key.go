package policy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/internal/policy/digest"
)

// IDSize is the length in bytes of a key's id and of a session's.
const IDSize = digest.Size

// A KeyID names a key without revealing it: the first half of its SHA-256.
type KeyID [IDSize]byte

// HashKey returns the id of a key.
func HashKey(key []byte) KeyID {
	return digest.Of(key)
}

// The error leaves out what it was given, which may be a key pasted by mistake.
var errKeyID = errors.New("a key's id is 32 hex digits, the first half of the key's SHA-256")

// ParseKeyID reads 32 hex digits.
func ParseKeyID(s string) (KeyID, error) {
	var id KeyID
	if len(s) != 2*IDSize {
		return id, errKeyID
	}
	if _, err := hex.Decode(id[:], []byte(s)); err != nil {
		return KeyID{}, errKeyID
	}
	return id, nil
}

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// Append appends what String returns.
func (id KeyID) Append(b []byte) []byte { return hex.AppendEncode(b, id[:]) }

// redacted is embedded in secrets, so that printing or logging one shows nothing.
type redacted struct{}

func (redacted) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, "[secret]") }
func (redacted) LogValue() slog.Value       { return slog.StringValue("[secret]") }

// A Key is a generated API key, which does not show when it is printed or logged.
type Key struct {
	redacted
	text string
}

// NewKey generates a key for a tenant.
func NewKey(tenant string) Key { return Key{text: apikey.New(tenant)} }

// WithPrefix returns the key with a prefix that has passed apikey.CheckPrefix. That is another key, with another id.
func (k Key) WithPrefix(own string) Key { return Key{text: own + k.text} }

// Reveal returns the key itself.
func (k Key) Reveal() string { return k.text }

// ID returns the key's id.
func (k Key) ID() KeyID { return HashKey([]byte(k.text)) }

// IsGeneratedKey reports whether s has the prefix and the checksum of a generated key.
func IsGeneratedKey(s string) bool { return apikey.IsGenerated(s) }
