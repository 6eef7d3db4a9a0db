package keeper

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	// shareFor is for how long after a snapshot was begun that a gate is still given that one.
	shareFor = 30 * time.Second
	// resumableFor is how long a snapshot is kept after it has been sent, or has failed to be, in case the gate lacks its end.
	resumableFor = 15 * time.Second
	// spareDisk is what a spool must leave free, beside twice the size of the state. A full disk stops a keeper.
	spareDisk = 256 << 20

	spoolHead = 8 // bytes before each message
)

// A spool is one snapshot in a file, for all the gates that ask for one at about the same time.
//
// Making a snapshot takes ten times the CPU of sending it. So it is made once, and each gate reads
// the file at its own pace, even while that is still being written. The file has no name, and goes with its last reader.
type spool struct {
	id             uint64 // by which a gate asks for the rest
	history, index uint64 // of the last entry in the snapshot
	version        uint64 // of its policy
	began          time.Time
	file           *os.File
	readers        int          // spools.mu guards it
	standIns       atomic.Int32 // how many of those only keep it for a gate that may ask again
	end            func()       // stops the writer and frees the file; the last reader calls it

	mu    sync.Mutex    // guards the rest
	size  int64         // of the messages written, each after its length and its checksum
	grown chan struct{} // closed when that rises; nil once the snapshot is whole or has failed
	err   error
}

// spools hands out a keeper's latest spool.
type spools struct {
	store *store.Store
	dir   string

	mu       sync.Mutex          // guards the rest, and every spool's readers; taken before a spool's own lock
	latest   *spool              // nil, or one that has a reader
	byID     map[uint64]*spool   // all that have a reader
	standIns map[string]*standIn // by the gate's name
}

// A standIn is a reader that stands in for a gate, until that asks for the rest of its snapshot.
type standIn struct {
	release func() // may be called more than once
	expiry  *time.Timer
}

var errNoRoom = errors.New("the disk has no room to spare")

// open returns a snapshot that is no older than a gate's index. The tail keeps all that follows it, until it is released.
func (ss *spools) open(after uint64) (s *spool, release func(), err error) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s = ss.latest
	beingSent := s != nil && s.readers > int(s.standIns.Load())
	if !beingSent || !ss.store.Tail().Reaches(s.history, s.index) || s.index < min(after, ss.store.Tail().Index()) || time.Since(s.began) > shareFor || s.failed() {
		if s, err = ss.begin(); err != nil {
			return nil, nil, err
		}
	}
	if ss.byID == nil {
		ss.byID, ss.standIns = map[uint64]*spool{}, map[string]*standIn{}
	}
	ss.latest, ss.byID[s.id] = s, s
	s.readers++
	return s, func() { ss.release(s) }, nil
}

// reopen is open for the snapshot with an id. It returns nil if that has gone, or if the tail no longer follows on from it.
func (ss *spools) reopen(id uint64) (s *spool, release func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s = ss.byID[id]; s == nil || s.failed() || !ss.store.Tail().Reaches(s.history, s.index) {
		return nil, nil
	}
	s.readers++
	return s, func() { ss.release(s) }
}

// keepFor calls release only once a gate has had time to ask again. Each gate can have one snapshot kept so.
func (ss *spools) keepFor(gate string, s *spool, release func()) {
	s.standIns.Add(1)
	b := &standIn{release: sync.OnceFunc(func() { release(); s.standIns.Add(-1) })}
	b.expiry = time.AfterFunc(resumableFor, b.release)
	ss.mu.Lock()
	earlier := ss.standIns[gate]
	ss.standIns[gate] = b
	ss.mu.Unlock()
	earlier.end()
}

// forget releases any snapshot that is kept for a gate.
func (ss *spools) forget(gate string) {
	ss.mu.Lock()
	b := ss.standIns[gate]
	delete(ss.standIns, gate)
	ss.mu.Unlock()
	b.end()
}

func (b *standIn) end() {
	if b != nil {
		b.expiry.Stop()
		b.release()
	}
}

// close releases the snapshots that are kept for gates. No feed may be running.
func (ss *spools) close() {
	for gate := range ss.standIns {
		ss.forget(gate)
	}
}

func (ss *spools) release(s *spool) {
	ss.mu.Lock()
	s.readers--
	last := s.readers == 0
	if last {
		delete(ss.byID, s.id)
	}
	if last && ss.latest == s {
		ss.latest = nil
	}
	ss.mu.Unlock()
	if last {
		s.end()
	}
}

func (ss *spools) begin() (*spool, error) {
	if disk, err := vfs.Default.GetDiskUsage(ss.dir); err != nil || disk.AvailBytes < 2*ss.store.DiskBytes()+spareDisk {
		return nil, errors.Join(errNoRoom, err)
	}
	file, err := os.CreateTemp(ss.dir, "spool-")
	if err != nil {
		return nil, err
	}
	os.Remove(file.Name())
	s := &spool{id: rand.Uint64() | 1, began: time.Now(), file: file, grown: make(chan struct{})}
	hold := ss.store.Tail().Hold()
	ctx, cancel := context.WithCancel(context.Background())
	viewed, written := make(chan struct{}), make(chan struct{})
	s.end = func() {
		cancel()
		<-written
		hold.Release()
		file.Close()
	}
	go func() {
		defer close(written)
		s.finish(ss.store.View(func(v *store.View) error {
			s.history, s.index, s.version = v.Head.Position.GetHistory(), v.FeedIndex(), v.Head.Version
			close(viewed)
			return v.FeedAs(s.id, func(message []byte) error { return errors.Join(ctx.Err(), s.write(message)) })
		}))
	}()
	select {
	case <-viewed:
	case <-written: // its readers will see why
	}
	return s, nil
}

func (s *spool) write(message []byte) error {
	head := binary.LittleEndian.AppendUint32(nil, uint32(len(message)))
	_, err1 := s.file.Write(binary.LittleEndian.AppendUint32(head, crc32.ChecksumIEEE(message)))
	_, err2 := s.file.Write(message)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.grown)
	s.size, s.grown = s.size+spoolHead+int64(len(message)), make(chan struct{})
	return nil
}

func (s *spool) finish(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.grown)
	s.grown, s.err = nil, err
}

func (s *spool) state() (size int64, grown <-chan struct{}, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size, s.grown, s.err
}

func (s *spool) failed() bool {
	_, _, err := s.state()
	return err != nil
}

// feed sends the snapshot's messages, as store.View.Feed does, after skipping some.
func (s *spool) feed(ctx context.Context, skip uint64, send func([]byte) error) error {
	var message []byte
	for at := int64(0); ; {
		size, grown, err := s.state()
		if err != nil || at == size && grown == nil {
			return err
		}
		for ; at < size; at += spoolHead + int64(len(message)) {
			if message, err = s.read(message, at); err != nil {
				return err
			} else if skip > 0 {
				skip--
			} else if err := send(message); err != nil {
				return err
			}
		}
		if grown != nil {
			select {
			case <-grown:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// read returns the message at an offset, in buf if it fits.
func (s *spool) read(buf []byte, at int64) ([]byte, error) {
	var head [spoolHead]byte
	_, err1 := s.file.ReadAt(head[:], at)
	n := int(min(binary.LittleEndian.Uint32(head[:]), link.MaxMessage))
	buf = slices.Grow(buf[:0], n)[:n]
	_, err2 := s.file.ReadAt(buf, at+spoolHead)
	if err := errors.Join(err1, err2); err != nil || crc32.ChecksumIEEE(buf) != binary.LittleEndian.Uint32(head[4:]) {
		return nil, errors.Join(errors.New("the disk has damaged a snapshot on its way to a gate"), err)
	}
	return buf, nil
}
