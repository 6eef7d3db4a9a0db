package diskcopy

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

const (
	// A crash loses up to writeEvery of the journal, and the keeper sends that again. Each wait for the
	// disk has the runtime's monitor wake about sixty times, so the journal is written only when it is synced.
	writeEvery = time.Second
	// maxPending bounds the bytes that wait for a slow disk. An import brings that many in five seconds.
	maxPending = 32 << 20
)

var errSlowDisk = errors.New("the disk has fallen too far behind the feed")

// A journal follows one policy through the feed.
type journal struct {
	policy  *policy.Policy
	history uint64
	grown   chan struct{} // something is pending
	long    chan struct{} // a checkpoint is due
	current atomic.Bool   // the disk has a checkpoint that this journal continues

	// mu guards what has yet to be written. The feed takes it, so nobody holds it while using the disk.
	mu       sync.Mutex
	index    uint64     // of the last message appended
	past     lease.Past // that leads to it
	open     bool       // messages are being kept
	pending  []byte
	messages int          // in pending
	sessions *nodev1.Feed // messages that only start and end sessions, merged; they follow pending
	ended    map[policy.SessionID]bool

	writing sync.Mutex // guards the rest, and is taken before mu
	file    *recordWriter
	spare   []byte
	sizes   sizes
}

func newJournal(c *Contents) *journal {
	j := &journal{
		policy: c.Policy, history: c.Start.History, index: c.Index, past: c.Start.Chapters, open: true,
		grown: make(chan struct{}, 1), long: make(chan struct{}, 1), ended: map[policy.SessionID]bool{},
	}
	if c.onDisk != nil {
		j.sizes = *c.onDisk
		j.sizes.schedule()
		j.current.Store(true)
	}
	return j
}

func (j *journal) append(m *nodev1.Feed) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.open = j.open && len(j.pending)+len(j.sessions.GetUpdate().GetStarted().GetIds())+len(j.ended)*policy.IDSize < maxPending
	switch {
	case !j.open:
	case onlySessions(m):
		j.merge(m)
	default:
		j.endMerge()
		j.encode(m)
	}
	j.index = indexOf(m)
	if m.Chapter != nil {
		j.past = j.past.With(m.Chapter)
	}
	signal(j.grown)
}

// onlySessions reports whether a message does nothing but start and end sessions.
func onlySessions(m *nodev1.Feed) bool {
	u := m.GetUpdate()
	if u == nil || m.Book != nil || m.Chapter != nil {
		return false
	}
	return proto.Size(u) == proto.Size(&nodev1.Update{Version: u.Version, LogTime: u.LogTime, Started: u.Started, Ended: u.Ended})
}

// merge joins a message to the sessions before it. Each keeper of a cluster causes 20 or more such messages a
// second, and one by one they would take far longer to replay than their sessions do.
func (j *journal) merge(m *nodev1.Feed) {
	u := m.GetUpdate()
	for id := range slices.Chunk(u.GetStarted().GetIds(), policy.IDSize) {
		if len(j.ended) > 0 && j.ended[policy.SessionID(id)] { // within one update, an end follows every start
			j.endMerge()
		}
	}
	if j.sessions == nil {
		j.sessions = new(nodev1.Feed)
	}
	to := j.sessions.GetUpdate()
	if to == nil {
		to = &nodev1.Update{Started: new(nodev1.Sessions)}
		j.sessions.Kind = &nodev1.Feed_Update{Update: to}
	}
	j.sessions.Index, j.sessions.Time, to.Version, to.LogTime = m.Index, m.Time, u.Version, u.LogTime
	to.Started.Ids = append(to.Started.Ids, u.GetStarted().GetIds()...)
	to.Started.Keys = append(to.Started.Keys, u.GetStarted().GetKeys()...)
	to.Started.Expiries = append(to.Started.Expiries, u.GetStarted().GetExpiries()...)
	to.Ended = append(to.Ended, u.Ended...)
	for id := range slices.Chunk(u.Ended, policy.IDSize) {
		j.ended[policy.SessionID(id)] = true
	}
}

func (j *journal) endMerge() {
	if j.sessions != nil {
		j.encode(j.sessions)
		j.sessions = nil
		clear(j.ended)
	}
}

func (j *journal) encode(m *nodev1.Feed) {
	j.pending = protowire.AppendVarint(j.pending, uint64(proto.Size(m)))
	pending, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(j.pending, m)
	j.pending, j.open = pending, j.open && err == nil
	j.messages++
}

// reached returns the index of the last message appended.
func (j *journal) reached() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.index
}

// agreesWith reports whether a snapshot at an index that the journal has reached is of the journal's past.
func (j *journal) agreesWith(s *nodev1.SnapshotStart, index uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.past.Has(lease.Past(s.Chapters).Chapter(), index)
}

// write passes what is pending to the file, and returns the index that it leads to. The caller holds writing.
func (j *journal) write() (index uint64, err error) {
	j.mu.Lock()
	j.endMerge()
	pending, messages, index, open := j.pending, j.messages, j.index, j.open
	j.pending, j.messages = j.spare[:0], 0
	j.mu.Unlock()

	if j.spare = pending; cap(pending) > 1<<20 {
		j.spare = nil
	}
	if !open {
		return 0, errSlowDisk
	}
	if len(pending) > 0 {
		j.file.write(feedRecord, pending)
		j.sizes.add(len(pending), messages)
	}
	if j.sizes.long() {
		signal(j.long)
	}
	return index, j.file.flush()
}

// sync makes every message that has been appended durable.
func (j *journal) sync() error {
	j.writing.Lock()
	defer j.writing.Unlock()
	if _, err := j.write(); err != nil {
		return err
	}
	return j.file.sync()
}

// rotate begins a new file, and returns the index that it follows.
func (j *journal) rotate(dir string) (after uint64, err error) {
	j.writing.Lock()
	defer j.writing.Unlock()
	if j.file == nil {
		after = j.begin()
	} else if after, err = j.write(); errors.Join(err, j.file.sync(), j.file.file.Close()) != nil {
		return 0, errors.Join(err, errors.New("cannot finish a file of the journal"))
	}
	next, err := createRecords(filepath.Join(dir, journalFile(after)), journalSeed(j.history, after), 4<<10)
	if err != nil {
		return 0, err
	}
	j.file = next
	return after, atomicfile.SyncFolder(dir)
}

// begin returns the index that a journal's first file follows. One that continues a copy must lose no message.
func (j *journal) begin() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current.Load() {
		return j.sizes.index
	}
	j.forget()
	j.open = true
	return j.index
}

// close stops keeping messages, until the next rotate.
func (j *journal) close() {
	j.writing.Lock()
	defer j.writing.Unlock()
	if j.file != nil {
		j.file.file.Close()
	}
	j.file, j.sizes = nil, sizes{}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.forget()
	j.open = false
}

func (j *journal) forget() {
	j.pending, j.messages, j.sessions = nil, 0, nil
	clear(j.ended)
}
