package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// A gate that found otherwise would take its own past for lost, at an ordinary election.
func TestAChapterFollowsTheLastEntryThatWasFed(t *testing.T) {
	r := open(t, vfs.NewMem())
	for term := range uint64(6) {
		for i := range uint64(3) {
			e := r.entry(&nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: new(nodev1.SessionBatch)}})
			if e.Term = term + 1; (term+i)%2 == 0 {
				e.Payload = nil // so that some terms begin with a version, and some do not
			}
			r.apply(e)
		}
	}
	feed, _, _, err := r.Tail().Since(history, 0)
	must(t, err)
	past, _ := r.Tail().Past()
	var last, chapter, chapters uint64
	for _, data := range feed {
		m := new(nodev1.Feed)
		must(t, proto.Unmarshal(data, m))
		if c := m.Chapter; c != nil {
			if chapter, chapters = c.Id, chapters+1; c.After != last {
				t.Errorf("a chapter says that it follows entry %d, and it follows %d", c.After, last)
			}
		}
		if last = max(m.Index, m.GetUpdate().GetVersion()); !past.Has(chapter, last) {
			t.Errorf("the keeper's past lacks entry %d of its own feed", last)
		}
	}
	if chapters != 6 {
		t.Errorf("six terms made %d chapters", chapters)
	}
}

func TestSkippedVersionsAreRememberedLongerThanTheirChapter(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	const resumed = 1000
	note := &nodev1.Command{Kind: &nodev1.Command_Note{Note: "a change"}}
	kept := r.saves(note).Version
	r.index = resumed - 1
	for term := range uint64(1100) {
		e := r.entry(note)
		e.Term, e.Resumed = term+1, resumed
		r.apply(e)
	}
	must(t, r.View(func(v *View) error {
		if lost := v.lost(); len(lost) != 1 || lost[0].After != kept || lost[0].Before != resumed {
			t.Errorf("gates are told that %v is lost", lost)
		}
		return nil
	}))
}

// The new leader had committed nothing when the disks were copied, and the lost past went on with its predecessor's entries.
func TestARecoveryCallsLostWhatTheElectionsBeforeItSkipped(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	saves := func(index, term, resumed uint64) {
		r.index = index - 1
		e := r.entry(&nodev1.Command{Kind: &nodev1.Command_Note{Note: "a change"}})
		e.Term, e.Resumed = term, resumed
		r.apply(e)
	}
	areLost := func(want map[uint64]bool) {
		t.Helper()
		must(t, r.View(func(v *View) error {
			for version, lost := range want {
				if v.HasLost(version) != lost {
					t.Errorf("version %d is lost: %v, by %v", version, !lost, v.lost())
				}
			}
			return nil
		}))
	}
	saves(100, 1, 0)
	saves(1000, 2, 0)
	areLost(map[uint64]bool{101: false})
	saves(5000, 3, 5000)
	for _, elections := range []uint64{0, 1100} {
		for term := range elections {
			saves(6000+2*term, 4+term, 5000)
		}
		areLost(map[uint64]bool{100: false, 101: true, 999: true, 1000: false, 1001: true, 5000: false, 5001: false})
	}
}

// A history begins at index 1, which holds no change. So a made-up session that claims that version is invalid, and not lost.
func TestTheFirstVersionIsNeverLostThoughTheFirstLeadersSavedNothing(t *testing.T) {
	for _, elections := range []uint64{0, 2} {
		r := open(t, vfs.NewMem())
		for term := range elections + 1 {
			r.index = 1000 * (term + 1)
			e := r.entry(nil)
			if e.Term = term + 1; term == elections {
				e.Resumed = e.Index
			}
			r.apply(e)
		}
		must(t, r.View(func(v *View) error {
			if v.HasLost(1) || !v.HasLost(2) {
				t.Errorf("after %d elections, %v is lost", elections, v.lost())
			}
			return nil
		}))
	}
}

// The leader that raised the format is still in office, so no term has skipped yet. The restored cluster's first can, all the same.
func TestOneWrongClockMisplacesNoRestoreThoughNobodyWasElectedSinceTheFormatWasRaised(t *testing.T) {
	r := open(t, vfs.NewMem())
	_, err := r.Apply([]replog.Entry{r.entry(nil)}, &nodev1.Position{History: history, Index: r.index, Term: 3, Time: r.time})
	must(t, err)
	restored := open(t, vfs.NewMem())
	lost, err := restored.Restore(bytes.NewReader(r.dump()), func(head *nodev1.Head) *nodev1.Position {
		at := head.Position
		return replica.Refound(history+1, at, 0, nil)
	})
	must(t, err)
	if byTheRightClock := replica.VersionAfter(r.Position(), r.time+time.Minute.Milliseconds()); lost.Before >= byTheRightClock || restored.Position().LeftOff == 0 {
		t.Errorf("it goes on from %v, and a later restore would from %d", restored.Position(), byTheRightClock)
	}
}
