package policy

import (
	"fmt"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAKeysUseIsTakenOnceADayWithItsDay(t *testing.T) {
	p, version := New(Sizes{}), uint64(0)
	put := func(from, to int) {
		keys := new(nodev1.Keys)
		for i := from; i < to; i++ {
			id := HashKey(fmt.Append(nil, i))
			keys.Ids, keys.Profiles, keys.Expiries = append(keys.Ids, id[:]...), append(keys.Profiles, 1), append(keys.Expiries, 0)
		}
		version++
		if err := p.Apply(&nodev1.Update{Version: version, Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}}, Keys: keys}); err != nil {
			t.Fatal(err)
		}
	}
	use := func(on int64) {
		var v Verdict
		p.Identify(&Call{Key: []byte("7")}, on*day, &v)
		if p.RecordUse(&v, on*day); v.Reason != Allowed || v.Tenant != "acme" {
			t.Fatalf("a key that has been used gets %q", v.Reason)
		}
	}
	expect := func(from *Policy, on int64, want string) {
		t.Helper()
		got := ""
		for c := new(UseCursor); !from.TakeUses(c, 100, on*day, false, func(key KeyID, day int64) { got += fmt.Sprint(key == HashKey([]byte("7")), day) }); {
		}
		if got != want {
			t.Errorf("on day %d: got %q, want %q", on, got, want)
		}
	}
	put(0, 10)
	use(100)
	put(0, 20_000) // which writes the key's row again, and rebuilds its shard
	expect(p, 100, "true 100")
	use(100)
	expect(p, 100, "")
	expect(p, 101, "")
	use(102)
	expect(p, 103, "true 102")

	// A copy on disk may be read days later, so it holds no marks.
	use(103)
	restored := New(Sizes{})
	if err := p.SaveRows(func(piece []byte, _ uint64) error { return restored.RestoreRows(piece) }); err != nil {
		t.Fatal(err)
	}
	expect(restored, 110, "")
	expect(p, 103, "true 103")
}
