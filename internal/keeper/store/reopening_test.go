package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAReopeningGrantsEachWindowOnceHoweverItsStepsAreRepeated(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	for _, name := range []string{"x", "y", "z"} {
		r.saves(edit("", `{"putLimit":{"tenant":"a","name":%q,"limit":100,"windowSeconds":86400}}`, name))
	}
	step := func(name *nodev1.Reopening, c *nodev1.QuotaCommand, want int64) {
		t.Helper()
		if got := r.do(&nodev1.Command{Reopening: name, Kind: &nodev1.Command_Quota{Quota: c}}); got.Refusal != nil || got.Granted != want {
			t.Errorf("%v under %v: %d units have been granted, and not %d; refusal: %v", c, name, got.Granted, want, got.Refusal)
		}
	}
	restart := func(accounts ...uint32) *nodev1.QuotaCommand { return &nodev1.QuotaCommand{Restart: accounts} }
	first := &nodev1.Reopening{Id: "first", Digest: []byte("all")}
	step(first, restart(1), 100)
	created := r.ledger.Account(1).Created
	step(first, restart(1), 100)
	step(first, restart(1, 2), 200)

	finish := func() Result {
		return r.do(&nodev1.Command{Reopening: first, Kind: &nodev1.Command_Note{Note: "reopen"}})
	}
	if done, again := finish(), finish(); done.Version == 0 || done.Granted != 200 || again != done {
		t.Errorf("it finished with %+v, and then with %+v", done, again)
	}
	step(first, restart(1, 2, 3), 200)
	if r.ledger.Account(1).Created != created {
		t.Error("a repeat made a window count from zero again")
	}

	step(&nodev1.Reopening{Id: "second", Digest: first.Digest}, restart(1), 100)
	other := r.do(&nodev1.Command{Reopening: &nodev1.Reopening{Id: first.Id, Digest: []byte("one")}, Kind: &nodev1.Command_Quota{Quota: restart(3)}})
	if other.Refusal == nil || other.Refusal.Kind != Conflict {
		t.Errorf("another reopening under the same id got %+v", other)
	}
}
