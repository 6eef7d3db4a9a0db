package pieces

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// timeAllowed is how long a gate may take to give what a referral names: a second, and the time at 100 Mbit/s.
func timeAllowed(r *nodev1.Referral) time.Duration {
	return time.Second + time.Duration(min(r.Bytes, 2*referralBytes))*80*time.Nanosecond
}

var errForged = errors.New("it gave a piece that does not match the keeper's digest")

// A taker reads one feed.
type taker struct {
	*Gate
	keeper *link.Conn
	yield  func(m *nodev1.Feed, isKnown bool) bool

	peers map[string]*link.Conn // by name, until the snapshot ends
	shelf *shelf                // nil unless a snapshot is coming, and being kept
	count int                   // the pieces of that snapshot that have come
}

// Read yields the messages of a keeper's feed, with pieces in the place of referrals, until the link fails or yield returns false.
// isKnown is set if a message is sure to pass known.Check. ctx must end with the link.
func (g *Gate) Read(ctx context.Context, keeper *link.Conn, yield func(m *nodev1.Feed, isKnown bool) bool) {
	t := &taker{Gate: g, keeper: keeper, yield: yield, peers: map[string]*link.Conn{}}
	defer t.hangUp()
	for {
		var m message
		if keeper.RecvBytes(func(b []byte) error { return t.decode(ctx, b, &m) }) != nil {
			return
		}
		if r := m.GetReferral(); r != nil && m.isKnown {
			if !t.follow(ctx, r) {
				return
			}
		} else if !yield(m.Feed, m.isKnown) {
			return
		}
	}
}

type message struct {
	*nodev1.Feed
	isKnown bool
}

// decode decodes a message that can be trusted, and keeps it if it is a piece.
func (t *taker) decode(ctx context.Context, b []byte, m *message) error {
	m.Feed = new(nodev1.Feed)
	if err := proto.Unmarshal(b, m.Feed); err != nil {
		return err
	}
	m.isKnown = known.Plainly(b, m.Feed)
	switch kind := m.Kind.(type) {
	case *nodev1.Feed_Referral:
		m.isKnown = m.isKnown || known.Check(m.Feed) == nil
		return nil
	case *nodev1.Feed_Resume:
		t.begin(ctx, kind.Resume.Snapshot, int(kind.Resume.Messages))
		return nil
	case *nodev1.Feed_SnapshotStart:
		t.begin(ctx, kind.SnapshotStart.Id, 0)
	}
	if t.shelf != nil {
		t.shelf.put(t.count, b)
		t.count++
	}
	if m.GetSnapshotEnd() != nil {
		t.shelf = nil
		t.hangUp()
	}
	return nil
}

// begin is called as a snapshot begins, or goes on after so many pieces.
func (t *taker) begin(ctx context.Context, id uint64, count int) {
	if t.shelf, t.count = t.shelfFor(id), count; t.shelf != nil {
		go t.shelf.report(ctx, t.keeper)
	}
}

// follow fetches what it can of a referral, and tells the keeper. It reports whether the feed goes on.
func (t *taker) follow(ctx context.Context, r *nodev1.Referral) bool {
	reached := r.First
	err := t.fetch(ctx, r, func(m message) bool {
		reached++
		return t.yield(m.Feed, m.isKnown)
	})
	if ctx.Err() != nil || errors.Is(err, errUnwanted) {
		return false
	}
	if err != nil {
		t.log.Warn("another gate did not pass on its pieces of a snapshot, so they will come from elsewhere", "gate", r.Gate, "error", err)
		t.hangUp()
	}
	return t.keeper.Send(&nodev1.FeedProgress{Reached: &reached}) == nil
}

var errUnwanted = errors.New("the rest of the feed is not wanted")

// fetch yields a referral's pieces, each once it has been checked. Only the time for which it waits for them counts against the other gate.
func (t *taker) fetch(ctx context.Context, r *nodev1.Referral, yield func(message) bool) (err error) {
	left, began := timeAllowed(r), t.clock.Awake()
	peer := t.peers[r.Gate]
	if peer == nil {
		dialling, cancel := clock.WithTimeoutAwake(ctx, left)
		defer cancel()
		if peer, err = link.Dial(dialling, t.creds, r.Gate, r.Address, link.Pieces); err != nil {
			return err
		}
		t.peers[r.Gate] = peer
	}
	hangUp := func() { peer.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	peer.LimitMessages(int(r.Bytes))
	timer := clock.AfterAwake(max(left-(t.clock.Awake()-began), 0), hangUp)
	defer func() { timer.Stop() }()
	if err := peer.Send(&nodev1.PiecesWanted{Snapshot: r.Snapshot, First: r.First, Count: uint64(len(r.Digests))}); err != nil {
		return err
	}
	for _, want := range r.Digests {
		var m message
		err := peer.RecvBytes(func(b []byte) error {
			timer.Stop()
			left -= t.clock.Awake() - began
			if digest := sha256.Sum256(b); !bytes.Equal(digest[:], want) {
				return errForged
			}
			return t.decode(ctx, b, &m)
		})
		if err != nil {
			return err
		} else if !yield(m) {
			return errUnwanted
		}
		began, timer = t.clock.Awake(), clock.AfterAwake(max(left, time.Millisecond), hangUp)
	}
	return nil
}

func (t *taker) hangUp() {
	for _, peer := range t.peers {
		peer.Close()
	}
	clear(t.peers)
}
