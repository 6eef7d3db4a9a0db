package e2e

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

func changesInAnyRegion(w world) {
	tenant, _ := w.customer()
	var last uint64
	for _, region := range w.besides() {
		for _, change := range []object{
			putTenant(tenant, true), // changes nothing
			{"deleteRule": object{"tenant": tenant, "id": "never-was"}},
			putLimit(tenant, "api", 500_000, 60),
		} {
			version := w.apply(region, change)
			if version <= last {
				w.Errorf("%v in %s got version %d, after %d", change, region, version, last)
			}
			last = version
		}
	}
}

func repeatedID(w world) {
	tenant, key := w.customer()
	id, closing := rand.Text(), putTenant(tenant, false)
	outcomes := make([]outcome, len(w.Keepers()))
	var all sync.WaitGroup
	for i, k := range w.Keepers() {
		all.Go(func() { outcomes[i] = w.try(k, id, closing) })
	}
	all.Wait()
	first := outcomes[0]
	if first.Status != 200 || len(slices.Compact(slices.Clone(outcomes))) != 1 {
		w.Fatalf("one id, sent to every keeper at once, got %+v", outcomes)
	}

	w.publish(putTenant(tenant, true))
	if again := w.settle("ap-south", id, closing); again != first {
		w.Errorf("sent again, it got %+v, want %+v", again, first)
	}
	if other := w.settle("eu-west", id, revokeKey(key)); other.Code != "already_exists" {
		w.Errorf("with other changes, it got %+v", other)
	}
	w.publish(putTenant("bystander", true))
	w.everywhere(as(key), allow)
}

func invalidChanges(w world) {
	tenant, key := w.customer()
	for fault, change := range map[string]object{
		`line 2, column \d+`: putRule(tenant, "r", "permit (principal, action, resource)\nwhen { 1 + };"),
		"amount":             putRule(tenant, "r", `permit (principal, action, resource) when { context.amount < 5 };`),
		"currency":           putRule(tenant, "r", `permit (principal, action, resource) when { resource.getTag("currency") == "EUR" };`),
		"nobody":             putKey("nobody", newKey()),
		"no-one":             putRule("no-one", "r", `permit (principal, action, resource);`),
		"none":               putLimit("none", "api", 1, 60),
		"32 hex digits":      {"revokeKey": object{"id": "abc"}},
		"windowSeconds":      putLimit(tenant, "api", 1, 0),
		"empty":              {},
	} {
		o := w.settle("eu-west", rand.Text(), revokeKey(key), change)
		if o.Status != 400 || o.Code != "invalid_argument" || !regexp.MustCompile(`(?s)\[1\].*`+fault).MatchString(o.Message) {
			w.Errorf("%v got %+v, want its position and %q", change, o, fault)
		}
	}
	if o := w.settle("eu-west", rand.Text(), slices.Repeat([]object{revokeKey(key)}, 60_000)...); o.Status != 400 {
		w.Errorf("an oversized change got %+v", o)
	}
	revoke := fmt.Sprintf(`{"revokeKey": {"id": %q}}`, keyID(key))
	for _, body := range []string{
		`{"changes": [` + revoke,
		`{"changes": [` + revoke + `, {"putTenant": {"id": "t", "suspend": true}}]}`, // misspelt
	} {
		if o := post(w.keeper("eu-west"), w.AdminToken, "Apply", []byte(body)); o.Status != 400 {
			w.Errorf("%s got %+v", body, o)
		}
	}
	free := func() object { return object{"name": "free", "limit": 5, "windowSeconds": 60, "cost": 0} }
	for _, change := range []object{putFor(tenant, free()), {"putPlan": object{"id": tenant, "limits": []object{free()}}}} {
		if o := w.settle("eu-west", rand.Text(), change); o.Status != 200 || !strings.Contains(fmt.Sprint(o.Warnings), "a cost of 0") {
			w.Errorf("%v got %+v, want a warning", change, o)
		}
	}
	w.publish(putTenant("bystander", true))
	w.everywhere(as(key), allow)
}

func adminNeedsAToken(w world) {
	_, key := w.customer()
	revoke := fmt.Appendf(nil, `{"changes": [{"revokeKey": {"id": %q}}]}`, keyID(key))
	for _, k := range w.Keepers() {
		for _, token := range []string{"", key, w.AdminToken[1:]} {
			for method, body := range map[string][]byte{"Apply": revoke, "Status": []byte("{}"), "ListKeys": []byte("{}")} {
				if o := post(k, token, method, body); o.Status != 401 {
					w.Errorf("%s on %s with token %q got %+v", method, k.Name, token, o)
				}
			}
		}
	}
	w.publish(putTenant("bystander", true))
	w.everywhere(as(key), allow)
}

func TestTenThousandKeysAreRevokedAtOnce(t *testing.T) {
	w := up(t, cluster.Options{})
	tenant, bystander := w.customer()
	var keys []string
	var puts, revocations []object
	for range 10_000 {
		key := newKey()
		keys, puts, revocations = append(keys, key), append(puts, putKey(tenant, key)), append(revocations, revokeKey(key))
	}
	w.publish(puts...)
	first, last := as(keys[0]), as(keys[len(keys)-1])
	w.everywhere(last, allow)

	all := w.besides()
	others, firsts, lasts := w.watch(as(bystander), all...), w.watch(first, all...), w.watch(last, all...)
	version := w.apply("ap-south", revocations...)
	acknowledged := time.Now()
	time.Sleep(bound + 500*time.Millisecond)
	records := append(firsts(), lasts()...)
	w.undisturbed(others())
	w.revoked(records, version, acknowledged)
	w.every(records, "no decision sees part of a change", func(a answer) bool {
		return a.verdict == allow && a.version < version || a.verdict == "key_revoked" && a.version >= version
	})
	for i, key := range keys {
		if a := w.check(w.gate(all[i%len(all)]), as(key)); a.verdict != "key_revoked" {
			w.Fatalf("key %d got %v", i, a)
		}
	}
}
