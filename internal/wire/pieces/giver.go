package pieces

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// GivesFor is how long after its last piece other gates may still be referred to a gate. It keeps them for a little longer.
	GivesFor = 15 * time.Second
	keepFor  = GivesFor + 5*time.Second
	// unwritten is how many pieces may wait for the disk. If it is slower than that, the gate keeps no more.
	unwritten = 64
	// spareRoom is what the pieces leave free on the disk, beside twice their own size, which the gate's copy of the policy may need.
	spareRoom = 256 << 20
	// A PiecesWanted has three numbers.
	largestRequest = 64
)

// A Gate is a gate's end of every swarm. It is safe for concurrent use.
type Gate struct {
	dir   string
	creds *pki.Credentials
	clock *clock.Clock
	log   *slog.Logger

	mu     sync.Mutex // guards the rest
	latest *shelf     // may be nil
	closed bool
}

// NewGate returns one that keeps pieces in the gate's folder. A gate with no folder only takes them, and so does a front, which does not listen.
func NewGate(cfg config.Gate, creds *pki.Credentials, c *clock.Clock, log *slog.Logger) *Gate {
	g := &Gate{creds: creds, clock: c, log: log}
	if !cfg.Front {
		g.dir = cfg.Data
	}
	return g
}

// Close drops the pieces. It does not wait for the disk.
func (g *Gate) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed = true; g.latest != nil {
		g.latest.drop()
	}
}

// A shelf is what a gate has kept of one snapshot. Nothing waits for it to be written.
type shelf struct {
	id    uint64
	queue chan numbered
	drop  func()
	done  <-chan struct{} // closed once it has been dropped
	made  chan struct{}   // closed once file is set
	file  *File           // nil if it could not be made
}

type numbered struct {
	number int
	piece  []byte
}

// shelfFor returns the shelf of a snapshot, and drops any other. It returns nil if that snapshot is not to be kept.
func (g *Gate) shelfFor(id uint64) *shelf {
	g.mu.Lock()
	defer g.mu.Unlock()
	if id == 0 || g.dir == "" || g.closed {
		return nil
	}
	if g.latest != nil {
		if g.latest.id == id {
			return g.latest
		}
		g.latest.drop()
	}
	ctx, drop := context.WithCancel(context.Background())
	s := &shelf{id: id, queue: make(chan numbered, unwritten), drop: drop, done: ctx.Done(), made: make(chan struct{})}
	go s.keep(g.dir)
	g.latest = s
	return s
}

func (s *shelf) put(number int, piece []byte) {
	select {
	case <-s.done:
		return // nobody would empty the queue
	default:
	}
	select {
	case s.queue <- numbered{number, slices.Clone(piece)}:
	default:
		s.drop()
	}
}

// keep writes the pieces, until one is missing, the disk fails, or none has come for keepFor.
func (s *shelf) keep(dir string) {
	defer func() {
		for s.drop(); len(s.queue) > 0; {
			<-s.queue
		}
	}()
	s.file, _ = Create(dir) // the gate's copy of the policy warns of a bad disk
	if close(s.made); s.file == nil {
		return
	}
	defer s.file.Close()
	idle := time.NewTimer(keepFor)
	defer idle.Stop()
	for count, size := 0, 0; ; idle.Reset(keepFor) {
		select {
		case p := <-s.queue:
			if p.number < count {
				continue // a feed that broke had read ahead
			}
			if size += len(p.piece); p.number > count || !hasRoom(dir, 2*size+spareRoom) || s.file.append(p.piece, nil) != nil {
				return
			}
			count++
		case <-idle.C:
			return
		case <-s.done:
			return
		}
	}
}

func hasRoom(dir string, bytes int) bool {
	var disk unix.Statfs_t
	return unix.Statfs(dir, &disk) == nil && uint64(disk.Bavail)*uint64(disk.Bsize) >= uint64(bytes)
}

// pieces returns what can be given now, and a channel that is closed when there may be more.
func (s *shelf) pieces() ([]extent, <-chan struct{}) {
	select {
	case <-s.made:
		if s.file == nil {
			return nil, s.done
		}
		pieces, grown, _ := s.file.state()
		return pieces, grown
	default:
		return nil, s.made
	}
}

// report tells a keeper what is on the shelf, until that is dropped or ctx ends.
func (s *shelf) report(ctx context.Context, keeper *link.Conn) {
	for {
		pieces, grown := s.pieces()
		if keeper.Send(&nodev1.FeedProgress{Snapshot: s.id, Kept: uint64(len(pieces))}) != nil {
			return
		}
		select {
		case <-grown:
		case <-s.done:
			keeper.Send(&nodev1.FeedProgress{Snapshot: s.id, GaveUp: true})
			return
		case <-ctx.Done():
			return
		}
	}
}

// Serve answers another gate of the region on the lane link.Pieces, until it asks for something that is not here.
func (g *Gate) Serve(_ context.Context, conn *link.Conn) {
	if conn.Peer().Region() != g.creds.Identity().Region() {
		return
	}
	conn.LimitMessages(largestRequest)
	for want := new(nodev1.PiecesWanted); conn.Recv(want) == nil && g.give(conn, want) == nil; {
	}
}

var errNotHere = errors.New("this gate does not have those pieces")

func (g *Gate) give(conn *link.Conn, want *nodev1.PiecesWanted) (err error) {
	g.mu.Lock()
	s := g.latest
	g.mu.Unlock()
	if s == nil || s.id != want.Snapshot {
		return errNotHere
	}
	pieces, _ := s.pieces()
	if n := uint64(len(pieces)); want.Count == 0 || want.First > n || want.Count > n-want.First {
		return errNotHere
	}
	var buf []byte
	for _, e := range pieces[want.First:][:want.Count] {
		if buf, err = s.file.read(buf, e); err != nil {
			return err
		} else if err := conn.SendBytes(buf); err != nil {
			return err
		}
	}
	return nil
}
