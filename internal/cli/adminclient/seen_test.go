package adminclient

import (
	"encoding/binary"
	"testing"
)

func TestTwoRowsThatDifferAreRefusedHoweverFarApart(t *testing.T) {
	numbered := func(n int, scopes ...string) Key {
		key := Key{Tenant: "acme", Scopes: scopes, Line: n}
		binary.BigEndian.PutUint64(key.ID[:], uint64(n))
		return key
	}
	const keys = 600_000
	seen := newSeenKeys()
	for n := range keys {
		if err := seen.add(numbered(n)); err != nil {
			t.Fatal(err)
		}
	}
	for n := 0; n < keys; n += 100 {
		if seen.add(numbered(n, "admin")) == nil {
			t.Fatalf("key %d can gain a scope", n)
		} else if err := seen.add(numbered(n)); err != nil {
			t.Fatal(err)
		}
	}
}
