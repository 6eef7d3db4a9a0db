package jwks

import (
	"testing"

	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

func TestBeforeFormat10OneKeeperMayRotateKeysButNotEmptyThem(t *testing.T) {
	present, _ := jwt.ParseKeySet(jwttest.Set(jwttest.NewKey("EdDSA", "one")))
	next, _ := jwt.ParseKeySet(jwttest.Set(jwttest.NewKey("EdDSA", "two")))
	for want, served := range map[bool]jwt.KeySet{true: next, false: nil} {
		h, s := new(history), Source{Keys: present.String()}
		h.consider(s, Answer{Keys: present})
		if h.consider(s, Answer{Keys: served}).IsSafeUncounted() != want {
			t.Errorf("one keeper may save a set of %d keys: %v", len(served), !want)
		}
	}
}
