package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Each case is a small record that keeps a promise, and an edit of it that breaks that promise.
func TestADoctoredRecordFailsItsCheck(t *testing.T) {
	const at, gate = 1000 * 86400 * second, "eu-west/gate-0"
	one := func(e Event) []*Event {
		if e.Sent == 0 {
			e.Sent, e.Got = at+10*second, at+10*second+1000
		}
		return []*Event{&e}
	}
	many := func(n int, e Event) (events []*Event) {
		for range n {
			events = append(events, one(e)...)
		}
		return events
	}
	steady := Event{Kind: "check", Node: gate, Key: steadyKey, Status: 200}
	shown := Event{Kind: "check", Node: gate, Sent: at, Got: at, Status: 200, Version: 7}
	stale := func(e *Event) { e.Status, e.Reason = 503, "stale" }
	giant := Event{Kind: "check", Who: "giant", Key: "giant-0:0", Status: 200, Version: 2, Names: []string{`"day";q=30;w=86400`, "day=0"}}
	spentGiant := giant
	spentGiant.Status, spentGiant.Reason = 429, "limit_reached"
	giants := func() []*Event {
		return slices.Concat(one(Event{Kind: "apply", ID: "e", Status: 200, Version: 1, Values: map[string]string{"plan/giants": "day/86400"}}), one(spentGiant), many(giantLimit, giant))
	}
	billed := func(last Event) []*Event {
		return slices.Concat(one(Event{Kind: "check", Who: "bill", Key: "bill-0-0:k", Path: "/shut", Status: 403}), one(last))
	}
	under := func(n, choice int, calls ...*Event) []*Event {
		key := termsKey(n)
		for _, e := range calls {
			e.Kind, e.Key, e.Version = "check", key, 1
		}
		return append(one(Event{Kind: "apply", ID: "e", Sent: at, Got: at, Status: 200, Version: 1, Values: map[string]string{"terms/" + tenantOf(key): fmt.Sprint(choice)}}), calls...)
	}
	allow, spent := Event{Status: 200, Limit: 300}, Event{Status: 429, Reason: "limit_reached", Limit: 300}
	costly, dip := Event{Kind: "check", Key: "costly-3600:k", Status: 200}, Event{Kind: "check", Key: buckets[0].name() + ":k", Status: 200, Sent: at, Got: at}
	unacknowledged := func(last Event) []*Event {
		trail := Event{Kind: "trail", Status: 200, Values: map[string]string{"e": "5"}}
		return slices.Concat(one(Event{Kind: "apply", ID: "e", Sent: at, Got: at, Values: map[string]string{"cedar/limit": "7"}}), one(trail), one(last))
	}
	after := func(register, value string, e Event) []*Event {
		e.Version = 1
		return append(one(Event{Kind: "apply", ID: "e", Sent: at, Got: at, Status: 200, Version: 1, Values: map[string]string{register: value}}), one(e)...)
	}
	subject := func(n int, limit string, statuses ...int) []*Event {
		tenant := fmt.Sprint("each-", n)
		record := after("limit/"+tenant, limit, Event{})[:1]
		for i, status := range statuses {
			sent := at + second + int64(i)*1000
			record = append(record, &Event{Kind: "subject", Node: gate, Key: tenant + ":0", Path: "/", Sent: sent, Got: sent + 1, Status: status, Version: 1, Window: at / second, Cost: 1})
		}
		return record
	}
	refusedAfter := func(reason string) []*Event { // with the 503 last
		record := subject(2, "2", 200, 503, 429)
		record[2].Reason = reason
		return []*Event{record[0], record[1], record[3], record[2]}
	}
	merchant := Event{Kind: "merchant", Who: "home", Text: "first", Key: "m", Status: 200, Window: 1}
	metered := Event{Kind: "metered", Key: "metered-1:k", Who: "POST", Path: "/v1/charges/7/capture", Status: 200, Window: 1, Cost: 30, Text: "30"}
	allowIt := func(e *Event) { e.Status = 200 }
	for _, test := range []struct {
		check, profile string
		record         []*Event
		doctor         func(last *Event)
	}{
		{"D18 D26 calls that one limit refuses", "none", many(doubleAll, Event{Kind: "check", Key: "double:k", Status: 200, Window: 1}), func(e *Event) { e.Status = 429 }},
		{"D4 D49 a read shows", "none", unacknowledged(Event{Kind: "cedar-read", Version: 5, Values: map[string]string{"cedar/limit": "7"}}), func(e *Event) { e.Version = 4 }},
		{"D4 D49 a read shows", "none", unacknowledged(Event{Kind: "cedar-read", Version: 5, Values: map[string]string{"cedar/limit": "7"}}), func(e *Event) { e.Values["cedar/limit"] = "" }},
		{"D5 D50 an edit that was saved and never", "none", unacknowledged(Event{Kind: "trail", Values: map[string]string{"e": "5"}}), func(e *Event) { e.Values["e"] = "9 5" }},
		{"D47 an answer has the headers", "none", one(steady), func(e *Event) { e.Flaw = "any" }},
		{"D4 an edit's version is above all that gates", "none", append(one(shown), one(Event{Kind: "apply", ID: "e", Status: 200, Version: 8})...), func(e *Event) { e.Version = 7 }},
		{"D8 D33 a gate asks to wait", "none", append(one(shown), one(Event{Kind: "check", Node: gate, Status: 503, Reason: "version_ahead", Min: 8})...), func(e *Event) { e.Min = 7 }},
		{"B8 D41 a gate that returns", "none", slices.Concat(one(Event{Kind: "apply", ID: "e", Sent: at, Got: at, Status: 200, Version: 7}), one(Event{Kind: "fault", Reason: "kill", Node: gate, Sent: at + 1, Got: at + 1}),
			one(Event{Kind: "check", Node: gate, Status: 200, Version: 7})), func(e *Event) { e.Version = 6 }},
		{"B4 a revoked key starts", "none", append(one(Event{Kind: "apply", ID: "e", Sent: at, Got: at, Status: 200, Version: 7, Values: map[string]string{"key/k": "revoked"}}),
			one(Event{Kind: "late-start", Key: "k", Status: 401})...), func(e *Event) { e.Status = 201 }},
		{"N1 no window", "none", append(many(merchantLimit, merchant), one(Event{Kind: "merchant", Who: "home", Key: "m", Window: 1})...), allowIt},
		{"N1 with no fault", "none", one(merchant), stale},
		{"N2 with no fault, a call is held", "none", one(Event{Kind: "merchant", Who: "wait", Key: "m"}), func(e *Event) { e.Got += second }},
		{"N4 no subject's window", "none", subject(2, "2", 200, 200, 429), allowIt},
		{"N4 no subject's allow", "none", subject(6, "1", 200, 429), allowIt},
		{"N4 no subject's bucket", "none", subject(3, "30", 200, 200, 200, 200, 200, 429), allowIt},
		{"N5 a subject is refused only once", "none", subject(2, "2", 200, 200, 429), func(e *Event) { e.Text = "another" }},
		{"N5 a subject is refused only once", "none", subject(2, "2", 200, 200, 429), func(e *Event) { e.Node = "us-east/gate-0" }},
		{"N5 a subject is refused only when", "none", subject(3, "30", 200, 200, 200, 200, 200, 429), func(e *Event) { e.Sent, e.Got = e.Sent+3*second, e.Got+3*second }},
		{"N5 a subject is refused only once", "mixed", refusedAfter("quota_unavailable"), func(e *Event) { e.Reason = "overloaded" }},
		{"N5 a subject is refused only once", "mixed", refusedAfter("stale"), func(e *Event) { e.Node = "eu-west/gate-1" }},
		{"N6 a bad credential", "none", one(Event{Kind: "stranger", Who: "a wrong key", Status: 401, Reason: "key_unknown"}), func(e *Event) { e.Reason = "no_rule" }},
		{"N6 a call with no credential", "none", after("anonymous", "true", Event{Kind: "stranger", Who: "nothing", Status: 200, GotTenant: "public"}), func(e *Event) { e.Path = "/for-customers" }},
		{"N7 a JWT", "none", after("issuer", "put", Event{Kind: "jwt", Status: 200, GotTenant: "bearers"}), func(e *Event) { e.Who = "forged" }},
		{"N8 no JWT", "none", after("jwt/ann", "revoked", Event{Kind: "jwt", Key: "ann", Status: 401}), allowIt},
		{"N9 no window", "none", one(metered), func(e *Event) { e.Cost++ }},
		{"N9 a limit meets", "none", one(metered), func(e *Event) { e.Who = "GET" }},
		{"N10 a bill's units", "none", append(one(metered), one(Event{Kind: "units", Key: metered.Key, Cost: 30})...), func(e *Event) { e.Cost = 1 }},
		{"D67 a thief costs no other gate", "thief", one(steady), stale},
		{"D70 no gate is stale over round trips", "far", append(one(Event{Kind: "far", Sent: at, Got: at + 60*second}), one(steady)...), stale},
		{"D24 an answer's limits", "none", giants(), func(e *Event) { e.Names = []string{`"a";q=30;w=60, "day";q=30;w=86400`, "a=0,day=0"} }},
		{"B7 D26 a large plan says", "none", giants(), stale},
		{"D15 D19 no window of a large plan", "none", append(giants(), one(spentGiant)...), func(e *Event) { *e = giant }},
		{"D51 each call counts in its own hour", "none", billed(Event{Kind: "hour", Key: "bill-0-0 denied", Window: at / second, Limit: 1}), func(e *Event) { e.Window += 3600 }},
		{"B7 a bill for an hour that has ended", "none", billed(Event{Kind: "ended-bill", Status: 200, Window: at/second + 3600, Bill: map[string]int{"bill-0-0 denied": 1}}), func(e *Event) { e.Bill = nil }},
		{"D51 each call counts in its own hour, day and month", "none", billed(Event{Kind: "hour", ID: "MONTH", Key: "bill-0-0 denied", Window: 974 * 86400, Limit: 1}), func(e *Event) { e.Window += 30 * 86400 }},
		{"D52 D53 the last bill has every call", "keepers", slices.Concat(one(Event{Kind: "fault", Reason: "kill", Node: "eu-west/keeper-0"}),
			billed(Event{Kind: "last-bill", Status: 200, Bill: map[string]int{"bill-0-0 denied": 1}})), func(e *Event) { e.Bill = nil }},
		{"D18 D46 a limit that is a shadow", "none", under(0, 1, one(Event{Status: 200})...), func(e *Event) { e.Status = 429 }},
		{"D18 D31 a limit that is enforced", "none", under(2, 0, one(allow)...), func(e *Event) { e.Limit = 0 }},
		{"D15 D19 no window is overspent as", "none", under(2, 2, append(many(42, allow), one(spent)...)...), allowIt},
		{"D25 limit_reached is said only of a spent window as", "none", under(2, 2, append(one(spent), many(42, allow)...)...), stale},
		{"D21 a bucket's new burst", "none", under(6, 3, append(many(10, allow), one(spent)...)...), allowIt},
		{"D17 no true window", "none", append(many(costlyCalls, costly), one(Event{Kind: "check", Key: costly.Key, Status: 429, Window: 1})...), allowIt},
		{"D16 no span", "none", append(many(50, dip), one(Event{Kind: "check", Key: dip.Key, Status: 429, Sent: at + 1, Got: at + 2})...), allowIt},
		{"D61 the only tunnel", "none", one(Event{Kind: "tunnel", Reason: "WebSocket"}), func(e *Event) { e.Reason = "h2c" }},
		{"D57 D58 a middleware", "none", append(one(Event{Kind: "proxy", Who: "the Go middleware"}), one(Event{Kind: "honest", Who: "the Go middleware", Status: 503})...), func(e *Event) { e.Status = 500 }},
		{"B3 D11 a version is called lost", "none", one(Event{Kind: "ahead", Node: gate, Status: 401, Reason: "version_lost", Min: skippable, Version: skippable + 1}), func(e *Event) { e.Version = 7 }},
		{"D39 a call waits at most 5 ms for a version", "none", slices.Concat(one(Event{Kind: "fault", Reason: "pause", Node: gate, Sent: at, Got: at}), many(3, steady),
			one(Event{Kind: "ahead", Node: gate, Status: 503, Sent: at + second, Got: at + 20*second})), func(e *Event) { e.Status = 200 }},
	} {
		checkDoctored(t, test.check, test.profile, test.record, test.doctor)
	}
}

// checkDoctored wants a record to pass a check, and to fail it once its last event has been doctored.
func checkDoctored(t *testing.T, check, profile string, record []*Event, doctor func(*Event)) {
	t.Helper()
	count := func() (cases, failures int) {
		for name, tally := range examine(append([]*Event{{Kind: "run", Reason: profile}}, record...)).tallies {
			if strings.HasPrefix(name, check) {
				cases, failures = cases+tally.cases, failures+len(tally.bad)
			}
		}
		return cases, failures
	}
	if cases, failures := count(); cases == 0 || failures > 0 {
		t.Errorf("%s: the true record failed %d of %d cases", check, failures, cases)
	}
	doctor(record[len(record)-1])
	if _, failures := count(); failures == 0 {
		t.Errorf("%s: the doctored record passed", check)
	}
}

func TestAKillExcusesOnlyWhatItsGateCanHaveHeld(t *testing.T) {
	const limit, hour = 1000, 3600 * second
	call := func(node string, at int64) *Event { return &Event{Node: node, Sent: at * second, Got: at * second} }
	calls := []*Event{call("eu-west/gate-0", 10), call("eu-west/gate-0", 90), call("eu-west/gate-1", 90), call("eu-west/gate-0", 110)}
	for _, test := range []struct {
		killed, paused string
		span, want     int64
	}{
		{"eu-west/gate-0", "us-east/keeper-0", hour, 31}, {"eu-west/gate-0", "eu-west/keeper-0", hour, limit},
		{"eu-west", "us-east/gate-0", hour, limit}, {"eu-west/gate-0", "us-east/gate-0", hour / 2, limit},
	} {
		c := &checker{by: map[string][]*Event{"fault": {{Reason: "save", Node: "all"}, {Reason: "pause", Node: test.paused}, {Reason: "kill", Node: test.killed, Sent: 100 * second, Got: 100 * second}}}}
		if got := c.mostForfeited(calls, limit, 0, test.span, 200*second); got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}
