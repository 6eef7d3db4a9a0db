package main

import (
	"crypto/rand"
	"encoding/json"
	"strings"
	"time"
)

// platformClaims must each be put to the test by the traffic of this file.
var platformClaims = []string{planAtOneVersion, lowered, bucketBound, nearlyEmptied, monthRetry, shadowIgnored,
	whyRule, whyLimit, whyStranger, undoUntouched, undoRefused, nothingOfCluster, neverTwice}

// sell adds what a payments platform does around its decisions: plans, buckets, months, shadow rules, why, undo and usage.
// The ordinary traffic goes on beside it, so the eight promises are checked for these calls too.
func (t *traffic) sell() {
	t.note(func(r *record) { r.Platform, r.Billed = true, map[string]int{} })
	t.seedPlans()
	t.seedBuckets()
	t.seedBilled()
	t.tenantToken = t.createToken(t.name("red"))

	t.every(15*time.Millisecond, 1000, t.spendPlans)
	t.every(2*time.Second, 1, t.editPlans)
	t.every(8*time.Second, 1, t.addToCrowdPlan)
	t.every(12*time.Second, 2, t.lowerMonth)
	t.every(100*time.Millisecond, 200, t.pressBuckets)
	t.every(5*time.Second, 1, t.emptyRestedBucket)
	t.every(3*time.Second, 1, t.editBucket)
	t.every(600*time.Millisecond, 4, t.editShadows)
	t.every(100*time.Millisecond, 20, t.askWhy)
	t.every(1500*time.Millisecond, 6, t.raceUndos)
	t.every(500*time.Millisecond, 4, t.pry)
	t.every(20*time.Millisecond, 1000, t.callBilled)
	t.every(time.Second, 4, t.readInterimBill)
}

// closeBooks asks what can be asked only of a cluster that is whole again.
func (t *traffic) closeBooks() {
	t.repeatUndos()
	t.sweepCrowd()
	t.askWhyEverywhere()
	t.readBills()
}

// newTenant allows by default, and has a key that is spelled like its id.
func newTenant(id, plan string) []change {
	return []change{{PutTenant: &entity{ID: id, AllowByDefault: true, Plan: &plan}}, {PutKey: &entity{ID: keyID(id), Tenant: id}}}
}

// applyInParts saves more changes than suit one edit.
func (t *traffic) applyInParts(changes []change) {
	for ; len(changes) > 0; changes = changes[min(len(changes), 2000):] {
		t.apply(changes[:min(len(changes), 2000)]...)
	}
}

func (c *client) createToken(tenant string) string {
	var reply struct{ Secret string }
	for reply.Secret == "" && sleep(c.ctx, 50*time.Millisecond) {
		token := map[string]string{"name": strings.ToLower(rand.Text()), "role": "ROLE_TENANT", "tenant": tenant}
		c.admin(pick(c.keepers...), "CreateToken", map[string]any{"token": token}, &reply)
	}
	return reply.Secret
}

// read calls a method with any token, and returns the answer's body as it came.
func (c *client) read(token string, keeper node, method string, request any) (x exchange, body json.RawMessage) {
	header := headers("Authorization", bearer(token), "Content-Type", "application/json")
	x, _ = c.send(keeper, "POST", keeper.Admin+"/tollgate.v1.AdminService/"+method, header, request, &body)
	return x, body
}

// settled reports whether the admin API gave an answer that asking again would not change.
func (x exchange) settled() bool { return x.Status != 0 && x.Status != 503 }
