package adminclient

import (
	"encoding/binary"
	"testing"
)

func TestEveryKeyThatMayBeUnsavedIsRememberedAndFewMore(t *testing.T) {
	numbered := func(n int, tenant string) Key {
		key := Key{Tenant: tenant, Line: n}
		binary.BigEndian.PutUint64(key.ID[:], uint64(n))
		return key
	}
	const unsaved = batchesAhead * batchKeys
	recent := newRecentKeys()
	for n := range 2*generation + batchKeys {
		if err := recent.add(numbered(n, "acme")); err != nil {
			t.Fatal(err)
		} else if n >= unsaved && n%100 == 0 && recent.add(numbered(n-unsaved, "globex")) == nil {
			t.Fatalf("after key %d, key %d can change its tenant", n, n-unsaved)
		}
	}
	if held := len(recent.newer) + len(recent.older); held > 2*generation {
		t.Errorf("it holds %d keys", held)
	}
}
