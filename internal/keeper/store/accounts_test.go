package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// putLimit puts a limit of the tenant t, and returns its account.
func (r *rig) putLimit(name string, limit, windowSeconds int) account {
	r.t.Helper()
	r.saves(edit("", `{"putTenant":{"id":"t"}}, {"putLimit":{"tenant":"t","name":%q,"limit":%d,"windowSeconds":%d}}`, name, limit, windowSeconds))
	return r.accounts("t")[name]
}

func (r *rig) deleteLimit(name string) {
	r.saves(edit("", `{"deleteLimit":{"tenant":"t","name":%q}}`, name))
	r.seal()
}

func TestALimitKeepsItsAccountUntilItsLastWindowIsOver(t *testing.T) {
	r := open(t, vfs.NewMem())
	first := r.putLimit("api", 100, 3600)
	if edited := r.putLimit("api", 50, 3600); !sameAccount(edited, first) || edited.Limit != 50 {
		t.Errorf("an edit made %+v of %+v", edited, first)
	}
	if other := r.putLimit("api", 50, 60); other.ID == first.ID {
		t.Error("windows of another length share the account")
	}
	r.pass(59 * time.Minute)
	if back := r.putLimit("api", 50, 3600); !sameAccount(back, first) || !back.InUse() {
		t.Errorf("going back to the first length made %+v of %+v", back, first)
	}

	r.deleteLimit("api")
	if r.book.Book().Account(first.ID).InUse() {
		t.Error("the account of a deleted limit is in use")
	}
	r.pass(30 * time.Minute) // a gate that had not heard may have used this window too
	if other := r.putLimit("other", 1, 1); other.ID == first.ID {
		t.Error("another limit took an account whose window is open")
	}
	if back := r.putLimit("api", 50, 3600); !sameAccount(back, first) {
		t.Errorf("a limit that returned got %+v, and had %+v", back, first)
	}
	r.pass(24 * time.Hour)
	if other := r.putLimit("third", 1, 1); other.ID == first.ID {
		t.Error("another limit took the account of one that had returned")
	}
}

func TestARetiredAccountsIDIsUsedAgain(t *testing.T) {
	r := open(t, vfs.NewMem())
	first := r.putLimit("api", 100, 60)
	r.deleteLimit("api")
	r.pass(20 * time.Minute)
	again := r.putLimit("api", 100, 60)
	if again.ID != first.ID || again.Created == first.Created || again.Born != book.Time(r.time) {
		t.Errorf("a limit that returned after its account retired got %+v, and had %+v", again, first)
	}

	for i := range 100 {
		r.deleteLimit([]string{"api", fmt.Sprint(i - 1)}[min(i, 1)])
		r.pass(20 * time.Minute)
		if a := r.putLimit(fmt.Sprint(i), 1, 60); a.ID != first.ID {
			t.Fatalf("with one limit at a time, the book has grown to account %d", a.ID)
		}
	}
	if a := r.putLimit("api", 100, 60); a.ID == first.ID {
		t.Error("two limits share an account")
	}
}

func TestALimitThatAPlanLosesAndStagesAgainKeepsItsAccount(t *testing.T) {
	r := openDealt(t)
	r.saves(edit("", planOfOne, 1000))
	r.putOnPlan("pro", 0, 1)
	gate, first := r.follower(), r.accounts("t0")["api"]
	r.saves(edit("", `{"putPlan":{"id":"pro"}}`))
	put := edit("", planOfOne, 100)
	r.apply(r.entry(stage(put)))
	gate.catchUp()
	must(t, r.load())
	for _, f := range []*follower{gate, r.follower()} {
		if charged := f.charged(0); len(charged) != 0 {
			t.Errorf("while the limit is only staged, a call is charged to %+v", charged)
		}
	}
	r.saves(put)
	gate.catchUp()
	if a := gate.charged(0)["api"]; !sameAccount(a, first) || a.Limit != 100 || !a.InUse() {
		t.Errorf("putting the plan made %+v of %+v", a, first)
	}
}
