package store

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

func TestAReopeningGrantsEachWindowOnceHoweverItsStepsAreRepeated(t *testing.T) {
	r := openDealt(t)
	r.saves(putTenant("a"))
	for _, name := range []string{"x", "y", "z"} {
		r.saves(edit("", `{"putLimit":{"tenant":"a","name":%q,"limit":100,"windowSeconds":86400}}`, name))
	}
	step := func(name *nodev1.Reopening, c *nodev1.BankCommand, want int64) {
		t.Helper()
		if got := r.do(&nodev1.Command{Reopening: name, Kind: &nodev1.Command_Bank{Bank: c}}); got.Refusal != nil || got.Granted != want {
			t.Errorf("%v under %v: %d units have been granted, and not %d; refusal: %v", c, name, got.Granted, want, got.Refusal)
		}
	}
	day := book.Period(86400).At(book.Time(r.time))
	restart := func(accounts ...uint32) *nodev1.BankCommand {
		g := &nodev1.Grants{FromZero: true}
		for _, id := range accounts { // each tenant has spent all that it has been granted so far
			spent := 100 + r.book.Book().Raise(id, day)
			g.Grants = append(g.Grants, &nodev1.WindowGrant{Account: id, Created: r.book.Book().Account(id).Created, WindowEnd: int64(day.End), Forgiven: spent})
		}
		return &nodev1.BankCommand{Grants: g}
	}
	first := &nodev1.Reopening{Id: "first", Digest: []byte("all")}
	step(first, restart(1), 100)
	zeroed := r.book.Book().Reopening(1, day).ZeroedAt
	step(first, restart(1), 100)
	step(first, restart(1, 2), 200)

	finish := func() Result {
		return r.do(&nodev1.Command{Reopening: first, Kind: &nodev1.Command_Note{Note: "reopen"}})
	}
	if done, again := finish(), finish(); done.Version == 0 || done.Granted != 200 || again != done {
		t.Errorf("it finished with %+v, and then with %+v", done, again)
	}
	step(first, restart(1, 2, 3), 200)
	if r.book.Book().Reopening(1, day).ZeroedAt != zeroed {
		t.Error("a repeat made a window count from zero again")
	}

	step(&nodev1.Reopening{Id: "second", Digest: first.Digest}, restart(1), 100)
	other := r.do(&nodev1.Command{Reopening: &nodev1.Reopening{Id: first.Id, Digest: []byte("one")}, Kind: &nodev1.Command_Bank{Bank: restart(3)}})
	if other.Refusal == nil || other.Refusal.Kind != Conflict {
		t.Errorf("another reopening under the same id got %+v", other)
	}
}
