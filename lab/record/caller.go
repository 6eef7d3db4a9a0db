package record

// FirstCaller is the Key of a call by Setup.Callers[0]. From there on, a Key names a caller that has no key.
const FirstCaller = 3 << 30

// A Credential is what such a caller presents.
type Credential uint8

// The credentials.
const (
	NoCredential Credential = iota
	EmptyCredential
	JWT
)

func (c Credential) String() string { return [...]string{"none", "empty", "JWT"}[min(c, JWT)] }

// A Caller has no key. The fields after the first describe its JWT.
type Caller struct {
	Credential Credential

	Signer           string // the id of the key that signed it; no two keys have one id
	Forged           bool   // it names that key, and another signed it
	Issuer, Audience string
	Tenant           string
	Subject, ID      string
	Scopes           []string
	Issued, Expires  int64 // Unix seconds; neither the first nor a revocation's reach is near any time of the run
}

// Caller returns the caller that a call's Key names, or nil if that is a key.
func (s *Setup) Caller(key uint32) *Caller {
	if key < FirstCaller || int(key-FirstCaller) >= len(s.Callers) {
		return nil
	}
	return &s.Callers[key-FirstCaller]
}
