package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// putLimit puts a limit of the tenant t, and returns its account.
func (r *rig) putLimit(name string, limit, windowSeconds int) account.Account {
	r.t.Helper()
	r.saves(edit("", `{"putTenant":{"id":"t"}}, {"putLimit":{"tenant":"t","name":%q,"limit":%d,"windowSeconds":%d}}`, name, limit, windowSeconds))
	accounts := r.accounts("t")
	return accounts[slices.IndexFunc(accounts, func(a LimitAccount) bool { return a.Name == name })].Account
}

func (r *rig) deleteLimit(name string) {
	r.saves(edit("", `{"deleteLimit":{"tenant":"t","name":%q}}`, name))
	r.seal()
}

// seal does what a leader does a moment after each change.
func (r *rig) seal() {
	s := &nodev1.Seal{Epoch: r.Ledger().Deal.Epoch, Through: r.Ledger().LastUnsealed, Horizon: r.time + account.Lead.Milliseconds()}
	r.apply(r.entry(&nodev1.Command{Kind: &nodev1.Command_Quota{Quota: &nodev1.QuotaCommand{Seal: s}}}))
}

func (r *rig) accounts(tenant string) (accounts []LimitAccount) {
	r.view(func(v *View) { accounts = v.Accounts(tenant, history) })
	return accounts
}

// An account is known by its ID and the entry that made it. Gates keep what a window has spent for as long as those stay the same.
func sameAccount(a, b account.Account) bool { return a.ID == b.ID && a.Created == b.Created }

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
	if back := r.putLimit("api", 50, 3600); !sameAccount(back, first) || back.Closes != 0 {
		t.Errorf("going back to the first length made %+v of %+v", back, first)
	}

	r.deleteLimit("api")
	if r.ledger.Account(first.ID).Closes == 0 {
		t.Error("gates would go on opening the windows of a deleted limit")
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
	if again.ID != first.ID || again.Created == first.Created || !again.Predates(again.Period.At(epoch)) {
		t.Errorf("a limit that returned after its account retired got %+v, and had %+v", again, first)
	}

	for i := range 100 {
		r.deleteLimit([]string{"api", fmt.Sprint(i - 1)}[min(i, 1)])
		r.pass(20 * time.Minute)
		if a := r.putLimit(fmt.Sprint(i), 1, 60); a.ID != first.ID {
			t.Fatalf("with one limit at a time, the ledger has grown to account %d", a.ID)
		}
	}
	if a := r.putLimit("api", 100, 60); a.ID == first.ID {
		t.Error("two limits share an account")
	}
}

// Gates keep the books of the old account for a while yet, so its ID cannot be used again.
func TestALimitThatReturnsAfterItsAccountLapsedGetsAnother(t *testing.T) {
	r := open(t, vfs.NewMem())
	first := r.putLimit("api", 100, 60)
	r.deleteLimit("api")
	r.pass(10 * time.Minute)
	second := r.putLimit("api", 100, 60)
	if second.ID == first.ID || !second.Predates(second.Period.At(epoch)) {
		t.Errorf("a limit that returned after its account lapsed got %+v, and had %+v", second, first)
	}
	r.pass(10 * time.Minute)
	must(t, r.load())
	if other := r.putLimit("other", 1, 60); other.ID != first.ID {
		t.Errorf("the lapsed account %d has retired, and a new limit got %d", first.ID, other.ID)
	}
	if kept := r.putLimit("api", 50, 60); !sameAccount(kept, second) {
		t.Errorf("the retirement of its old account gave the limit %+v, in place of %+v", kept, second)
	}
}

func TestStagingLeavesTheTermsOfAnAccountAlone(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(edit("", planOfOne, 1000))
	r.putOnPlan("pro", 0, 1)
	gate, first := r.follower(), r.accounts("t0")[0].Account
	r.saves(edit("", `{"putPlan":{"id":"pro"}}`))
	put := edit("", planOfOne, 100)
	r.apply(r.entry(stage(put)))
	gate.catchUp()
	must(t, r.load())
	for _, a := range []account.Account{*r.ledger.Account(first.ID), gate.table.Account(first.ID), r.follower().table.Account(first.ID)} {
		if a.Limit != 1000 || a.Slot == first.Slot || a.Closes <= staged {
			t.Errorf("staging made %+v of %+v", a, first)
		}
	}
	r.saves(put)
	gate.catchUp()
	if a := gate.charged(0)["api"]; !sameAccount(a, first) || a.Limit != 100 || a.Closes != 0 {
		t.Errorf("putting the plan made %+v of %+v", a, first)
	}
}
