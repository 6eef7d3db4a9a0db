package replog

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/replog/replica"
)

var quiet = slog.New(slog.DiscardHandler)

func mustOpen(t testing.TB, fs vfs.FS) (*disk, replica.Stored) {
	t.Helper()
	d, stored, err := openDisk(fs, "log", quiet)
	if err != nil {
		t.Fatal(err)
	}
	return d, stored
}

func describe(s replica.Stored) string {
	text := fmt.Sprint(s.Hard.GetTerm(), s.Hard.GetCommit(), s.Base)
	for _, e := range s.Entries {
		text += fmt.Sprintf(" %d/%d", e.GetTerm(), e.GetIndex())
	}
	return text
}

// randomWrite returns a write that Raft might ask for, and makes it on a log held in a slice.
func randomWrite(r *rand.Rand, log *replica.Stored) *replica.Write {
	w, term := new(replica.Write), log.Hard.GetTerm()+1
	switch n := len(log.Entries); {
	case r.IntN(8) == 0: // a snapshot, which may lie behind entries that it drops
		w.Clear, w.Base = true, &replica.EntryID{Term: term, Index: log.Base.Index + 1 + r.Uint64N(9)}
		log.Base, log.Entries = *w.Base, nil
	case r.IntN(4) == 0 && n > 0:
		i := r.IntN(n)
		w.Base = &replica.EntryID{Term: log.Entries[i].GetTerm(), Index: log.Entries[i].GetIndex()}
		log.Base, log.Entries = *w.Base, log.Entries[i+1:]
	}
	keep := max(0, len(log.Entries)-r.IntN(2)*r.IntN(6))
	for i := range r.IntN(4) {
		w.Entries = append(w.Entries, &pb.Entry{Term: &term, Index: new(log.Base.Index + uint64(keep+1+i))})
		log.Entries = slices.Concat(log.Entries[:keep], w.Entries)
	}
	w.Hard = &pb.HardState{Term: &term, Commit: new(log.Base.Index)}
	log.Hard = w.Hard
	return w
}

func TestWhatWasWrittenSurvivesAPowerCut(t *testing.T) {
	r, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	var want replica.Stored
	for range 40 {
		d, got := mustOpen(t, fs)
		if describe(got) != describe(want) {
			t.Fatalf("the disk holds\n%s, and was given\n%s", describe(got), describe(want))
		}
		for range 1 + r.IntN(5) {
			var writes []*replica.Write
			for range 1 + r.IntN(3) {
				writes = append(writes, randomWrite(r, &want))
			}
			if err := d.write(writes); err != nil {
				t.Fatal(err)
			}
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 0})
		d.close()
	}
}

// fiveEntries returns a disk with entries 2 to 6, all committed.
func fiveEntries(t testing.TB, fs vfs.FS) *disk {
	d, _ := mustOpen(t, fs)
	w := &replica.Write{Clear: true, Base: &replica.EntryID{Term: 1, Index: 1}, Hard: &pb.HardState{Term: new(uint64(1)), Commit: new(uint64(6))}}
	for i := range uint64(5) {
		w.Entries = append(w.Entries, &pb.Entry{Term: new(uint64(1)), Index: new(2 + i), Data: []byte("a saved change")})
	}
	if err := d.write([]*replica.Write{w}); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestADamagedLogIsRefused(t *testing.T) {
	for complaint, damage := range map[string]func(*pebble.DB) error{
		`"tollgate log 2"`:   func(db *pebble.DB) error { return db.Set(formatKey, []byte("tollgate log 2"), nil) },
		"entry 4 is missing": func(db *pebble.DB) error { return db.Delete(entryKey(4), nil) },
		"6 was committed":    func(db *pebble.DB) error { return db.Delete(entryKey(6), nil) },
		"wire-format":        func(db *pebble.DB) error { return db.Set(hardKey, []byte{0xff}, nil) },
	} {
		fs := vfs.NewMem()
		d := fiveEntries(t, fs)
		if err := damage(d.db); err != nil {
			t.Fatal(err)
		}
		d.close()
		if _, _, err := openDisk(fs, "log", quiet); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %s", err, complaint)
		}
	}
}

func TestAFlippedBitIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	d := fiveEntries(t, fs)
	if err := d.db.Flush(); err != nil {
		t.Fatal(err)
	}
	d.close()
	names, _ := fs.List("log")
	table, err := fs.UnsafeGetFileDataBuffer("log/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
	if err != nil {
		t.Fatal(err)
	}
	table[bytes.Index(table, []byte("a saved change"))] ^= 1
	if _, stored, err := openDisk(fs, "log", quiet); err == nil {
		t.Errorf("it loaded %v", stored.Entries)
	}
}

// FuzzLoad replaces one row. The log must be refused, or be one that a replica can start from.
func FuzzLoad(f *testing.F) {
	row := func(m proto.Message) []byte { data, _ := proto.Marshal(m); return data }
	f.Add(baseKey, row(&pb.Entry{Term: new(uint64(7)), Index: new(uint64(1))}))
	f.Add(hardKey, row(&pb.HardState{Commit: new(uint64(3))}))
	f.Add(entryKey(7), row(&pb.Entry{Index: new(uint64(7))}))
	f.Add(entryKey(3), row(&pb.Entry{Term: new(uint64(1)), Index: new(uint64(3)), Type: pb.EntryConfChangeV2.Enum(), Data: []byte{0xff}}))
	f.Add([]byte("z"), []byte("garbage"))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		d := fiveEntries(t, vfs.NewMem())
		defer d.close()
		if d.db.Set(key, value, nil) != nil {
			return
		}
		d.last = 0
		stored, err := d.load()
		if err != nil {
			return
		}
		founders := members([]Peer{{Name: "a/k"}})
		cfg := replica.Config{Name: "a/k", Nonce: 1, Founders: founders, RetainBytes: 1 << 20, Logger: quiet}
		r, err := replica.New(cfg, replica.Now{Mono: time.Second}, replica.Genesis(1, replica.EntryID{Term: 1, Index: 3}, founders), stored)
		if err != nil {
			t.Fatal(err)
		}
		r.Tick()
		r.Output()
		if status := r.Status(); status.Committed < 3 || status.Committed > d.last {
			t.Errorf("from a log that ends at %d, it starts with %+v", d.last, status)
		}
	})
}

// The replica keeps its anchor there.
func TestTheHardStateKeepsFieldsThatRaftLacks(t *testing.T) {
	fs, hard := vfs.NewMem(), &pb.HardState{Term: new(uint64(2))}
	hard.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	d, _ := mustOpen(t, fs)
	if err := d.write([]*replica.Write{{Hard: hard}}); err != nil {
		t.Fatal(err)
	}
	d.close()
	d, stored := mustOpen(t, fs)
	defer d.close()
	if !proto.Equal(stored.Hard, hard) {
		t.Errorf("it wrote %v, and read %v", hard, stored.Hard)
	}
}

// Pebble raises a folder to the format that it is given, and the release before could then not open it.
func TestTheLogStaysInAFormatOfPebblesThatEarlierReleasesRead(t *testing.T) {
	const knownToFormat7 = 24
	d, _ := mustOpen(t, vfs.NewMem())
	defer d.close()
	if got := d.db.FormatMajorVersion(); got > knownToFormat7 {
		t.Errorf("the log is in Pebble's format %d, and a keeper that goes back reads at most %d", got, knownToFormat7)
	}
}
