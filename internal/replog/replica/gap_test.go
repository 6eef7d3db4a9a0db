package replica

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

// The keepers hear each other again a while before any entry gets through.
func TestAfterALongSplitNoProofGoesFarBeyondAnEntryThatItLacks(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("cut a b c", "propose a edit", "propose b edit", "propose c edit", "run 5m")
	given := map[uint64]int64{} // the highest horizon, by the index from which it holds
	w.stepped = func() {
		for _, n := range w.nodes {
			first, _ := n.Horizon()
			given[n.applied.Index] = max(given[n.applied.Index], first)
			second, index := n.ConfirmedHorizon()
			given[index] = max(given[index], second)
		}
	}
	times, old := map[uint64]int64{}, 0
	w.applies = func(e Entry) { times[e.Index] = e.Time }
	w.losesBulk = true
	w.play("heal a b c", "run 2s")
	w.losesBulk = false
	w.play("run 5s")

	now := w.clock().Wall / int64(time.Millisecond)
	for index, at := range times {
		if at < now-(4*time.Minute).Milliseconds() {
			old++
		}
		for has, horizon := range given {
			if lead := time.Duration(horizon-at) * time.Millisecond; has < index && lead > 4*time.Minute {
				t.Fatalf("a gate that lacks entry %d may open a window %v after that entry's time", index, lead)
			}
		}
	}
	if old == 0 {
		t.Error("no entry had the time from before the split")
	}

	// The gap is over, so gates go on without the log again.
	w.stepped, w.losesBulk = nil, true
	w.play("run 250s")
	if horizon, _ := w.node("a").Horizon(); horizon < w.clock().Wall/int64(time.Millisecond)+1000 {
		t.Error("gates can open no window of the next second")
	}
}

// The log's time has caught up here, but gates have not been shown the entries that took it there.
func TestAfterAGapTheSecondHorizonGoesByTheTimeOfItsOwnEntry(t *testing.T) {
	const before, after = 1000, 601_000
	s := start(t)
	s.incarnation = 1
	for _, at := range []*nodev1.Position{{Index: 3, Time: before}, {Index: 5, Time: after}} {
		s.applied.Index, s.applied.Time = at.Index, at.Time
		s.noteDate()
	}
	for _, name := range []string{"a/k", "b/k", "c/k"} {
		s.rounds.Answer(ID(name), lease.Answer{Round: time.Second, Commit: 3, Horizon: after + 2000})
	}
	if horizon, index := s.ConfirmedHorizon(); horizon != before+240_000 || index != 3 {
		t.Errorf("the second horizon is %d from entry %d, want four minutes after %d from 3", horizon, index, before)
	}
	if horizon, _ := s.Horizon(); horizon != after+2000 {
		t.Errorf("the first horizon is %d, want %d", horizon, after+2000)
	}
}

func TestNoGapOutlastsItsCause(t *testing.T) {
	confirm := func(w changingWorld, off time.Duration) {
		w.runWithClocks(2*time.Second, off, "a", "b", "c")
		c := &nodev1.TimeConfirmation{Now: (w.clock().Wall + int64(off)) / int64(time.Millisecond), PutBack: true}
		w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_ConfirmTime{ConfirmTime: c}})
		w.play("run 2s")
	}
	for name, cause := range map[string]func(changingWorld){
		"a new cluster": func(changingWorld) {},
		"a long outage": func(w changingWorld) { w.play("kill a b c", "run 10m", "start a b c") },
		"a restore": func(w changingWorld) {
			w.play("kill a b c", "run 10m")
			backup := w.node("a").disk.position
			for _, n := range w.nodes {
				n.disk = disk{position: Refound(backup.History+1, backup, 0, w.founders)}
			}
			w.play("start a b c")
		},
		"a time that is put back": func(w changingWorld) {
			confirm(w, time.Hour)
			confirm(w, 0)
			if w.node("a").gap.era == 0 {
				w.t.Fatal("the time was not put back")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c")
			cause(w)
			w.play("run 5s")
			for _, n := range w.nodes {
				first, _ := n.Horizon()
				second, _ := n.ConfirmedHorizon()
				if lead := min(first, second) - w.clock().Wall/int64(time.Millisecond); lead < 1000 || n.gap.open {
					t.Errorf("%s gives a horizon %d ms ahead (in a gap: %v)", n.name, lead, n.gap.open)
				}
			}
		})
	}
}
