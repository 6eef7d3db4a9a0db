package ledger

import (
	"slices"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestOnlyItsOwnLifelineShowsThatAMissingGateIsDead(t *testing.T) {
	deal := new(Deal).Update(&nodev1.LedgerUpdate{Rosters: []*nodev1.RosterRow{{Number: 1, Missing: []*nodev1.MissingRow{
		{Incarnation: 1, Name: "a/killed"}, {Incarnation: 3, Name: "a/silent"}, {Incarnation: 5, Name: "a/known", Replaced: true},
	}}}})
	var l Lifelines
	l.Ended("a/killed", 1, 0)
	l.Ended("a/known", 5, 0)
	l.Ended("a/silent", 7, 0) // an earlier start
	for range 10 * endsOfName {
		l.Ended("a/thief", 3, 0)
	}
	if got := l.Deaths(deal, 0); !slices.Equal(got, []uint64{1}) || len(l.ended["a/thief"]) > endsOfName {
		t.Errorf("the deaths are %v, and %d of a thief's lifelines are kept", got, len(l.ended["a/thief"]))
	}
	if l.Deaths(deal, 2*longestAbsence); len(l.ended) > 0 {
		t.Errorf("%d names are still kept after two hours", len(l.ended))
	}
}
