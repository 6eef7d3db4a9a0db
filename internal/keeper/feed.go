package keeper

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pieces"
)

const (
	// maxSnapshots bounds the snapshots being sent to gates. Each holds a few megabytes.
	maxSnapshots = 48
	// snapshotsPerGate keeps one gate from taking them all. The second is for a gate that restarts midway.
	snapshotsPerGate = 2
	// snapshotTime is how long a gate may take over one, and over what came meanwhile.
	snapshotTime = 3 * time.Minute

	// Nobody waits for an outline, so only two are made at once. Each gate has outlineTime to take its own, beside the time that it takes to make.
	maxOutlines, outlineTime = 2, 30 * time.Second

	// catchUpTime is how long a keeper waits for an entry that a gate has had from another keeper.
	catchUpTime = time.Second
)

// serveFeed sends a gate every update after the index that it has, starting from a
// snapshot if the tail does not reach back so far, or if the gate's past is not this keeper's. A gate that is ahead just waits.
func (k *keeper) serveFeed(ctx context.Context, conn *link.Conn) {
	conn.LimitMessages(maxRequestBytes)
	var follow nodev1.Follow
	if conn.Recv(&follow) != nil {
		return
	}
	var drain sync.WaitGroup
	defer drain.Wait()
	defer conn.Close()
	taker := &taker{Conn: conn, address: follow.Address}
	defer taker.leave()
	drain.Go(taker.listen)
	// A keeper that is empty, or still in a history that a restore has ended, must not replace
	// what a gate holds.
	if k.awaitProof(ctx) != nil || k.hearWitness(ctx, conn, follow.History, follow.After) != nil {
		return
	}
	history, index := follow.History, follow.After
	if follow.Outline {
		k.sendOutline(ctx, conn, history, index)
		return
	}
	defer k.cluster.Feeding(conn.Peer().Name)()
	if follow.CopyTime != nil && !k.acceptCopy(ctx, conn, &follow) {
		history = 0
	}
	for began := false; ctx.Err() == nil; {
		feed, reached, grown, err := k.store.Tail().SinceConfirmed(history, index)
		switch {
		case history == 0 || errors.Is(err, store.ErrBehind) || !began && k.contradicts(&follow):
			if !began && k.hearWitness(ctx, conn, follow.History, follow.After) != nil { // a recovery may have come while the gate waited
				return
			}
			began = true
			history, index, err = k.join(ctx, taker, index, follow.Resume)
			follow.Resume = nil
		case len(feed) > 0:
			began = true
			index, err = reached, conn.SendBytes(feed...)
		default:
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
		if err != nil {
			k.logger.Warn("stopped feeding a gate", "gate", conn.Peer().Name, "index", index, "error", err)
			return
		}
	}
}

// A taker is a gate's feed lane, with the gate's part in the snapshot that it last took.
type taker struct {
	*link.Conn
	address string // as in Follow
	member  atomic.Pointer[pieces.Member]
}

// listen reads the lane until it fails.
func (t *taker) listen() {
	for p := new(nodev1.FeedProgress); t.Recv(p) == nil; {
		if m := t.member.Load(); m != nil {
			m.Hear(p)
		}
	}
}

// take gives the gate a snapshot, but for its first messages, and returns the bytes that the keeper had to send.
// Other gates may be referred to this one meanwhile, and for a while after.
func (t *taker) take(ctx context.Context, s *pieces.Swarm, skip uint64) (int64, error) {
	t.leave()
	m := s.Join(t.Peer().Name, t.address)
	t.member.Store(m)
	defer func() { time.AfterFunc(pieces.GivesFor, m.Leave) }()
	return m.Feed(ctx, t.Conn, skip)
}

func (t *taker) leave() {
	if m := t.member.Swap(nil); m != nil {
		m.Leave()
	}
}

// hearWitness has the log close the open windows of quota if a gate, or the copy on its disk, has come to an entry that was lost.
// It comes before any proof or snapshot, since those make the gate drop that past, and it may be the only node that has it.
func (k *keeper) hearWitness(ctx context.Context, conn *link.Conn, history, index uint64) error {
	ours, _ := k.store.Tail().Latest()
	if past, _ := k.store.Tail().Past(); history != ours || !past.Skipped(index) {
		return nil
	}
	return k.log.Witness(ctx, conn.Peer().Name, index)
}

// contradicts reports whether the tail has come as far as a gate has, and by other entries.
func (k *keeper) contradicts(follow *nodev1.Follow) bool {
	past, index := k.store.Tail().Past()
	return follow.Chapter != nil && index >= follow.After && !past.Has(*follow.Chapter, follow.After)
}

// acceptCopy tells a gate to use the copy from its disk, if that ends with an entry of this keeper's tail.
func (k *keeper) acceptCopy(ctx context.Context, conn *link.Conn, follow *nodev1.Follow) bool {
	k.awaitIndex(ctx, follow.History, follow.After)
	return k.store.Tail().Has(follow.History, follow.After, follow.GetCopyTime()) && !k.contradicts(follow) &&
		conn.Send(&nodev1.Feed{Format: k.store.Format(), Kind: &nodev1.Feed_SnapshotEnd{SnapshotEnd: new(nodev1.SnapshotEnd)}}) == nil
}

// awaitIndex waits a moment for the tail to reach an index.
func (k *keeper) awaitIndex(ctx context.Context, history, index uint64) {
	ctx, cancel := clock.WithTimeoutAwake(ctx, catchUpTime)
	defer cancel()
	for ctx.Err() == nil {
		_, _, grown, err := k.store.Tail().Since(history, index)
		if err != nil || k.store.Tail().Index() >= index {
			return
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
}

// sendOutline returns when the gate hangs up, since closing first could lose the last parts.
func (k *keeper) sendOutline(ctx context.Context, conn *link.Conn, history, index uint64) {
	k.awaitIndex(ctx, history, index)
	release, err := k.outlines.Acquire(ctx, conn.Peer().Name)
	if err != nil {
		return
	}
	defer release()
	left, hangUp := outlineTime, func() { conn.Close() }
	err = k.store.View(func(v *store.View) error {
		return v.Outline(func(part []byte) error {
			defer func(began time.Duration) { left -= k.clock.Awake() - began }(k.clock.Awake())
			defer clock.AfterAwake(left, hangUp).Stop()
			return conn.SendBytes(part)
		})
	})
	defer clock.AfterAwake(left, hangUp).Stop()
	release()
	if err != nil {
		k.logger.Warn("an outline did not reach its gate", "gate", conn.Peer().Name, "error", err)
		return
	}
	<-ctx.Done()
}

// join sends a snapshot, and then the updates that came meanwhile. It returns where they lead.
func (k *keeper) join(ctx context.Context, conn *taker, after uint64, resume *nodev1.Resume) (history, index uint64, err error) {
	release, err := k.snapshots.Acquire(ctx, conn.Peer().Name)
	if err != nil {
		return 0, 0, err
	}
	defer release()
	defer clock.AfterAwake(snapshotTime, func() { conn.Close() }).Stop()
	hold := k.store.Tail().Hold()
	defer hold.Release()

	history, index, err = k.sendSnapshot(ctx, conn, hold, after, resume)
	for err == nil {
		feed, reached, _, _ := k.store.Tail().SinceConfirmed(history, index)
		if len(feed) == 0 { // it has caught up, or has fallen off even so
			break
		}
		index, err = reached, conn.SendBytes(feed...)
		hold.Reach(index)
	}
	return history, index, err
}

// sendSnapshot sends a snapshot that other gates may share or, if the disk has no room for that, one for this gate alone.
// If the gate has a part of one that is still here, it sends only the rest.
func (k *keeper) sendSnapshot(ctx context.Context, conn *taker, hold *store.Hold, after uint64, resume *nodev1.Resume) (history, index uint64, err error) {
	start, size := time.Now(), int64(0)
	s, release := k.spools.reopen(resume.GetSnapshot())
	if s == nil {
		resume = nil
		s, release, _ = k.spools.open(after)
	}
	if k.spools.forget(conn.Peer().Name); s != nil {
		defer k.spools.keepFor(conn.Peer().Name, s, release)
		history, index = s.history, s.index
		hold.Reach(index)
		if err = k.awaitConfirmed(ctx, s.version); err == nil && resume != nil {
			err = conn.Send(&nodev1.Feed{Kind: &nodev1.Feed_Resume{Resume: resume}})
		}
		if err == nil {
			size, err = conn.take(ctx, s.Swarm, resume.GetMessages())
		}
	} else {
		err = k.store.View(func(v *store.View) error {
			history, index = v.Head.Position.GetHistory(), v.FeedIndex()
			if err := k.awaitConfirmed(ctx, v.Head.Version); err != nil {
				return err
			}
			return v.Feed(func(part []byte) error { size += int64(len(part)); return conn.SendBytes(part) })
		})
	}
	if err != nil {
		k.logger.Warn("a snapshot did not reach its gate", "gate", conn.Peer().Name, "error", err)
		return 0, 0, err
	}
	k.metrics.snapshots.Inc()
	k.logger.Info("sent a snapshot", "gate", conn.Peer().Name, "index", index, "bytes", size, "took", time.Since(start).Round(time.Millisecond))
	return history, index, nil
}

// awaitConfirmed waits until gates may be shown a version.
func (k *keeper) awaitConfirmed(ctx context.Context, version uint64) error {
	for {
		confirmed, changed := k.store.Tail().IsConfirmed(version)
		if confirmed {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitProof waits until the log has a proof from the last second.
func (k *keeper) awaitProof(ctx context.Context) error {
	if proven, _ := k.log.Proven(); proven > 0 && k.clock.Now().Mono-proven < time.Second {
		return nil
	}
	return k.log.Prove(ctx)
}
