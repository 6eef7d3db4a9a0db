package policy

import (
	"strings"
	"testing"
)

// A client that gets 401 signs in again, and one that gets 400 does not.
func TestADamagedJWTIsAnUnknownKey(t *testing.T) {
	p, whole := withIssuer(t), signer.Sign(alice.With("pad", strings.Repeat("x", MaxKey)))
	for _, token := range []string{whole[:MaxKey+1], whole[:strings.LastIndex(whole, ".")], whole + ".", whole + ", Bearer " + whole} {
		want(t, p, call(token, "/"), KeyUnknown)
	}
	want(t, p, call(strings.Repeat("e", MaxKey+1), "/"), BadRequest)
}
