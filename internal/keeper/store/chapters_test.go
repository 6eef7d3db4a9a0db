package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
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
