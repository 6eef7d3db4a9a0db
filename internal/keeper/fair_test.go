package keeper

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// These tests count how many of a flood's requests pass another caller's. A count, unlike a time,
// does not depend on how busy the machine is.

// passing sends a flood, and makes a call once the first of the flood is answered. It returns how many
// more of them were answered before that call was.
func (n *node) passing(size int, flood func(ctx context.Context, i int) error, call func()) int {
	ctx, hangUp := context.WithCancel(n.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer hangUp()
	var answered atomic.Int32
	for i := range size {
		senders.Go(func() {
			if flood(ctx, i) == nil {
				answered.Add(1)
			}
		})
	}
	n.eventually(func() error {
		if answered.Load() == 0 {
			return fmt.Errorf("none of the flood was answered")
		}
		return nil
	})
	before := answered.Load()
	call()
	return int(answered.Load() - before)
}

// slowToExplain puts a tenant with many rules, and returns its token and a request to explain one of its calls.
func (n *node) slowToExplain(tenant string) (token, request string) {
	token = n.tenant(tenant)
	var rules []string
	for i := range 5000 {
		rules = append(rules, fmt.Sprintf(`{"putRule":{"tenant":%q,"id":"%d","cedar":"forbid (principal, action, resource) when { resource.depth == %[2]d };"}}`, tenant, i))
	}
	n.apply(`%s, {"putKey":{"id":%q,"tenant":%q}}`, strings.Join(rules, ","), hexID(1), tenant)
	return token, fmt.Sprintf(`{"keyId":%q,"method":"GET","uri":"/","ip":"::1"}`, hexID(1))
}

func TestOneTenantsExplainsHoldUpNobodyElsesReads(t *testing.T) {
	n := alone(t)
	greedy, request := n.slowToExplain("greedy")
	for who, token := range map[string]string{"an operator": root, "another tenant": n.tenant("modest")} {
		passed := n.passing(80,
			func(ctx context.Context, _ int) error { return n.callUntil(ctx, greedy, "Explain", request, nil) },
			func() { expect(t, n.call(token, "ListLimits", `{}`, nil)) })
		if passed > 20 {
			t.Errorf("the read of %s waited for %d of the 80", who, passed)
		}
	}
}

func TestManyTenantsCannotHoldUpAnOperatorsLargeEdit(t *testing.T) {
	n := alone(t)
	operator := n.apart()
	var tokens []string
	for i := range 40 {
		tokens = append(tokens, operator.tenant(fmt.Sprint("t", i)))
	}
	passed := n.passing(len(tokens),
		func(ctx context.Context, i int) error {
			return n.callUntil(ctx, tokens[i], "Apply", costing(fmt.Sprint("t", i), 140), nil)
		},
		func() { expect(t, operator.call(root, "Apply", costing("t0", 300), nil)) })
	if passed > 12 {
		t.Errorf("it waited for the edits of %d tenants out of 40", passed)
	}
}

func TestAlone_ATenantsOwnEditsDoNotHoldUpItsRevocation(t *testing.T) {
	n := alone(t)
	token := n.tenant("a")
	n.apply(`{"putKey":{"id":%q,"tenant":"a"}}`, hexID(1))
	var saved atomic.Int32
	passed := n.passing(200,
		func(ctx context.Context, _ int) error {
			if n.callUntil(ctx, token, "Apply", costing("a", 30), nil) != nil || saved.Add(1) < 7 {
				return errors.New("refused, or within the tenant's burst")
			}
			return nil
		},
		func() { expect(t, n.call(token, "Apply", changes(`{"revokeKey":{"id":%q}}`, hexID(1)), nil)) })
	if passed > 3 {
		t.Errorf("it waited for %d edits", passed)
	}
}

// Its last edit revokes 20,000 ids and has 16 s. Under the race detector that takes over 2 s with the cores to itself.
func TestAlone_OnlyAnAdminsRequestMayBeLarge(t *testing.T) {
	n := alone(t)
	revoker := n.token(`{"name":"r","role":"ROLE_REVOKE"}`)
	expect(t, n.post(revoker, "gzip", bytes.NewReader(emptyChanges(15<<20))), "larger than")
	for _, token := range []string{revoker, n.tenant("a")} { // these are refused before they are decoded
		expect(t, n.post(token, "gzip", bytes.NewReader(emptyChanges(1<<20))), "400", "values")
		expect(t, n.call(token, "Apply", changes("%s{}", strings.Repeat("{},", 300_000)), nil), "400", "values")
	}
	expect(t, n.call(revoker, "Apply", revoking(0, 20_000), nil))
}
