package verify

import (
	"testing"

	"github.com/tollgate/tollgate/lab/record"
)

func TestUsageMustLieBetweenWhatSurvivedAndWhatWasSent(t *testing.T) {
	for _, c := range []struct {
		name  string
		usage [3]uint64
		crash string
		good  bool
		bills [][3]uint64 // at 65 s and at 75 s
	}{
		{"exact", [3]uint64{2, 1, 0}, "", true, nil},
		{"with the unanswered call", [3]uint64{3, 1, 0}, "", true, nil},
		{"with that call twice", [3]uint64{3, 1, 1}, "", false, nil},
		{"a call lost", [3]uint64{1, 1, 0}, "", false, nil},
		{"a denial as an allow", [3]uint64{3, 0, 0}, "", false, nil},
		{"lost in a crash", [3]uint64{1, 0, 0}, "east/gate-0", true, nil},
		{"lost over a minute before a crash", [3]uint64{0, 0, 0}, "east", false, nil},
		{"lost in a keeper's crash", [3]uint64{1, 1, 0}, "east/keeper-0", false, nil},
		{"lost in another region's crash", [3]uint64{1, 1, 0}, "west", false, nil},
		{"lost in another gate's crash", [3]uint64{1, 1, 0}, "west/gate-0", false, nil},
		{"bills that lack only their last minute", [3]uint64{2, 1, 0}, "", true, [][3]uint64{{1, 0, 0}, {1, 0, 0}}},
		{"a bill that lacks an older call", [3]uint64{2, 1, 0}, "", false, [][3]uint64{{0, 0, 0}, {1, 0, 0}}},
		{"a bill that falls", [3]uint64{2, 1, 0}, "", false, [][3]uint64{{2, 0, 0}, {1, 0, 0}}},
		{"a bill that falls at the end", [3]uint64{2, 1, 0}, "", false, [][3]uint64{{1, 0, 0}, {3, 1, 0}}},
	} {
		h, dir := newHand(), t.TempDir()
		calls, err := record.NewCallWriter(dir, "hand")
		if err != nil {
			t.Fatal(err)
		}
		for _, call := range []record.Call{
			{Scheduled: ms(0), Sent: ms(0), Answered: ms(1), Status: 200, Version: 1},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(70_001), Status: 200, Version: 1},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(70_001), Status: 401, Reason: record.KeyRevoked, Key: revokedKey, Version: 1},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(70_001), Status: 503, Reason: record.Stale},
			{Scheduled: ms(70_000), Sent: ms(70_000), Answered: ms(75_000)},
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
			bills = append(bills, record.Bill{Source: "k", Sent: sent, Got: sent, Calls: map[string][3]uint64{"acme": calls}})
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
