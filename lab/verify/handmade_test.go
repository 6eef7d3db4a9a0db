package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

// epoch begins an hour. The tests count milliseconds from it.
const epoch = 1_800_000_000

func ms(n int64) int64 { return epoch*1e9 + n*1e6 }

// The keys, gates and routes of a handmade record.
const (
	acmeKey, otherAcmeKey, strictKey, expiringKey, revokedKey, unknownKey = 0, 1, 10, 20, 30, 99
	east, west                                                            = 0, 1
	getOrders, deleteOrders, postAdmin, malformed                         = 0, 1, 2, 3
)

const noDeletes = `forbid (principal, action == Action::"DELETE", resource);`

// hand writes a record by hand. At version 1, acme allows by default and strict does not.
type hand struct {
	record.Setup
	record.Events
	calls  []*record.Call
	stalls []Stall
}

func newHand() *hand {
	return &hand{Setup: record.Setup{
		Seed: 7, Version: 1,
		Policy: record.Edits{putTenant("acme", true), putTenant("strict", false)},
		Keys: []record.KeyRange{
			{First: acmeKey, Count: 10, Tenant: "acme", Scopes: []string{"read"}},
			{First: strictKey, Count: 10, Tenant: "strict", Scopes: []string{"write"}},
			{First: expiringKey, Count: 1, Tenant: "acme", Expires: epoch + 5},
			{First: revokedKey, Count: 1, Tenant: "acme", Revoked: true},
		},
		Gates: []string{"east/gate-0", "west/gate-0"},
		Routes: []record.Route{
			{Method: "GET", URI: "/orders?page=2", Path: "/orders"}, {Method: "DELETE", URI: "/orders/7"},
			{Method: "POST", URI: "/admin"}, {Method: "GET", URI: "/a%2Fb", Malformed: true},
		},
		Addresses: []string{"10.0.0.1", "10.1.0.1", "2001:db8::1"},
		Attrs:     []map[string]string{{}, {"currency": "usd"}},
	}}
}

func putTenant(id string, allow bool) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: id, AllowByDefault: allow}}}
}

func suspend(id string, on bool) *tollgatev1.Change {
	ref := &tollgatev1.TenantRef{Id: id}
	return pick(on, &tollgatev1.Change{Kind: &tollgatev1.Change_SuspendTenant{SuspendTenant: ref}},
		&tollgatev1.Change{Kind: &tollgatev1.Change_ResumeTenant{ResumeTenant: ref}})
}

func putRule(tenant, id, text string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: &tollgatev1.Rule{Tenant: tenant, Id: id, Cedar: text}}}
}

func deleteRule(tenant, id string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteRule{DeleteRule: &tollgatev1.RuleRef{Tenant: tenant, Id: id}}}
}

func putKey(key uint32, tenant string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: &tollgatev1.Key{Id: record.KeyID(7, key), Tenant: tenant}}}
}

func revoke(key uint32) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeKey{RevokeKey: &tollgatev1.KeyRef{Id: record.KeyID(7, key)}}}
}

func putLimit(name string, units uint64, seconds uint32, narrow ...func(*tollgatev1.Limit)) *tollgatev1.Change {
	l := &tollgatev1.Limit{Tenant: "acme", Name: name, Limit: units, WindowSeconds: seconds}
	for _, f := range narrow {
		f(l)
	}
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}}
}

func (h *hand) initially(edits ...*tollgatev1.Change) { h.Policy = append(h.Policy, edits...) }

// attempt is answered at a time, 100 ms after it was sent. Version 0 leaves its outcome unknown.
func attempt(answered int64, version uint64) record.Attempt {
	a := record.Attempt{Node: "east/keeper-0", Sent: ms(answered - 100), Answered: ms(answered), Version: version}
	if version > 0 {
		a.Outcome = record.Saved
	}
	return a
}

func (h *hand) change(answered int64, version uint64, edits ...*tollgatev1.Change) *record.Change {
	h.Changes = append(h.Changes, record.Change{
		ID: fmt.Sprint("change-", len(h.Changes)), Edits: edits,
		Keys: []uint32{acmeKey, otherAcmeKey, unknownKey}, Attempts: []record.Attempt{attempt(answered, version)},
	})
	return &h.Changes[len(h.Changes)-1]
}

// session starts session 1, which lasts until 60 s.
func (h *hand) session(answered int64, version uint64) {
	h.Sessions = append(h.Sessions, record.Session{Number: 1, Key: acmeKey, Attempt: attempt(answered, version), ID: 77, Expires: ms(60_000)})
}

func (h *hand) end(answered int64, version uint64) {
	h.Ends = append(h.Ends, record.SessionEnd{Number: 1, Key: acmeKey, Attempt: attempt(answered, version)})
}

func (h *hand) fault(at int64, verb, target string) {
	h.Faults = append(h.Faults, record.Fault{Verb: verb, Targets: []string{target}, Began: ms(at), Done: ms(at)})
}

// call is a GET to east with acme's key, allowed 1 ms later, until it is made into something else.
type call struct{ *record.Call }

func (h *hand) call(sent int64, version uint64) call {
	c := &record.Call{Scheduled: ms(sent), Sent: ms(sent), Answered: ms(sent + 1), Status: 200, Version: version, Tenant: record.DigestOf("acme")}
	h.calls = append(h.calls, c)
	return call{c}
}

func (c call) at(gate uint32) call     { c.Gate = gate; return c }
func (c call) key(key uint32) call     { c.Key = key; return c }
func (c call) route(route uint32) call { c.Route = route; return c }
func (c call) token(v uint64) call     { c.Token = v; return c }
func (c call) took(n int64) call       { c.Answered = c.Sent + n*1e6; return c }
func (c call) inSession() call         { c.Session, c.SessionID = 1, 77; return c }

func (c call) got(r record.Reason) call {
	if c.Status, c.Reason = r.Status(), r; r != record.None {
		c.Tenant, c.SessionID, c.Windows = 0, 0, nil
	}
	if c.Status == 400 || c.Status == 503 {
		c.Version = 0
	}
	return c
}

func (c call) charged(name string, second int64) call {
	c.Windows = append(c.Windows, record.Window{Limit: record.DigestOf(name), Start: epoch + second})
	return c
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// verify writes the record, dealing its calls to two files, and verifies it.
func (h *hand) verify(t testing.TB) *Report {
	dir := t.TempDir()
	events := must(record.NewEventWriter(dir, "a"))
	for _, c := range h.Changes {
		events.Change(c)
	}
	for _, s := range h.Sessions {
		events.Session(s)
	}
	for _, e := range h.Ends {
		events.End(e)
	}
	for _, f := range h.Faults {
		events.Fault(f)
	}
	for _, s := range h.Settlements {
		events.Settlement(s)
	}
	calls := []*record.CallWriter{must(record.NewCallWriter(dir, "a")), must(record.NewCallWriter(dir, "b"))}
	for i, c := range h.calls {
		calls[i%2].Write(c)
	}
	if err := errors.Join(record.WriteSetup(dir, &h.Setup), events.Close(), calls[0].Close(), calls[1].Close()); err != nil {
		t.Fatal(err)
	}
	return must(Run(t.Context(), dir, Options{Watch: []string{"acme"}, Stalls: h.stalls}))
}

// expect fails unless exactly these promises are broken.
func expect(t *testing.T, r *Report, broken ...Promise) {
	t.Helper()
	var text strings.Builder
	r.Print(&text)
	if !slices.Equal(r.Broken(), broken) {
		t.Errorf("want %q broken:\n%s", broken, &text)
	}
}

// pick returns a for the record that keeps its promise, and b for its twin.
func pick[T any](good bool, a, b T) T {
	if good {
		return a
	}
	return b
}
