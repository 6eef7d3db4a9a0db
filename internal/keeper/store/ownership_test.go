package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

var tenantA = &nodev1.Author{Actor: "token:a", Tenant: "a"}

// keyed makes an edit in which K1, K2 and so on stand for the ids of keys.
func keyed(changes string) *nodev1.Command {
	for n := range 10 {
		changes = strings.ReplaceAll(changes, fmt.Sprint("K", n), hexID(n))
	}
	return edit("", "%s", changes)
}

func TestATenantsTokenLeavesAloneWhatIsAnOperators(t *testing.T) {
	for changes, allowed := range map[string]bool{
		`{"deleteRule":{"tenant":"a","id":"own"}}`:                     true,
		`{"deleteRule":{"tenant":"a","id":"imposed"}}`:                 false,
		`{"deleteRule":{"tenant":"a","id":"taken-over"}}`:              false,
		`{"putRule":{"tenant":"a","id":"imposed","byTenant":true}}`:    false,
		`{"putKey":{"id":"K2","tenant":"a","scopes":["read"]}}`:        true,
		`{"putKey":{"id":"K2","tenant":"a","scopes":["read","root"]}}`: false,
		`{"putKey":{"id":"K1","tenant":"a"}}`:                          false,
		`{"putKey":{"id":"K2","tenant":"a","replaces":"K1"}}`:          false,
		`{"expireKey":{"id":"K1"}}`:                                    false,
		`{"expireKey":{"id":"K1","expiresAt":"2041-01-01T00:00:00Z"}}`: false,
		`{"expireKey":{"id":"K1","expiresAt":"2039-01-01T00:00:00Z"}}`: true,
		`{"expireKey":{"id":"K1","keepSooner":true}}`:                  true,
		`{"revokeKey":{"id":"K1"}}`:                                    true,
	} {
		r := open(t, vfs.NewMem())
		r.saves(keyed(`{"putTenant":{"id":"a"}}, {"reserveScope":{"scope":"root"}}, {"putRule":{"tenant":"a","id":"imposed"}},
			{"putKey":{"id":"K1","tenant":"a","scopes":["root"],"expiresAt":"2040-01-01T00:00:00Z"}}`))
		r.saves(by(tenantA, keyed(`{"putRule":{"tenant":"a","id":"own"}}, {"putRule":{"tenant":"a","id":"taken-over"}}`)))
		r.saves(keyed(`{"putRule":{"tenant":"a","id":"taken-over","byTenant":true}}`)) // as an operator who listed it would send it
		if got := r.do(by(tenantA, keyed(changes))).Refusal; (got == nil) != allowed || got != nil && got.Kind != Forbidden {
			t.Errorf("%s: %v", changes, got)
		}
		r.saves(keyed(changes))
	}
}

func TestATenantCannotLeaveAnOperatorNoRoomForARule(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	put := func(id, size int) *nodev1.Command {
		return edit("", `{"putRule":{"tenant":"a","id":"%d","cedar":"%s"}}`, id, strings.Repeat("x", size))
	}
	for size := int(textKind.most); size > 0; size /= 2 {
		r.do(by(tenantA, put(size, size)))
	}
	r.saves(put(0, 16<<10))
}

// verdict decides a call by a key, as a gate would.
func (r *rig) verdict(key int) *policy.Verdict {
	p := policy.New(policy.Sizes{})
	defer p.Close()
	r.view(func(v *View) { must(r.t, p.Load(v.Excerpt(id(key), nil))) })
	return decide(p, id(key), nil, epoch)
}

func rotation(from, to int) *nodev1.Command {
	return by(tenantA, edit("", `{"putKey":{"id":%q,"tenant":"a","replaces":%q}}`, hexID(to), hexID(from)))
}

func TestARuleFollowsItsKeyThroughRotations(t *testing.T) {
	escaped := fmt.Sprintf(`\u{%x}\x%x%s`, hexID(0)[0], hexID(0)[1], hexID(0)[2:])
	for _, c := range []struct {
		tenant, cedar string
		heir, other   policy.Reason
	}{
		{"a", `forbid (principal == Key::"OLD", action, resource);`, policy.Rule, policy.Allowed},
		{"", `forbid (principal in Key::"OLD", action, resource);`, policy.Rule, policy.Allowed},
		{"a", `forbid (principal, action, resource) when { [Key::"OLD"].contains(principal) };`, policy.Rule, policy.Allowed},
		{"a", `forbid (principal, action, resource) unless { principal == Key::"OLD" };`, policy.Allowed, policy.Rule},
		{"a", `forbid (principal, action, resource) when { resource.depth + 1 > 0 && principal == Key::"OLD" };`, policy.Rule, policy.Allowed},
		{"a", `forbid (principal == Key::"` + escaped + `", action, resource);`, policy.Rule, policy.Allowed},
	} {
		const rotations = 2 * maxFormerIDs
		r := open(t, vfs.NewMem())
		r.saves(edit("", `{"putTenant":{"id":"a","allowByDefault":true}}, {"putKey":{"id":%q,"tenant":"a"}}, {"putKey":{"id":%q,"tenant":"a"}}`, hexID(0), hexID(-1)))
		for n := range 20 { // enough that rules are found by their guards
			r.saves(edit("", `{"putRule":{"tenant":%q,"id":"%d","cedar":"forbid (principal == Key::\"%s\", action, resource);"}}`, c.tenant, n, hexID(1000+n)))
		}
		r.saves(edit("", `{"putRule":{"tenant":%q,"id":"r","cedar":%q}}`, c.tenant, strings.ReplaceAll(c.cedar, "OLD", hexID(0))))
		for n := range rotations {
			r.saves(rotation(n, n+1))
		}
		putAgain := `{"putKey":{"id":%q,"tenant":"a","scopes":["s"]}}`
		imported := importing("i", "a", 0, 100)
		for step, command := range map[string]*nodev1.Command{
			"nothing":         edit("", ``),
			"a tenant's put":  by(tenantA, edit("", putAgain, hexID(rotations))),
			"an operator's":   edit("", putAgain, hexID(rotations)),
			"an import":       imported,
			"another replace": rotation(-1, rotations),
		} {
			r.saves(command)
			if heir, other := r.verdict(rotations).Reason, r.verdict(-1).Reason; heir != c.heir || other != c.other {
				t.Errorf("%s after %s: the new key gets %q, and another %q", c.cedar, step, heir, other)
			}
		}
	}
}

func TestARotationLeavesAKeysLimitAsItIsAndChargesIt(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a","allowByDefault":true}}, {"putKey":{"id":"K1","tenant":"a"}}, {"putKey":{"id":"K9","tenant":"a"}}`))
	r.saves(edit("", `{"putLimit":{"tenant":"a","name":"l","limit":5,"windowSeconds":60,"key":%q}}`, strings.ToUpper(hexID(1))))
	limitRow := func() (row string) {
		r.view(func(v *View) {
			value, _ := v.get(limits.named("a", "l"))
			row = string(value)
		})
		return row
	}
	before := limitRow()
	r.saves(rotation(1, 2))
	r.saves(rotation(9, 8))
	for key, want := range map[int]int{1: 1, 2: 1, 8: 0} {
		if got := len(r.verdict(key).Limits); got != want {
			t.Errorf("key %d is charged to %d limits", key, got)
		}
	}
	if limitRow() != before {
		t.Error("the limit was rewritten")
	}

	r.saves(keyed(`{"revokeKey":{"id":"K2"}}, {"revokeKey":{"id":"K8"}}`))
	if r.do(rotation(2, 3)).Refusal == nil {
		t.Error("a tenant passed on what was bound to a revoked key")
	}
	r.saves(rotation(8, 7))
	r.saves(by(nil, rotation(2, 3)))
}

func TestAKeyInheritsFromOnlySoMany(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a"}}, {"putKey":{"id":"K0","tenant":"a"}}`))
	for n := range maxFormerIDs + 1 {
		r.saves(edit("", `{"putLimit":{"tenant":"a","name":"l%d","limit":5,"windowSeconds":60,"key":%q}}`, n, hexID(n)))
		if got := r.do(rotation(n, n+1)).Refusal; (got != nil) != (n == maxFormerIDs) {
			t.Fatalf("rotation %d: %v", n, got)
		}
	}
	r.saves(edit("", `{"deleteLimit":{"tenant":"a","name":"l0"}}`))
	r.saves(rotation(maxFormerIDs, maxFormerIDs+1))
}

func TestReplacingAStrangersKeySaysNothingOfItsScopes(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}, {"reserveScope":{"scope":"root"}}`))
	missing := r.do(rotation(1, 2)).Refusal
	r.saves(keyed(`{"putKey":{"id":"K1","tenant":"b","scopes":["root"]}}`))
	if strangers := r.do(rotation(1, 2)).Refusal; *strangers != *missing {
		t.Errorf("a stranger's key gets %q, and a missing one %q", strangers, missing)
	}
}

const exemptK1 = `{"putRule":{"id":"r","cedar":"forbid (principal, action, resource) unless { principal == Key::\"K1\" };"}}`

func TestATenantCannotClaimAnIDThatARuleForAllTenantsNames(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}, {"putKey":{"id":"K2","tenant":"b"}}, ` + exemptK1))
	claim := func(key string) *Refusal {
		return r.do(by(tenantA, keyed(`{"putKey":{"id":"`+key+`","tenant":"a"}}`))).Refusal
	}
	if named, strangers := claim("K1"), claim("K2"); named == nil || named.Message != strings.ReplaceAll(strangers.Message, hexID(2), hexID(1)) {
		t.Fatalf("the named id gets %v, and a stranger's key %v", named, strangers)
	}
	r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a"}}`))
	if got := claim("K1"); got != nil {
		t.Errorf("once an operator has given it the key: %v", got)
	}
}

// The tenant claims the id before the rule is written, and names it in a rule of its own, so that a rotation passes it on.
func TestAKeyStopsStandingForOneThatHasGoneToAnotherTenant(t *testing.T) {
	for name, realKey := range map[string]*nodev1.Command{"put": keyed(`{"putKey":{"id":"K1","tenant":"b"}}`), "imported": importing("i", "b", 0, 2)} {
		r := open(t, vfs.NewMem())
		r.saves(keyed(`{"putTenant":{"id":"a","allowByDefault":true}}, {"putTenant":{"id":"b","allowByDefault":true}}`))
		r.saves(by(tenantA, keyed(`{"putKey":{"id":"K1","tenant":"a"}}, {"putRule":{"tenant":"a","id":"r","cedar":"permit (principal == Key::\"K1\", action, resource);"}}`)))
		r.saves(rotation(1, 2))
		r.saves(keyed(exemptK1))
		r.saves(realKey)
		if owner, heir := r.verdict(1).Reason, r.verdict(2).Reason; owner != policy.Allowed || heir != policy.Rule {
			t.Errorf("once the real key is %s it gets %q, and the claimant's key %q", name, owner, heir)
		}
	}
}

func TestTwoRotationsInOneEditShedNothing(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a","allowByDefault":true}}, {"putKey":{"id":"K1","tenant":"a"}}, {"putKey":{"id":"K2","tenant":"a"}},
		{"putRule":{"tenant":"a","id":"r","cedar":"forbid (principal == Key::\"K1\", action, resource);"}}`))
	r.saves(by(tenantA, keyed(`{"putKey":{"id":"K2","tenant":"a","replaces":"K1"}}, {"putKey":{"id":"K3","tenant":"a","replaces":"K2"}}`)))
	if got := r.verdict(3).Reason; got != policy.Rule {
		t.Errorf("the last key gets %q", got)
	}
}

// A key that is rotated away and back is among its own former ids.
func TestAnExcerptKeepsTheExpiryOfAKeyThatInheritsFromItself(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a"}}, {"putKey":{"id":"K1","tenant":"a"}},
		{"putRule":{"tenant":"a","id":"r","cedar":"permit (principal == Key::\"K1\", action, resource);"}}`))
	r.saves(keyed(`{"putKey":{"id":"K2","tenant":"a","replaces":"K1"}}`))
	r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a","replaces":"K2","expiresAt":"2001-01-01T00:00:00Z"}}`))
	excerpt := policy.New(policy.Sizes{})
	defer excerpt.Close()
	r.view(func(v *View) { must(t, excerpt.Load(v.Excerpt(id(1), nil))) })
	if got := decide(excerpt, id(1), nil, epoch).Reason; got != policy.KeyExpired {
		t.Errorf("gates say that the key has expired, and an explanation says %q", got)
	}
}
