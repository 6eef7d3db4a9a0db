package keeper

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/virtual"
)

// neighbours starts a keeper with 20 keys of tenant "a" among 200 of "rival", and returns a token of "a".
func neighbours(t *testing.T) (n *node, token string) {
	n = alone(t)
	all := []string{`{"putTenant":{"id":"a"}}, {"putTenant":{"id":"rival"}}`}
	for i := range 220 {
		tenant := "rival"
		if i < 20 {
			tenant = "a"
		}
		all = append(all, fmt.Sprintf(`{"putKey":{"id":%q,"tenant":%q}}`, hexID(i), tenant))
	}
	n.apply("%s", strings.Join(all, ","))
	return n, n.token(`{"name":"a","role":"ROLE_TENANT","tenant":"a"}`)
}

func TestAPageTokenNamesNoKeyOfAnotherTenant(t *testing.T) {
	if virtual.Runs(t, TestAPageTokenNamesNoKeyOfAnotherTenant) {
		return
	}
	n, token := neighbours(t)
	listed := 0
	for next, more := "", true; more; more = next != "" {
		var page v1.ListKeysResponse
		must(t, n.call(token, "ListKeys", fmt.Sprintf(`{"pageSize":1,"pageToken":%q}`, next), &page))
		listed += len(page.Keys)
		next = page.NextPageToken
		for i := 20; i < 220; i++ {
			if strings.Contains(string(get(base64.RawURLEncoding.DecodeString(next))(t)), string(id(i)[:4])) {
				t.Errorf("a page token names the rival's key %s", hexID(i))
			}
		}
	}
	if listed != 20 {
		t.Errorf("%d keys of 20 were listed", listed)
	}
}

func TestARuleForAllTellsATenantNothingOfOthers(t *testing.T) {
	if virtual.Runs(t, TestARuleForAllTellsATenantNothingOfOthers) {
		return
	}
	n, token := neighbours(t)
	for name, cedar := range map[string]string{
		"plain":     `forbid (principal, action == Action::"TRACE", resource);`,
		"by-key":    fmt.Sprintf("forbid (principal == Key // stolen\n :: %q, action == Action::\"PUT\", resource);", hexID(100)),
		"by-tenant": `forbid (principal, action, resource) unless { principal in Tenant::"rival" };`,
	} {
		n.apply(`{"putRule":{"id":%q,"cedar":%q}}`, name, cedar)
	}
	var list, operators v1.ListRulesResponse
	var explained v1.ExplainResponse
	must(t, n.call(token, "ListRules", `{"tenant":""}`, &list))
	must(t, n.call(token, "Explain", fmt.Sprintf(`{"keyId":%q,"method":"GET","uri":"/","ip":"::1"}`, hexID(0)), &explained))
	must(t, n.call(root, "ListRules", `{"tenant":""}`, &operators))
	if seen := list.String() + explained.String(); strings.Contains(seen, "rival") || strings.Contains(seen, hexID(100)) || !strings.Contains(seen, "TRACE") {
		t.Errorf("a tenant sees %s", seen)
	}
	if explained.Rule.GetId() != "by-tenant" || !strings.Contains(operators.String(), "rival") {
		t.Errorf("too much is hidden: %v, %v", &explained, &operators)
	}
}

func TestATenantsRequestIDsAreItsOwn(t *testing.T) {
	if virtual.Runs(t, TestATenantsRequestIDsAreItsOwn) {
		return
	}
	n, token := neighbours(t)
	request := func(id, rule string) string {
		return fmt.Sprintf(`{"id":%q,"changes":[{"deleteRule":{"tenant":"a","id":%q}}]}`, id, rule)
	}
	must(t, n.call(root, "Apply", request("add-rival", "1"), nil))
	expect(t, n.call(token, "Apply", request("add-rival", "2"), nil)) // or it learns which ids others have used
	must(t, n.call(token, "Apply", request("punish-a", "1"), nil))
	expect(t, n.call(root, "Apply", request("punish-a", "2"), nil)) // or it can block an operator's script
	expect(t, n.call(token, "Apply", request("punish-a", "2"), nil), "already_exists")
}

func TestAnErrorDoesNotTellAStrangersKeyFromNone(t *testing.T) {
	if virtual.Runs(t, TestAnErrorDoesNotTellAStrangersKeyFromNone) {
		return
	}
	n, token := neighbours(t)
	for _, c := range []struct{ method, body string }{
		{"GetKey", `{"id":"KEY"}`},
		{"Explain", `{"keyId":"KEY"}`},
		{"Apply", `{"changes":[{"revokeKey":{"id":"KEY"}}]}`},
		{"Apply", `{"changes":[{"expireKey":{"id":"KEY"}}]}`},
		{"Apply", changes(`{"putKey":{"id":%q,"tenant":"a","replaces":"KEY"}}`, hexID(-1))},
	} {
		answer := func(key string) string {
			err := n.call(token, c.method, strings.ReplaceAll(c.body, "KEY", key), nil)
			return strings.ReplaceAll(fmt.Sprint(err), key, "KEY")
		}
		if stranger, none := answer(hexID(100)), answer(hexID(1000)); stranger != none || !strings.HasPrefix(none, "40") {
			t.Errorf("%s %s: %s for a stranger's key, and %s for none", c.method, c.body, stranger, none)
		}
	}
}

func TestATenantIsToldOfNoRegionOrGate(t *testing.T) {
	if virtual.Runs(t, TestATenantIsToldOfNoRegionOrGate) {
		return
	}
	n, token := neighbours(t)
	joins(n, "far-away/gate", 1).follows()
	n.apply(`{"putTenant":{"id":"a","allowByDefault":true}}, {"putLimit":{"tenant":"a","name":"api","limit":1000,"windowSeconds":86400}},
		{"putRule":{"tenant":"a","id":"trial","shadow":true,"cedar":"forbid (principal, action, resource);"}}`)
	for _, c := range []struct {
		method, body, about string
		answer              proto.Message
	}{
		{"Quota", `{"tenant":"a"}`, "86400", new(v1.QuotaResponse)},
		{"Explain", fmt.Sprintf(`{"keyId":%q,"method":"GET","uri":"/","ip":"::1"}`, hexID(0)), "start:", new(v1.ExplainResponse)},
		{"ShadowRules", `{"tenant":"a"}`, "trial", new(v1.ShadowRulesResponse)},
	} {
		for token, isTold := range map[string]bool{root: true, token: false} {
			proto.Reset(c.answer)
			must(t, n.call(token, c.method, c.body, c.answer))
			if seen := fmt.Sprint(c.answer); strings.Contains(seen, "far-away") != isTold || !strings.Contains(seen, c.about) {
				t.Errorf("%s, for an operator %v: %s", c.method, isTold, seen)
			}
		}
	}
}

func TestToATenantAStrangersKeyIsUnknown(t *testing.T) {
	if virtual.Runs(t, TestToATenantAStrangersKeyIsUnknown) {
		return
	}
	n, token := neighbours(t)
	for token, want := range map[string]string{root: "[2]", token: "[1 2]"} {
		var r v1.FindUnknownKeysResponse
		must(t, n.call(token, "FindUnknownKeys", fmt.Sprintf(`{"ids":[%q,%q,%q]}`, hexID(0), hexID(100), hexID(1000)), &r))
		if got := fmt.Sprint(r.Positions); got != want {
			t.Errorf("the unknown keys are at %s, and should be at %s", got, want)
		}
	}
}
