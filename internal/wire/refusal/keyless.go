package refusal

import (
	"encoding/binary"
	"strings"
)

// Keyless describes a caller that had no key, since a keeper could not look it up: one with a JWT, or an anonymous one.
//
//	flaw (1), the tenant's length (varint), tenant, the principal's length (varint), principal
type Keyless struct {
	Tenant    string // empty for a JWT whose signature was not verified
	Principal string // ISSUER-ID/SUB, likewise; empty for an anonymous caller
	Flaw      uint8  // of a JWT, as package jwt numbers them
}

// IsAnonymous reports whether the call had no credential.
func (k Keyless) IsAnonymous() bool { return k.Tenant != "" && k.Principal == "" }

const (
	// keylessBit is set in the reason's byte if a Keyless follows the version.
	keylessBit = 0x80
	// maxName is more than a real tenant's or principal's length. A token may name any tenant.
	maxName        = 320
	maxKeylessSize = 1 + 2*(2+maxName)
)

func (k Keyless) append(b []byte) []byte {
	b = append(b, k.Flaw)
	for _, name := range [...]string{k.Tenant, k.Principal} {
		if len(name) > maxName {
			name = strings.ToValidUTF8(name[:maxName], "")
		}
		b = append(binary.AppendUvarint(b, uint64(len(name))), name...)
	}
	return b
}

func (k *Keyless) read(b []byte) (rest []byte, ok bool) {
	if len(b) == 0 {
		return nil, false
	}
	k.Flaw, b = b[0], b[1:]
	for _, name := range [...]*string{&k.Tenant, &k.Principal} {
		size, n := binary.Uvarint(b)
		if n <= 0 || size > uint64(len(b)-n) {
			return nil, false
		}
		*name, b = string(b[n:][:size]), b[n:][size:]
	}
	return b, true
}
