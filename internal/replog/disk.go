package replog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// The keys, in the order in which they sort.
var (
	formatKey = []byte("a")
	baseKey   = []byte("b") // an empty entry with the index and term before the first
	hardKey   = []byte("c")
)

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("e"), index) }

const (
	format = "tollgate log 1"
	// stallLimit bounds what can pile up in memory behind a disk that has stopped.
	stallLimit = time.Minute
)

// disk keeps the log in a Pebble of its own, so that compacting the state never delays an fsync.
// It is read only at the start.
type disk struct {
	db     *pebble.DB
	logger pebble.Logger
	last   uint64
}

func openDisk(fs vfs.FS, dir string, logger *slog.Logger) (*disk, replica.Stored, error) {
	opts := &pebble.Options{
		FS:                 fs,
		FormatMajorVersion: pebble.FormatValueSeparation, // a newer one could not be read after a downgrade
		MemTableSize:       16 << 20,
		Logger:             pebbleLogger{logger, dir},
	}
	var loaded atomic.Bool
	opts.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		if loaded.Load() { // until then the caller gets an error, and can say what to do about it
			opts.Logger.Fatalf("%v", info.Details)
		}
	}}
	// Pebble tries a failed flush again for ever, with no pause, and Open waits for one and cannot be interrupted.
	opts.EventListener.BackgroundError = func(err error) {
		holdsUpOpen := !loaded.Load() && !pebble.IsCorruptionError(err)
		if holdsUpOpen || errors.Is(err, syscall.ENOSPC) {
			opts.Logger.Fatalf("%v", err)
		}
		opts.Logger.Errorf("background error: %v", err)
	}
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, replica.Stored{}, err
	}
	d := &disk{db: db, logger: opts.Logger}
	stored, err := d.load()
	if err == nil {
		err = db.Set(formatKey, []byte(format), pebble.Sync)
	}
	if err != nil {
		d.close()
		return nil, replica.Stored{}, err
	}
	loaded.Store(true)
	return d, stored, nil
}

func (d *disk) load() (s replica.Stored, err error) {
	it, err := d.db.NewIter(nil)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()

	s.Hard = new(pb.HardState)
	for it.First(); it.Valid() && err == nil; it.Next() {
		e := new(pb.Entry)
		switch string(it.Key()) {
		case string(formatKey):
			if string(it.Value()) != format {
				return s, fmt.Errorf("its format is %q, and this program knows only %q", it.Value(), format)
			}
		case string(baseKey):
			err = proto.Unmarshal(it.Value(), e)
			s.Base, d.last = replica.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}, e.GetIndex()
		case string(hardKey):
			err = proto.Unmarshal(it.Value(), s.Hard)
		default:
			if err = proto.Unmarshal(it.Value(), e); e.GetIndex() != d.last+1 {
				return s, fmt.Errorf("entry %d is missing", d.last+1)
			}
			s.Entries, d.last = append(s.Entries, e), e.GetIndex()
		}
	}
	if err == nil && s.Hard.GetCommit() > d.last {
		err = fmt.Errorf("it ends at %d, though %d was committed", d.last, s.Hard.GetCommit())
	}
	return s, err
}

// write makes several writes durable with one fsync.
func (d *disk) write(writes []*replica.Write) (err error) {
	b := d.db.NewBatch()
	defer b.Close()
	set := func(key []byte, m proto.Message) {
		value, marshalErr := proto.Marshal(m)
		err = errors.Join(err, marshalErr, b.Set(key, value, nil))
	}
	drop := func(from, to uint64) { err = errors.Join(err, b.DeleteRange(entryKey(from), entryKey(to), nil)) }

	for _, w := range writes {
		if w.Clear {
			drop(0, math.MaxUint64)
			d.last = w.Base.Index
		}
		if w.Base != nil {
			drop(0, w.Base.Index+1)
			set(baseKey, &pb.Entry{Term: new(w.Base.Term), Index: new(w.Base.Index)})
		}
		for _, e := range w.Entries {
			if e.GetIndex() <= d.last {
				drop(e.GetIndex(), d.last+1)
			}
			set(entryKey(e.GetIndex()), e)
			d.last = e.GetIndex()
		}
		if w.Hard != nil {
			set(hardKey, w.Hard)
		}
	}
	if err != nil || b.Empty() {
		return err
	}
	defer clock.AfterAwake(stallLimit, func() { d.logger.Fatalf("a write has taken %v", stallLimit) }).Stop()
	return b.Commit(pebble.Sync)
}

// close has no error to report: all that matters was synced as it was written.
func (d *disk) close() { _ = d.db.Close() }

// Advise adds to a disk's error what the operator should do. It goes by the error's words, since
// they are all that Pebble passes on when it gives up.
func Advise(err error) error {
	advice := "check the disk, and that no other keeper uses this folder; if it is damaged, " + refill
	switch words := err.Error(); {
	case strings.Contains(words, syscall.ENOSPC.Error()):
		advice = "the disk is full: free some space and start the keeper again"
	case pebble.IsCorruptionError(err) || strings.Contains(words, "corrupt"):
		advice = "the disk is corrupt: " + refill
	}
	return fmt.Errorf("%w; %s", err, advice)
}

const refill = "empty the keeper's data folder and start it again, and it will catch up from the others"

type pebbleLogger struct {
	*slog.Logger
	dir string
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.Error(fmt.Sprintf(format, args...), "dir", l.dir)
}

// Fatalf must not return: after a failed fsync nobody knows what the disk holds.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Error("stopping", "error", fmt.Errorf("the log in %s: %w", l.dir, Advise(fmt.Errorf(format, args...))))
	os.Exit(1)
}
