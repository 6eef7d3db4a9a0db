package pieces

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A keeper sends a region about two streams, however many gates it has. One goes to whichever gate is in front.
// The other is lent for a second at a time to a gate that would have to wait, so that it can overtake a slow one.
const (
	// Pieces that begin within the first preamble bytes, or go to a region of at most fewGates, are not worth a referral.
	preamble, fewGates = 1 << 20, 2
	// A referral ends with the piece that takes it past referralBytes, or with its referralPieces-th.
	referralBytes, referralPieces = 8 << 20, 256
	// uploads is how many gates may fetch from one at a time. With one, its link would be idle between referrals.
	uploads = 2
	// spareTurn is for how long the second stream is lent.
	spareTurn = time.Second
	// longestWait is how long a gate waits for others to have a piece. A gate leaves a keeper whose snapshot is silent for 4 s.
	longestWait = 2 * time.Second
	// sharedFor is how long a gate is left to others. Those who pass on pieces just quickly enough can hold it up no longer than that.
	sharedFor = time.Minute
	// A gate whose referrals have failed mostFailures times is given no more, as when a firewall parts the gates.
	// Nobody is referred to a gate that has failed mostComplaints others. One is not enough, since the fault may be the other's.
	mostFailures, mostComplaints = 4, 2
	// longestAddress is that of a host name with a port.
	longestAddress = 260
)

// A Swarm is a keeper's snapshot, with the gates that are taking it or have just taken it.
type Swarm struct {
	*File
	id uint64

	mu      sync.Mutex // guards regions, and all that is in them
	regions map[string]*region
}

// A region has the gates that can reach each other.
type region struct {
	members    map[*Member]bool
	changed    chan struct{} // closed and replaced when a member that is waiting may be able to go on
	spare      *Member       // has the second stream
	spareUntil time.Time
}

// A Member is one gate's part in a swarm.
type Member struct {
	swarm   *Swarm
	region  *region
	name    string
	joined  time.Time
	answers chan int // how far it got with its referral

	// Swarm.mu guards the rest.
	address    string                // empty if it gives no pieces
	kept, sent int                   // the pieces that it says it can give, and those that it has been sent or referred to
	fetchers   map[*Member]time.Time // that have been referred to it, each with the time by which it should be done
	failedBy   map[*Member]bool      // those that did not give it what they should have
	complaints int                   // how many have it in failedBy
}

// NewSwarm makes an empty snapshot in a folder. id is its SnapshotStart.Id.
func NewSwarm(id uint64, dir string) (*Swarm, error) {
	file, err := Create(dir)
	if err != nil {
		return nil, err
	}
	return &Swarm{File: file, id: id, regions: map[string]*region{}}, nil
}

// Append adds the snapshot's next message.
func (s *Swarm) Append(piece []byte) error {
	digest := sha256.Sum256(piece)
	return s.append(piece, digest[:])
}

// Join adds a gate, which other gates can reach at an address unless that is empty. It must later Leave.
func (s *Swarm) Join(gate, address string) *Member {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.regions[pki.Region(gate)]
	if r == nil {
		r = &region{members: map[*Member]bool{}, changed: make(chan struct{})}
		s.regions[pki.Region(gate)] = r
	}
	m := &Member{swarm: s, region: r, name: gate, joined: time.Now(), answers: make(chan int, 1), fetchers: map[*Member]time.Time{}, failedBy: map[*Member]bool{}}
	if len(address) <= longestAddress {
		m.address = address
	}
	r.members[m] = true
	return m
}

// Leave ends referrals to the gate. It may be called more than once.
func (m *Member) Leave() {
	m.swarm.mu.Lock()
	defer m.swarm.mu.Unlock()
	delete(m.region.members, m)
	m.region.wake()
}

func (r *region) wake() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// Hear takes a gate's report. None of it need be true.
func (m *Member) Hear(p *nodev1.FeedProgress) {
	m.swarm.mu.Lock()
	defer m.swarm.mu.Unlock()
	if p.Reached != nil {
		select {
		case m.answers <- int(min(*p.Reached, uint64(m.sent))):
		default:
		}
	}
	if p.GetSnapshot() != m.swarm.id {
		return
	}
	if kept := int(min(p.Kept, uint64(m.sent))); kept > m.kept {
		m.kept = kept
		m.region.wake()
	}
	if p.GaveUp && m.address != "" {
		m.address = ""
		m.region.wake()
	}
}

// Feed sees to it that the gate gets every piece after the first few, from conn or from other gates.
// It returns how many bytes of them the keeper sent itself.
func (m *Member) Feed(ctx context.Context, conn *link.Conn, skip uint64) (bytes int64, err error) {
	var buf []byte
	next, failed := int(min(skip, 1<<31-1)), false
	for {
		pieces, err := m.swarm.await(ctx, next)
		if err != nil || next >= len(pieces) {
			return bytes, err
		}
		// After a failure the keeper sends a piece itself, so that the gate is never long without one.
		source, referral := m.route(ctx, next, failed || pieces[next].at < preamble)
		if source == nil {
			if buf, err = m.swarm.read(buf, pieces[next]); err != nil {
				return bytes, err
			} else if err := conn.SendBytes(buf); err != nil {
				return bytes, err
			}
			bytes, next, failed = bytes+pieces[next].size, next+1, false
			continue
		}
		if err := conn.Send(&nodev1.Feed{Kind: &nodev1.Feed_Referral{Referral: referral}}); err != nil {
			return bytes, err
		}
		select {
		case reached := <-m.answers:
			next, failed = max(next, reached), reached < next+len(referral.Digests)
			m.settle(source, failed)
		case <-ctx.Done():
			return bytes, ctx.Err()
		}
	}
}

// route waits until it is known who is to give the gate a piece. It returns nil for the keeper.
func (m *Member) route(ctx context.Context, piece int, fromKeeper bool) (*Member, *nodev1.Referral) {
	m.swarm.mu.Lock()
	defer m.swarm.mu.Unlock()
	m.sent = piece
	for r, giveUpAt := m.region, time.Now().Add(longestWait); !fromKeeper && m.shares(); {
		now := time.Now()
		source, isBehind := m.findSource(piece, now)
		if source != nil {
			return source, m.refer(source, piece, now)
		}
		if isBehind && !now.Before(r.spareUntil) {
			r.spare, r.spareUntil = m, now.Add(spareTurn)
		}
		if !isBehind || r.spare == m || !now.Before(giveUpAt) || ctx.Err() != nil {
			break
		}
		changed, due := r.changed, time.NewTimer(min(r.spareUntil.Sub(now), giveUpAt.Sub(now)))
		m.swarm.mu.Unlock()
		select {
		case <-changed:
		case <-due.C:
		case <-ctx.Done():
		}
		due.Stop()
		m.swarm.mu.Lock()
	}
	m.sent = piece + 1
	return nil, nil
}

// shares reports whether the gate may be referred to others.
func (m *Member) shares() bool {
	return len(m.region.members) > fewGates && len(m.failedBy) < mostFailures && time.Since(m.joined) < sharedFor
}

// findSource returns the least busy gate that can give a piece now, if any. isBehind is set if some gate may soon be able to.
func (m *Member) findSource(piece int, now time.Time) (source *Member, isBehind bool) {
	least := uploads
	for other := range m.region.members {
		if other.name == m.name || other.address == "" || other.sent <= piece || other.complaints >= mostComplaints || m.failedBy[other] {
			continue
		}
		isBehind = true
		if other.kept <= piece {
			continue
		}
		for fetcher, due := range other.fetchers {
			if now.After(due) {
				delete(other.fetchers, fetcher)
			}
		}
		if len(other.fetchers) < least {
			source, least = other, len(other.fetchers)
		}
	}
	return source, isBehind
}

func (m *Member) refer(source *Member, first int, now time.Time) *nodev1.Referral {
	pieces, _, _ := m.swarm.state()
	r := &nodev1.Referral{Gate: source.name, Address: source.address, Snapshot: m.swarm.id, First: uint64(first)}
	for _, e := range pieces[first:min(source.kept, first+referralPieces, len(pieces))] {
		if r.Digests, r.Bytes = append(r.Digests, e.digest), r.Bytes+uint64(e.size); r.Bytes > referralBytes {
			break
		}
	}
	m.sent, source.fetchers[m] = first+len(r.Digests), now.Add(timeAllowed(r))
	return r
}

// settle ends a referral.
func (m *Member) settle(source *Member, failed bool) {
	m.swarm.mu.Lock()
	defer m.swarm.mu.Unlock()
	if delete(source.fetchers, m); failed {
		m.failedBy[source] = true
		source.complaints++
	}
	m.region.wake()
}
