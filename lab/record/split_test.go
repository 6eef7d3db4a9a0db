package record

import (
	"errors"
	"path/filepath"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestASplitKeepsEveryCallAndEachTenantTogether(t *testing.T) {
	const keys, put, rounds = 120, 111, 500
	dir, out := t.TempDir(), t.TempDir()
	setup := &Setup{Keys: []KeyRange{
		{First: 0, Count: 30, Tenant: "a"}, {First: 30, Count: 30, Tenant: "b"},
		{First: 60, Count: 30, Tenant: "c"}, {First: 90, Count: 10, Tenant: "a"},
	}}
	events, err1 := NewEventWriter(dir, "x")
	calls, err2 := NewCallWriter(dir, "x")
	if err := errors.Join(err1, err2, WriteSetup(dir, setup)); err != nil {
		t.Fatal(err)
	}
	edit := &tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: &tollgatev1.Key{Id: KeyID(0, put), Tenant: "b"}}}
	events.Change(Change{Edits: Edits{edit}, Keys: []uint32{put}})
	for i := range int64(keys * rounds) {
		calls.Write(&Call{Scheduled: i * 1e5, Key: uint32(i % keys)})
	}
	parts := []string{filepath.Join(out, "0"), filepath.Join(out, "1"), filepath.Join(out, "2")}
	if err := errors.Join(events.Close(), calls.Close(), Split(dir, "x", parts)); err != nil {
		t.Fatal(err)
	}

	var seen [keys][3]int
	for part, dir := range parts {
		blocks, err := ListBlocks(dir)
		for _, b := range blocks {
			err = errors.Join(err, b.Each(func(c *Call) { seen[c.Key][part]++ }))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for key, got := range seen {
		var want [3]int
		switch {
		case key < 100:
			want[key/30%3] = rounds
		case key == put:
			want[1] = rounds
		default:
			want[key%3] = rounds
		}
		if got != want {
			t.Errorf("the calls with key %d were dealt %v, and not %v", key, got, want)
		}
	}
}
