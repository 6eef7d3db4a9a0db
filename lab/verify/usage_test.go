package verify

import (
	"testing"

	"github.com/tollgate/tollgate/lab/record"
)

func TestUsageMustLieBetweenWhatSurvivedAndWhatWasSent(t *testing.T) {
	for _, c := range []struct {
		name  string
		usage record.Counts
		crash string
		good  bool
		bills []record.Counts // at 65 s and at 75 s
	}{
		{"exact", record.Counts{2, 1, 0, 2}, "", true, nil},
		{"with the unanswered call", record.Counts{3, 1, 0, 3}, "", true, nil},
		{"with that call twice", record.Counts{3, 1, 1, 3}, "", false, nil},
		{"with that call's cost", record.Counts{3, 1, 0, 7}, "", true, nil},
		{"with more than its cost", record.Counts{3, 1, 0, 8}, "", false, nil},
		{"a unit lost", record.Counts{2, 1, 0, 1}, "", false, nil},
		{"a call lost", record.Counts{1, 1, 0, 1}, "", false, nil},
		{"a denial as an allow", record.Counts{3, 0, 0, 3}, "", false, nil},
		{"lost in a crash", record.Counts{1, 0, 0, 1}, "east/gate-0", true, nil},
		{"lost over a minute before a crash", record.Counts{0, 0, 0, 0}, "east", false, nil},
		{"lost in a keeper's crash", record.Counts{1, 1, 0, 1}, "east/keeper-0", false, nil},
		{"lost in another region's crash", record.Counts{1, 1, 0, 1}, "west", false, nil},
		{"lost in another gate's crash", record.Counts{1, 1, 0, 1}, "west/gate-0", false, nil},
		{"bills that lack only their last minute", record.Counts{2, 1, 0, 2}, "", true, []record.Counts{{1, 0, 0, 1}, {1, 0, 0, 1}}},
		{"a bill that lacks an older call", record.Counts{2, 1, 0, 2}, "", false, []record.Counts{{0, 0, 0, 0}, {1, 0, 0, 1}}},
		{"a bill that falls", record.Counts{2, 1, 0, 2}, "", false, []record.Counts{{2, 0, 0, 2}, {1, 0, 0, 1}}},
		{"a bill that falls at the end", record.Counts{2, 1, 0, 2}, "", false, []record.Counts{{1, 0, 0, 1}, {3, 1, 0, 3}}},
	} {
		h, dir := newHand(), t.TempDir()
		calls, err := record.NewCallWriter(dir, "hand")
		if err != nil {
			t.Fatal(err)
		}
		for _, call := range []record.Call{
			{Scheduled: ms(0), Sent: ms(0), Answered: ms(1), Status: 200, Version: 1},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(70_001), Status: 200, Version: 1},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(70_001), Status: 401, Reason: record.KeyRevoked, Key: revokedKey, Version: 1, Cost: 9},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(70_001), Status: 503, Reason: record.Stale},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(75_000), Cost: 5},
		} {
			calls.Write(&call)
		}
		events, _ := record.NewEventWriter(dir, "hand")
		if c.crash != "" {
			events.Fault(record.Fault{Verb: "kill", Targets: []string{c.crash}, Began: ms(80_000), Done: ms(80_001)})
		}
		var bills []record.Bill
		for i, calls := range c.bills {
			sent := ms(65_000 + int64(i)*10_000)
			bills = append(bills, record.Bill{Source: "k", Sent: sent, Got: sent, Calls: map[string]record.Counts{"acme": calls}})
		}
		for _, err := range []error{calls.Close(), events.Close(), record.WriteSetup(dir, &h.Setup), record.WriteUsage(dir, record.Usage{"k": {"acme": c.usage}}, bills...)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		r, err := Run(t.Context(), dir, Options{})
		if err != nil {
			t.Fatal(err)
		}
		if f := r.Promises[len(r.Promises)-1]; f.Promise != Counted || (f.Violations == 0) != c.good {
			t.Errorf("%s: %+v", c.name, f)
		}
	}
}
