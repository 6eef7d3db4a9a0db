package main

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

func TestRandomHistoriesKeepThePromises(t *testing.T) {
	t.Parallel()
	checks := []string{ // all but those that demand a timely answer
		"B4 D12 no decision lacks an edit",
		"B5 D15 D22 D23 at each allow",
		"B13 D37 every gate and listener",
		"D5 D7 an edit is saved",
		"D16 D21 in any span",
		"D18 D19 D25 D26 limit_reached comes only",
		"D18 D31 an allow names",
		"D19 an undo",
		"D70 D71 no node exits",
	}
	recordAndCheck(t, clustertest.ReserveForLoad, checks, "-faults", "histories", "-fronts", "1", "-seed", "1", "-lanes", "60", "-for", "0")
}

func TestAccountsStayWithinTheirLimitsAmidTakeovers(t *testing.T) {
	t.Parallel()
	checks := []string{"B5 D15 D22 D23 at each allow", "D16 D21 in any span", "D18 D31 an allow names", "D71 every node", "D71 every region"}
	recordAndCheck(t, clustertest.ReserveForLoad, checks, "-faults", "accounts", "-amid", "kill-bank,pause-bank", "-lanes", "30", "-for", "20s")
}

func TestEveryFieldOfAChangeIsDrawn(t *testing.T) {
	drawn := map[protoreflect.FullName]bool{}
	a := newAuthor(rand.New(rand.NewPCG(1, 1)), "acme", "127.0.0.1:1")
	for range 10_000 {
		must(protorange.Range(a.change("").ProtoReflect(), func(v protopath.Values) error {
			if f := v.Index(-1).Step.FieldDescriptor(); f != nil {
				drawn[f.FullName()] = true
			}
			return nil
		}))
	}
	var visit func(protoreflect.MessageDescriptor)
	visit = func(m protoreflect.MessageDescriptor) {
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			if !drawn[f.FullName()] {
				t.Errorf("no history would set %s: give it a row in newAuthor, in draws.go", fieldName(f))
			} else if f.Message() != nil && f.Message().ParentFile().Package() == m.ParentFile().Package() {
				visit(f.Message())
			}
		}
	}
	visit(new(v1.Change).ProtoReflect().Descriptor())
}

// Each case is a short history that keeps a promise, and an edit of its last event that breaks it.
func TestADoctoredHistoryFailsItsCheck(t *testing.T) {
	const midnight = 1000 * 86400 * second
	edit := func(at int64, version uint64, limits ...definition) *Event {
		return &Event{Kind: "history-edit", Key: "h", Echo: "{}", Status: 200, Version: version, Limits: limits, Sent: midnight + at*second, Got: midnight + at*second}
	}
	call := func(at int64, version uint64, reason string, limit int64) *Event {
		e := &Event{Kind: "history-call", Node: "eu-west/gate-0", Key: "h:0", Status: 200, Reason: reason, Version: version, Sent: midnight + at*second, Got: midnight + at*second + 1}
		if reason != "" {
			e.Status = 429
		}
		if limit > 0 {
			e.Named = map[string]namedWindow{"api": {Limit: limit}}
		}
		return e
	}
	daily := func(n int64) definition { return definition{Name: "api", Limit: n, WindowSeconds: 86400} }
	shadow, bucket, perKey := daily(2), daily(1), daily(1)
	shadow.Shadow, bucket.Burst, perKey.Per = true, 1, "key"
	undo := edit(3, 3, daily(1))
	undo.Min = 2
	round := func(kind string) *Event {
		return &Event{Kind: "bank-round", Reason: kind, Names: []string{"eu-west"}, Sent: midnight + second, Got: midnight + 2*second}
	}
	quota := func(at, spent int64) *Event {
		return &Event{Kind: "account-quota", Key: "h", Window: midnight / second, Cost: spent, Sent: midnight + at*second, Got: midnight + at*second}
	}
	unavailable := call(2, 1, "quota_unavailable", 0)
	unavailable.Status = 503
	fourPerKey := daily(4)
	fourPerKey.Per = "key"
	bucketPerKey := bucket
	bucketPerKey.Per, bucketPerKey.Burst = "key", 2
	becomes := func(kind string) func(*Event) { return func(e *Event) { e.Reason = kind } }
	allowIt := func(e *Event) { e.Status, e.Reason = 200, "" }
	for _, test := range []struct {
		check  string
		record []*Event
		doctor func(*Event)
	}{
		{"B5 D15", []*Event{edit(1, 1, daily(1)), call(2, 1, "", 1), call(2, 1, "share_empty", 1)}, allowIt},
		{"B5 D15", []*Event{edit(1, 1, perKey), call(2, 1, "", 1), call(3, 1, "limit_reached", 1)}, allowIt},
		{"B5 D15", []*Event{edit(1, 1, daily(9)), call(2, 1, "", 9), edit(3, 2, daily(1)), call(8, 2, "", 1)}, func(e *Event) { e.Sent++ }},
		{"B5 D15", []*Event{edit(1, 1, daily(1)), call(2, 1, "", 1), edit(3, 2, shadow), call(3, 1, "share_empty", 1)}, allowIt},
		{"B5 D15", []*Event{edit(1, 1, daily(9)), call(2, 1, "", 9), edit(3, 2), edit(20, 3, daily(1)), call(25, 3, "", 1)}, func(e *Event) { e.Sent++ }},
		{"D81", []*Event{edit(1, 1, shadow), call(2, 1, "", 0), quota(3, 1), edit(3, 2, daily(2)), call(9, 2, "", 2), call(9, 2, "share_empty", 2)}, allowIt},
		{"B5 D15", []*Event{edit(1, 1, shadow), edit(2, 2, daily(1)), call(3, 2, "", 1), call(3, 2, "share_empty", 1)}, allowIt},
		{"D19 D83", []*Event{edit(1, 1, daily(2)), call(2, 1, "", 2), quota(3, 1), call(4, 1, "", 2), call(5, 1, "share_empty", 2)}, allowIt},
		{"D18 D83", []*Event{edit(1, 1, daily(2)), call(2, 1, "", 2), quota(3, 1)}, func(e *Event) { e.Cost++ }},
		{"D18 a call that gets 503", []*Event{edit(1, 1, daily(1)), call(3, 1, "limit_reached", 1), call(2, 1, "", 1)}, func(e *Event) { *e = *unavailable }},
		{"D25 no allow follows", []*Event{edit(1, 1, daily(1)), call(2, 1, "limit_reached", 1), call(3, 1, "share_empty", 1)}, allowIt},
		{"D25 D101", []*Event{edit(1, 1, bucketPerKey), call(2, 1, "", 1), call(3, 1, "limit_reached", 1), call(2, 1, "", 1)}, func(e *Event) { e.Status, e.Reason = 403, "rule" }},
		{"D105", []*Event{edit(1, 1, fourPerKey), round("kill-bank"), call(3, 1, "limit_reached", 4)}, becomes("share_empty")},
		{"B7 D27", []*Event{edit(1, 1, daily(3)), round("kill-other"), call(9, 1, "", 3), call(9, 1, "limit_reached", 3), call(9, 1, "", 3)}, func(e *Event) { e.Status, e.Reason = 403, "rule" }},
		{"B7 D27", []*Event{edit(1, 1, fourPerKey), round("kill-bank"), call(3, 1, "", 4), call(3, 1, "", 4), call(4, 1, "limit_reached", 4), call(3, 1, "", 4)}, func(e *Event) { e.Node = "us-east/gate-0" }},
		{"D16", []*Event{edit(1, 1, bucket), call(2, 1, "", 1), call(9, 1, "limit_reached", 1)}, allowIt},
		{"D18 D19", []*Event{edit(1, 1, daily(1)), call(3, 1, "limit_reached", 1), call(2, 1, "", 1)}, func(e *Event) { e.Status, e.Reason = 401, "key_revoked" }},
		{"D18 D31", []*Event{edit(1, 1, daily(1)), call(2, 1, "", 1)}, func(e *Event) { e.Named = nil }},
		{"D19 an undo", []*Event{edit(1, 1, daily(1)), edit(2, 2), undo}, func(e *Event) { e.Limits = nil }},
		{"B13 D37", []*Event{edit(1, 1), call(2, 1, "", 0), call(3, 7, "", 0)}, func(e *Event) { e.Status, e.Reason = 403, "rule" }},
		{"B4 D12", []*Event{edit(1, 1), edit(2, 2), edit(9, 3), call(5, 2, "", 0)}, func(e *Event) { e.Version = 1 }},
	} {
		checkDoctored(t, test.check, "histories", test.record, test.doctor)
	}
}
