package request

import "github.com/tollgate/tollgate/api/apikey"

// A KeyFinder finds a call's key in its headers as a Request would, and reads nothing else. Reuse one, and it allocates nothing.
type KeyFinder struct {
	Key []byte // good until Reset

	trust   *Trust
	decoded []byte // behind a key that came as Basic
}

// Reset begins a new call.
func (f *KeyFinder) Reset(trust *Trust) { f.Key, f.trust = nil, trust }

// Add takes in one header line.
func (f *KeyFinder) Add(name, value []byte) {
	switch {
	case len(f.Key) > 0: // a second key makes a bad request, whosever it is
	case isNamed(name, names[authorization]):
		f.Key = apikey.InAuthorization(value, &f.decoded)
	case isNamed(name, f.trust.KeyHeader):
		f.Key = value
	}
}

// isNamed reports whether a header has a name, which is in lower case. None has the empty one.
func isNamed(name []byte, lower string) bool {
	return len(name) == len(lower) && lower != "" && hasPrefix(name, lower)
}
