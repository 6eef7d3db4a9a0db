package store

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A keeper that stops cleanly leaves its tail in a file. Gates stop before their keepers, so their copies of the
// policy are a few entries behind, and without the tail each would need a snapshot. After a crash the
// keeper applies the end of its log again, which makes a tail too.
//
// Nothing is lost with the file, so failures are ignored. It is wrapped in gzip only for the checksum.
const tailFile = "tail"

func (s *Store) tailPath() string { return s.opts.FS.PathJoin(s.dir, tailFile) }

func (s *Store) saveTail() {
	saved := s.tail.saved()
	data, err := proto.Marshal(saved)
	if err != nil || len(saved.Entries) == 1 {
		return
	}
	f, err := s.opts.FS.Create(s.tailPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	w, _ := gzip.NewWriterLevel(f, gzip.NoCompression) // it fails only on an unknown level
	if _, err = w.Write(data); errors.Join(err, w.Close(), f.Close()) != nil {
		_ = s.opts.FS.Remove(s.tailPath())
	}
}

func (s *Store) loadTail() {
	f, err := s.opts.FS.Open(s.tailPath())
	if err != nil {
		return
	}
	defer s.opts.FS.Remove(s.tailPath())
	defer f.Close()
	r, err := gzip.NewReader(bufio.NewReaderSize(f, 1<<20))
	if err != nil {
		return
	}
	var saved nodev1.SavedTail
	if data, err := io.ReadAll(r); err == nil && proto.Unmarshal(data, &saved) == nil {
		s.tail.restore(&saved)
	}
}

func (t *Tail) saved() *nodev1.SavedTail {
	t.mu.Lock()
	defer t.mu.Unlock()
	saved := &nodev1.SavedTail{History: t.history}
	for _, u := range append([]update{t.base}, t.updates...) {
		saved.Entries = append(saved.Entries, &nodev1.SavedTail_Entry{Index: u.index, Version: u.version, Time: u.time, Feed: u.feed})
	}
	return saved
}

// restore fills an empty tail, if the saved one ends exactly where this one begins.
func (t *Tail) restore(saved *nodev1.SavedTail) {
	updates := make([]update, len(saved.Entries))
	for i, e := range saved.Entries {
		updates[i] = update{index: e.Index, version: e.Version, time: e.Time, feed: e.Feed}
	}
	if n := len(updates); n > 0 && t.Has(saved.History, updates[n-1].index, updates[n-1].time) {
		t.reset(saved.History, updates[0])
		t.append(saved.History, updates[1:])
	}
}
