package jwks

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// Before format 10, one of several keepers saves a set if and only if IsSafeUncounted says that it may.

func TestAProviderCanWithdrawItsLastKeyBeforeFormat10(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, isLast bool) {
		if isLast && knownbug.Shows(t, "TL1", "the withdrawn key stays trusted") {
			return
		}
		setOf, left := newKeySets(), "b"
		if isLast {
			left = ""
		}
		present := setOf("a" + left)
		h, source := new(history), Source{Keys: present.String()}
		h.consider(source, Answer{Keys: present})
		if !h.consider(source, Answer{Keys: setOf(left)}).IsSafeUncounted() {
			t.Error("the withdrawn key stays trusted")
		}
	})
}

// The provider withdrew the key a before its issuer was put, and one keeper's cache still serves it.
func TestAStaleCacheBringsBackNoWithdrawnKeyBeforeFormat10(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hidesItsAge bool) {
		if hidesItsAge && knownbug.Shows(t, "TB5", "one keeper saves the withdrawn key") {
			return
		}
		setOf := newKeySets()
		source, stale := Source{Keys: setOf("b").String(), SavedAt: time.Now()}, Answer{Keys: setOf("a"), Age: time.Hour}
		if hidesItsAge {
			stale.Age = 0
		}
		if new(history).consider(source, stale).IsSafeUncounted() {
			t.Error("one keeper saves the withdrawn key")
		}
	})
}
