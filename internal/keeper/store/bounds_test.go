package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestATenantsTokensAddOnlySoMuch(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}`))
	a, b := &nodev1.Author{Tenant: "a"}, &nodev1.Author{Tenant: "b"}
	put := func(tenant string, from, n int, scopes ...string) *nodev1.Command {
		e := new(nodev1.Edit)
		for i := range n {
			key := &tollgatev1.Key{Id: hexID(from + i), Tenant: tenant, Scopes: scopes}
			e.Changes = append(e.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: key}})
		}
		return &nodev1.Command{Kind: &nodev1.Command_Edit{Edit: e}}
	}
	refuses := func(c *nodev1.Command, words string) {
		t.Helper()
		if got := r.do(c).Refusal; got == nil || !strings.Contains(got.Message, words) || !strings.Contains(got.Message, "ask an operator") {
			t.Fatalf("got %v, want a refusal over %s", got, words)
		}
	}
	for from := 0; from < maxAddedKeys; from += maxKeyReads {
		r.saves(by(a, put("a", from, maxKeyReads)))
	}
	refuses(by(a, put("a", -1, 1)), "100001 keys")
	if r.key(-1) != nil {
		t.Error("a refused key was put")
	}
	r.saves(by(a, put("a", 0, 10, "read")))                       // it may still change its keys,
	r.saves(by(a, edit("", `{"revokeKey":{"id":%q}}`, hexID(0)))) // and revoke them;
	r.saves(put("a", -10, 5))                                     // an operator may add more,
	r.saves(by(b, put("b", -2, 1)))                               // and so may another tenant.

	set := func(n int) []string { return []string{fmt.Sprintf("%0*d", 256-profileBytes-scopeBytes, n)} }
	fit := maxAddedScopes/256 - 1
	for n := range fit {
		r.saves(by(b, put("b", -2, 1, set(n)...)))
	}
	refuses(by(b, put("b", -2, 1, set(fit)...)), "sets of scopes")
	r.saves(by(b, put("b", -3, 1, set(0)...)))

	token := &nodev1.NewToken{Hash: id(1), Token: &tollgatev1.Token{Name: "again", Tenant: "a"}}
	r.saves(&nodev1.Command{Kind: &nodev1.Command_CreateToken{CreateToken: token}})
	r.saves(by(a, put("a", -1, 1)))
}

func TestAdmittedTurnsFollowOneAnother(t *testing.T) {
	r := open(t, vfs.NewMem())
	admit := func(clockAhead time.Duration) Result {
		author := &nodev1.Author{Time: r.time + clockAhead.Milliseconds()}
		return r.do(&nodev1.Command{Author: author, Kind: &nodev1.Command_AdmitNanos{AdmitNanos: int64(time.Second)}})
	}
	for want := time.Duration(0); want <= maxAdmissionWait; want += time.Second {
		if got := admit(0); got.Wait != want || got.Refusal != nil {
			t.Fatalf("got %+v, want a wait of %v", got, want)
		}
	}
	if got := admit(0).Refusal; got == nil || got.Kind != Busy {
		t.Fatalf("past the longest wait: %v", got)
	}
	r.pass(time.Minute)
	if first, second := admit(time.Hour), admit(0); first.Wait != 0 || second.Wait > 2*time.Second || second.Refusal != nil {
		t.Errorf("after a rest, and a request by a wrong clock: %+v, %+v", first, second)
	}
}

func TestARevocationsTurnWaitsForNoEditAndNeitherKindStarvesTheOther(t *testing.T) {
	const turn = 250 * time.Millisecond
	r := open(t, vfs.NewMem())
	edit := func(length time.Duration) time.Duration {
		return r.saves(&nodev1.Command{Author: &nodev1.Author{Time: r.time}, Kind: &nodev1.Command_AdmitNanos{AdmitNanos: int64(length)}}).Wait
	}
	revocation := func() time.Duration {
		return r.saves(&nodev1.Command{Author: &nodev1.Author{Time: r.time}, Kind: &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: int64(turn)}}).Wait
	}
	got := []time.Duration{edit(2 * turn), revocation(), edit(0), revocation(), revocation(), revocation(), edit(turn)}
	// The revocations leave a gap after each of the first two, which is the edit's time. The last edit waits for all that was given.
	if want := []time.Duration{0, 0, 3 * turn, 2 * turn, 4 * turn, 5 * turn, 6 * turn}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the waits were %v; want %v", got, want)
	}
}

// One tenant fills both of its windows at each of five keepers.
func TestATenantsLargeRevocationDoesNotWaitForAnothersFlood(t *testing.T) {
	const turn = int64(300 * time.Millisecond)
	r := open(t, vfs.NewMem())
	by := func(tenant string) *nodev1.Author { return &nodev1.Author{Time: r.time, Tenant: tenant} }
	revocation := &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: turn}
	for range 5 {
		r.saves(&nodev1.Command{Author: by("flood"), Kind: &nodev1.Command_AdmitNanos{AdmitNanos: turn}})
		r.saves(&nodev1.Command{Author: by("flood"), Kind: revocation})
	}
	if wait := r.saves(&nodev1.Command{Author: by("honest"), Kind: revocation}).Wait; wait >= time.Second {
		t.Errorf("an honest revocation waits for %v", wait)
	}
}

// One tenant asks for turns of both kinds whenever it may, and a turn is long, as while a gate is short of lease.
func TestOneTenantNeverHoldsMoreThanATurnOfEachKind(t *testing.T) {
	for _, turn := range []time.Duration{maxHeld / 8, maxHeld, 3 * maxHeld} {
		r := open(t, vfs.NewMem())
		given := map[bool]time.Duration{}
		const step, steps = 50 * time.Millisecond, 200
		for range steps {
			for _, revocation := range []bool{true, false} { // edits are held only while revocations have turns
				c := &nodev1.Command{Author: &nodev1.Author{Time: r.time, Tenant: "flood"}, Kind: &nodev1.Command_AdmitNanos{AdmitNanos: int64(turn)}}
				if revocation {
					c.Kind = &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: int64(turn)}
				}
				for range 2 {
					if got := r.saves(c); !got.AskAgain {
						given[revocation] += turn
					} else if got.Wait <= 0 {
						t.Fatalf("it is to ask again in %v", got.Wait)
					}
				}
			}
			now, most := time.Duration(r.time)*time.Millisecond, max(turn, maxHeld)
			if edit, revocation := r.AdmittedAhead(now), waitFor(r.head.Load().RevocationsAdmittedUntil, now); edit > 3*most || revocation > 2*most {
				t.Fatalf("behind turns of %v, another's edit would wait %v, and its revocation %v", turn, edit, revocation)
			}
			r.pass(step)
		}
		if given[false] < steps*step/4 || given[true] < steps*step/4 {
			t.Errorf("with turns of %v, its edits got only %v, and its revocations %v", turn, given[false], given[true])
		}
	}
}

func TestATenantsEditsArePutOffOnlyWhileRevocationsHaveTurns(t *testing.T) {
	r := open(t, vfs.NewMem())
	by := func(tenant string) *nodev1.Author { return &nodev1.Author{Time: r.time, Tenant: tenant} }
	secondIsPutOff := func() bool {
		edit := &nodev1.Command{Author: by("a"), Kind: &nodev1.Command_AdmitNanos{AdmitNanos: int64(maxHeld)}}
		r.saves(edit)
		return r.saves(edit).AskAgain
	}
	before := secondIsPutOff()
	r.saves(&nodev1.Command{Author: by("b"), Kind: &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: int64(maxHeld)}})
	during := secondIsPutOff()
	r.pass(2 * revocationsLinger)
	if after := secondIsPutOff(); before || !during || after {
		t.Errorf("before, during and after a revocation's turn: %v, %v, %v", before, during, after)
	}
}

func TestATenantsTurnsEndThoughTheLogsTimeStandsStill(t *testing.T) {
	r := open(t, vfs.NewMem())
	ask := func(behind time.Duration) Result {
		return r.saves(&nodev1.Command{Author: &nodev1.Author{Time: r.time - behind.Milliseconds(), Tenant: "a"}, Kind: &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: int64(maxHeld)}})
	}
	if first, second, third := ask(30*time.Second), ask(30*time.Second), ask(29*time.Second); first.AskAgain || !second.AskAgain || third.AskAgain {
		t.Errorf("got %+v, %+v and %+v; want only the second put off", first, second, third)
	}
}

// The turns of five tenants are all that the nodes can apply in that time, and nothing says which of the six is honest.
func TestATenantsLargeRevocationDoesNotWaitForTheFloodsOfSeveral(t *testing.T) {
	if knownbug.Shows(t, "K16", "an honest revocation waits for") {
		return
	}
	const turn = int64(300 * time.Millisecond)
	r := open(t, vfs.NewMem())
	by := func(tenant any) *nodev1.Author { return &nodev1.Author{Time: r.time, Tenant: fmt.Sprint(tenant)} }
	revocation := &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: turn}
	for tenant := range 5 {
		r.saves(&nodev1.Command{Author: by(tenant), Kind: &nodev1.Command_AdmitNanos{AdmitNanos: turn}})
		r.saves(&nodev1.Command{Author: by(tenant), Kind: revocation})
	}
	if wait := r.saves(&nodev1.Command{Author: by("honest"), Kind: revocation}).Wait; wait >= time.Second {
		t.Errorf("an honest revocation waits for %v", wait)
	}
}

func TestAReadStopsWhenItsReaderLeaves(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	r.saves(importing("i", "a", 0, 10_000))
	ctx, leave := context.WithCancel(t.Context())
	rows := 0
	err := r.ViewUntil(ctx, func(v *View) error {
		for range v.under(keys.row()) {
			rows++
			leave()
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) || rows == 10_000 {
		t.Errorf("it read %d rows, and got %v", rows, err)
	}
}

func TestEditsThatRaceCannotPassTheBoundOnUnknownIDs(t *testing.T) {
	r := open(t, vfs.NewMem())
	revoke := func(actor string, unknown uint32) *Refusal {
		c := by(&nodev1.Author{Actor: actor}, edit("", `{"revokeKey":{"id":%q}}`, hexID(1)))
		c.GetEdit().Revocations = &nodev1.Revocations{Unknown: unknown}
		return r.do(c).Refusal
	}
	if first, second := revoke("ann", MaxUnknownRevocations), revoke("ann", 1); first != nil || second == nil || second.Kind != Busy {
		t.Errorf("got %v, and then %v", first, second)
	}
	if known, another := revoke("ann", 0), revoke("bob", 1); known != nil || another != nil {
		t.Errorf("a known key got %v, and another actor %v", known, another)
	}
}

// Past its bound, an author may revoke one unknown id for each live key. Edits that race all count the same keys as live.
func TestEditsThatRaceCannotSpendTheSameKeysTwice(t *testing.T) {
	r := open(t, vfs.NewMem())
	revoke := func(found *nodev1.Revocations) *Refusal {
		c := by(&nodev1.Author{Actor: "ann"}, edit("", `{"revokeKey":{"id":%q}}`, hexID(1)))
		c.GetEdit().Revocations = found
		return r.do(c).Refusal
	}
	revoke(&nodev1.Revocations{Unknown: MaxUnknownRevocations})
	racing := &nodev1.Revocations{Known: 10_000, Unknown: 10_000, UnknownBefore: MaxUnknownRevocations}
	if first, second := revoke(racing), revoke(racing); first != nil || second == nil || second.Kind != Busy {
		t.Errorf("got %v, and then %v", first, second)
	}
	if refusal := revoke(&nodev1.Revocations{Known: 10_000}); refusal != nil {
		t.Errorf("an edit with no unknown id got %v", refusal)
	}
}

func TestRemovingARuleCostsByItsWeight(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	put := edit("first", `{"putRule":{"tenant":"a","id":"r","weight":100000}}`)
	r.saves(put)
	r.view(func(v *View) {
		if cost := v.StateCost(edit("", `{"deleteRule":{"tenant":"a","id":"r"}}`), time.Hour); cost < time.Millisecond {
			t.Errorf("deleting it costs %v", cost)
		}
		if cost := v.StateCost(put, time.Hour); cost != 0 {
			t.Errorf("a repeat costs %v more than the first try", cost)
		}
	})
}

func TestATenantsRulesWeighOnlySoMuch(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	put := func(id string, tenths uint64) *nodev1.Command {
		return edit("", `{"putRule":{"tenant":"a","id":%q,"weight":%d}}`, id, weightKind.most/10*tenths)
	}
	r.saves(by(tenantA, put("1", 8)))
	if got := r.do(by(tenantA, put("2", 2))).Refusal; got == nil || !strings.Contains(got.Message, "weight") {
		t.Fatalf("past the tenant's cap: %v", got)
	}
	r.saves(by(tenantA, put("1", 7))) // a rule that is replaced gives its weight back
	r.saves(by(tenantA, put("2", 2)))
	r.saves(put("an operator's", 1))
}

func TestATenantHasOnlySoManyShadowRules(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	put := func(id uint64, shadow bool) *nodev1.Command {
		return edit("", `{"putRule":{"tenant":"a","id":"%d","shadow":%v}}`, id, shadow)
	}
	for id := range shadowKind.most {
		r.saves(put(id, true))
	}
	r.saves(put(1000, false))
	if got := r.do(put(1000, true)).Refusal; got == nil || !strings.Contains(got.Message, "101 shadow rules") {
		t.Fatalf("past the cap: %v", got)
	}
	r.saves(put(0, false)) // enforcing one makes room
	r.saves(put(1000, true))
	r.view(func(v *View) {
		if n := len(v.ShadowRules("a")); n != 100 {
			t.Errorf("%d are listed", n)
		}
	})
}
