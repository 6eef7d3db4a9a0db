package keeper

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/wire/pieces"
)

const (
	// shareFor is for how long after a snapshot was begun that a gate is still given that one.
	shareFor = 30 * time.Second
	// resumableFor is how long a snapshot is kept after it has been sent, or has failed to be, in case the gate lacks its end.
	resumableFor = 15 * time.Second
	// spareDisk is what a spool must leave free, beside twice the size of the state. A full disk stops a keeper.
	spareDisk = 256 << 20
)

// A spool is one snapshot in a file, for all the gates that ask for one at about the same time.
//
// Making a snapshot takes ten times the CPU of sending it. So it is made once, and each gate reads
// the file at its own pace, even while that is still being written. The file goes with its last reader.
type spool struct {
	*pieces.Swarm
	id             uint64 // by which a gate asks for the rest
	history, index uint64 // of the last entry in the snapshot
	version        uint64 // of its policy
	began          time.Time
	readers        int          // spools.mu guards it
	standIns       atomic.Int32 // how many of those only keep it for a gate that may ask again
	end            func()       // stops the writer and frees the file; the last reader calls it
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
	if !beingSent || !ss.store.Tail().Reaches(s.history, s.index) || s.index < min(after, ss.store.Tail().Index()) || time.Since(s.began) > shareFor || s.Failed() {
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
	if s = ss.byID[id]; s == nil || s.Failed() || !ss.store.Tail().Reaches(s.history, s.index) {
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
	id := rand.Uint64() | 1
	swarm, err := pieces.NewSwarm(id, ss.dir)
	if err != nil {
		return nil, err
	}
	s := &spool{Swarm: swarm, id: id, began: time.Now()}
	hold := ss.store.Tail().Hold()
	ctx, cancel := context.WithCancel(context.Background())
	viewed, written := make(chan struct{}), make(chan struct{})
	s.end = func() {
		cancel()
		<-written
		hold.Release()
		s.Close()
	}
	go func() {
		defer close(written)
		s.Finish(ss.store.View(func(v *store.View) error {
			s.history, s.index, s.version = v.Head.Position.GetHistory(), v.FeedIndex(), v.Head.Version
			close(viewed)
			return v.FeedAs(s.id, func(message []byte) error { return errors.Join(ctx.Err(), s.Append(message)) })
		}))
	}()
	select {
	case <-viewed:
	case <-written: // its readers will see why
	}
	return s, nil
}
