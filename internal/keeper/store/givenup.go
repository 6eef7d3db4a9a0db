package store

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/usage"
)

// A retirement ends the wait for a region's counts. It keeps a copy of each row that was still awaited, so that bills can say
// what they lack. The copies outlast the rows, and any new use of the region's name.

var givenUpRows = usageNodes.row([]byte("r"))

func givenUpOf(node *nodev1.UsageReporter) []byte {
	return slices.Concat(givenUpRows, reporterRow(node))
}

func givenUpRow(node *nodev1.UsageReporter) []byte {
	return append(givenUpOf(node), number(node.GivenUpAt)...)
}

// UsageGivenUp returns the rows that retirements have given up, as they were then.
func (v *View) UsageGivenUp() []*nodev1.UsageReporter { return v.reporters(givenUpRows) }

// UsageGivenUpOf returns those of one gate.
func (v *View) UsageGivenUpOf(gate string) []*nodev1.UsageReporter {
	return v.reporters(slices.Concat(givenUpRows, startRows(gate)))
}

// Unreported says in words which of a node's counts the store may lack.
func Unreported(node *nodev1.UsageReporter) string {
	if node.Keeper {
		return "whatever only " + node.Name + " has"
	}
	return fmt.Sprintf("the counts of %s after %s", node.Name, time.UnixMilli(node.Through).UTC().Format(time.RFC3339))
}

// giveUpRegion takes a region's gates for dead, so that no bill waits for them even if its name is used again.
func (t *txn) giveUpRegion(region *tollgatev1.Region) {
	for _, old := range t.reportersUnder(givenUpRows) {
		if old.GivenUpAt < t.entry.Settled-2*usage.KeepDays.Milliseconds() { // long after the last bill that could name it
			t.delete(givenUpRow(old))
		}
	}
	for _, gate := range t.reportersUnder(usageNodes.row([]byte("g" + region.Name + "/"))) {
		if !t.IsOver(gate, t.entry.Time) {
			t.giveUp(gate)
		}
		if !gate.Done {
			gate.Done, gate.Died = true, true
			t.put(reporterRow(gate), gate)
		}
	}
	for _, keeper := range t.reportersUnder(usageNodes.row([]byte("k" + region.Name + "/"))) {
		if slices.Contains(region.MissingUsage, Unreported(keeper)) { // no row says whether a keeper is silent
			t.giveUp(keeper)
		}
	}
}

func (t *txn) giveUp(node *nodev1.UsageReporter) {
	node = proto.CloneOf(node)
	node.GivenUpAt = t.entry.Time
	t.put(givenUpRow(node), node)
}

// noteHandOver is told of a start's last claim, or of a claim that answers for it.
// If that start was given up, its counts have come after all, unless it has lost a part.
func (t *txn) noteHandOver(gate *nodev1.UsageReporter) {
	for _, given := range t.reportersUnder(givenUpOf(gate)) {
		if !slices.ContainsFunc(given.Owed, t.IsUnentered) {
			t.delete(givenUpRow(given))
		}
	}
}
