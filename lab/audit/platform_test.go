package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

const noDeletes = `forbid (principal, action == Action::"DELETE", resource);`

// limitedBy is an allow that was charged to one limit.
func limitedBy(l limit, seconds float64, version uint64) *call {
	c := answered(plain("k"), seconds, version, 200, "")
	if l.Month {
		l.Seconds = 31 * 86400
	}
	c.Header["Tollgate-Window"] = fmt.Sprint(l.Name, "=", windowAt(l, c.Sent).Start)
	c.Header["RateLimit-Policy"], c.Header["RateLimit"] = fmt.Sprintf("%q;q=%d;w=%d", l.Name, l.Limit, l.Seconds), fmt.Sprintf("%q;r=0", l.Name)
	return c
}

var smallBucket = limit{Name: "api", Limit: 1, Seconds: 1, Burst: 2}

// honestPlatform spends a month across a change of plan, and then empties a bucket.
func honestPlatform() *record {
	remove := plain("k")
	remove.Method = "DELETE"
	refusal := answered(remove, 4, 2, 403, "rule")
	refusal.Header["Tollgate-Decision-Id"] = "id"
	undo := savedAt(30, 5)
	undo.Undoes = 4
	return &record{
		Edits: []*edit{
			savedAt(0, 1, putPlan("a", monthly(2)), putPlan("b", monthly(2)), newTenant("acme", "a")[0], change{PutKey: &entity{ID: keyID("k"), Tenant: "acme"}},
				change{PutRule: &entity{Tenant: "acme", ID: "r", Cedar: noDeletes}},
				change{PutRule: &entity{Tenant: "acme", ID: "s", Cedar: "forbid (principal, action, resource);", Shadow: true}}),
			savedAt(2, 2, newTenant("acme", "b")[0]),
			savedAt(10, 3, putPlan("b", smallBucket)),
			savedAt(25, 4, change{DeleteRule: &entity{Tenant: "acme", ID: "r"}}, change{RevokeKey: &entity{ID: keyID("k")}}),
		},
		Undos: []*edit{undo},
		Calls: []*call{
			limitedBy(monthly(2), 1, 1), limitedBy(monthly(2), 3, 2), refusal,
			limitedBy(smallBucket, 20, 3), limitedBy(smallBucket, 20.1, 3), limitedBy(smallBucket, 21.1, 3),
			answered(plain("k"), 31, 5, 401, "key_revoked"),
		},
		Whys: []why{{exchange: at("a/keeper", 40, 200), ID: "id", Body: json.RawMessage(fmt.Sprintf(
			`{"version":"2","status":403,"reason":"rule","key":{"id":%q,"tenant":"acme"},"rule":{"tenant":"acme","id":"r","cedar":%q},"causes":[{"version":"1"}]}`, keyID("k"), noDeletes))}},
		Billed: map[string]int{"k": 7},
		Bills:  []bill{{"a/keeper", "HOUR", map[string]counts{"k 2027-01-15T08:00:00Z": {5, 2, 0}}}},
	}
}

func TestEachLieAboutThePlatformIsCaught(t *testing.T) {
	if v := judge(honestPlatform()); len(v.broken) > 0 {
		t.Fatal(v)
	}
	const hour = "k 2027-01-15T08:00:00Z"
	add := func(r *record, c *call) { r.Calls = append(r.Calls, c) }
	reword := func(r *record, old, new string) {
		r.Whys[0].Body = json.RawMessage(strings.Replace(string(r.Whys[0].Body), old, new, 1))
	}
	for _, lie := range []struct {
		claim string
		tell  func(*record)
	}{
		{withinLimit, func(r *record) { add(r, limitedBy(monthly(2), 3.5, 2)) }}, // as if the change of plan had reset the month
		{planAtOneVersion, func(r *record) { r.Calls[1].Header["RateLimit-Policy"] = `"monthly";q=3;w=2678400` }},
		{lowered, func(r *record) {
			r.Edits[1].Changes = []change{putPlan("a", monthly(0))}
			r.Calls[1] = limitedBy(monthly(0), 7.1, 2)
		}},
		{bucketBound, func(r *record) { add(r, limitedBy(smallBucket, 21.9, 3)) }},
		{bucketBound, func(r *record) { // as if a higher burst had filled the bucket
			deep := limit{Name: "api", Limit: 1, Seconds: 1, Burst: 20}
			r.Edits[3].Changes = append(r.Edits[3].Changes[:1:1], putPlan("b", deep))
			r.Undos, r.Calls = nil, r.Calls[:len(r.Calls)-1]
			for range 10 {
				add(r, limitedBy(deep, 27, 4))
			}
		}},
		{shadowIgnored, func(r *record) { add(r, answered(plain("k"), 5, 2, 403, "rule")) }},
		{whyRule, func(r *record) { reword(r, "DELETE", "POST") }},
		{"why: it names the change", func(r *record) { reword(r, `[{"version":"1"}]`, `[{"version":"2"}]`) }},
		{whyStranger, func(r *record) { r.Whys[0].Tenant = "rival" }},
		{nothingOfCluster, func(r *record) { r.Glimpses = []glimpse{{"acme", "Quota", json.RawMessage(`"a/gate"`)}} }},
		{undoUntouched, func(r *record) {
			r.Edits, r.Undos[0].Tries[0].Version = append(r.Edits, savedAt(27, 5, r.Edits[3].Changes[0])), 6
		}},
		{undoRefused, func(r *record) {
			r.Undos[0].Tries[0] = try{exchange: at("a/keeper", 30, 400), Code: "failed_precondition"}
		}},
		{asPolicySays, func(r *record) { add(r, limitedBy(smallBucket, 31, 5)) }}, // as if the undo had lifted the revocation
		{neverTwice, func(r *record) { r.Bills[0].Rows[hour] = counts{6, 2, 0} }},
		{neverTwice, func(r *record) { r.Bills[0].Rows["k 2027-01-15T09:00:00Z"] = counts{1, 0, 0} }},
		{neverShort, func(r *record) {
			r.Interim = []interimBill{{at("a/keeper", 90, 200), map[string]counts{"k": {4, 2, 0}}}}
		}},
		{neverFalls, func(r *record) {
			r.Interim = []interimBill{{at("a/keeper", 40, 200), map[string]counts{"k": {5, 2, 0}}}, {at("b/keeper", 41, 200), map[string]counts{"k": {5, 1, 0}}}}
		}},
		{neverFalls, func(r *record) {
			r.Interim = []interimBill{{at("a/keeper", 40, 200), map[string]counts{"k": {6, 2, 0}}}}
		}},
		{addsUp, func(r *record) {
			r.Bills = append(r.Bills, bill{"a/keeper", "DAY", map[string]counts{"k 2027-01-15T00:00:00Z": {5, 1, 0}}})
		}},
		{nothingLost, func(r *record) { // a stop is no excuse, and nor is a crash of over a minute later
			r.Bills[0].Rows[hour] = counts{4, 2, 0}
			r.Faults = []fault{{[]string{"stop", "all"}, epoch + 50*time.Second, epoch + 51*time.Second}, {[]string{"kill", "all"}, epoch + 82*time.Second, epoch + 83*time.Second}}
		}},
	} {
		r := honestPlatform()
		lie.tell(r)
		if v := judge(r); !strings.Contains(v.String(), ": "+lie.claim) {
			t.Errorf("missed a lie against %q:\n%v", lie.claim, v)
		}
	}
}
