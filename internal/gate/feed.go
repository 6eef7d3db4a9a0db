package gate

import (
	"context"
	"errors"
	"fmt"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/gate/diskcopy"
	"github.com/tollgate/tollgate/internal/link"
	"github.com/tollgate/tollgate/internal/part"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/known"
)

const (
	readAhead   = 4 // messages decoded while one is applied
	faultyPause = time.Second
)

// feedLane stays silent until k is chosen, and then follows it for as long as it is.
func (g *Gate) feedLane(ctx context.Context, k *keeper, conn *link.Conn) {
	k.note(func(s *signs) { s.feed, s.dialled = true, g.clock.Now().Mono })
	defer g.keepers.noteBroken(k, func(s *signs) { s.feed, s.waiting = false, false })
	messages := readFeed(ctx, conn)
	turn, end := g.keepers.awaitTurn(ctx, k)
	defer end()
	if err := g.follow(turn, k, conn, messages); err != nil {
		g.log.Error("cannot use a keeper's feed", "keeper", k.Name, "error", err)
		k.note(func(s *signs) { s.feed = false })
		clock.Sleep(ctx, faultyPause)
	}
}

func readFeed(ctx context.Context, conn *link.Conn) <-chan *nodev1.Feed {
	messages := make(chan *nodev1.Feed, readAhead)
	go func() {
		for m := new(nodev1.Feed); conn.Recv(m) == nil; m = new(nodev1.Feed) {
			unpack(m)
			select {
			case messages <- m:
			case <-ctx.Done():
				return
			}
		}
	}()
	return messages
}

// unpack turns a part into the update that it holds, and leaves one that it cannot read as it is.
func unpack(m *nodev1.Feed) {
	if p := m.GetPart(); p != nil && known.Check(p) == nil {
		if u, err := part.Unpack(p); err == nil {
			m.Kind = &nodev1.Feed_Update{Update: u}
		}
	}
}

// follow applies a feed until the turn ends. It fails only if the feed makes no sense.
func (g *Gate) follow(turn context.Context, k *keeper, conn *link.Conn, messages <-chan *nodev1.Feed) error {
	select {
	case g.feeding <- struct{}{}:
		defer func() { <-g.feeding }()
	case <-turn.Done(): // a spare's lane has broken, and must be dialled again now
		return nil
	}
	request := g.mirror.follow()
	f := &follower{Gate: g, based: request.History != 0}
	defer f.abandon()
	if c := g.stored; c != nil {
		request = &nodev1.Follow{History: c.Start.History, After: c.Index, CopyTime: &c.Time}
	}
	if turn.Err() != nil || conn.Send(request) != nil {
		return nil
	}
	for {
		k.note(func(s *signs) { s.waiting, s.fed = true, g.clock.Now().Mono })
		select {
		case <-turn.Done():
			return nil
		case m := <-messages:
			k.note(func(s *signs) { s.waiting = false })
			if err := f.take(m); err != nil {
				return err
			}
		}
	}
}

// A follower turns one feed into changes of the mirror.
type follower struct {
	*Gate
	based bool // the mirror holds a policy for updates to build on

	next  *diskcopy.Contents // nil unless a snapshot is loading
	began time.Time
	rows  uint64 // the keys and sessions loaded so far
}

func (f *follower) take(m *nodev1.Feed) error {
	if err := known.Check(m); err != nil {
		return fmt.Errorf("%w; a newer release sent it, so upgrade this gate", err)
	}
	switch update := m.GetUpdate(); {
	case m.GetSnapshotStart() != nil:
		return f.begin(m.GetSnapshotStart(), m.Index)
	case m.Ledger != nil && f.next != nil:
		f.next.Ledger = append(f.next.Ledger, m.Ledger)
		return nil
	case update != nil && f.next != nil:
		f.makeRoom()
		f.noteProgress(update)
		return f.next.Policy.Load(update)
	case m.GetSnapshotEnd() != nil && f.next != nil:
		return f.install()
	case m.GetSnapshotEnd() != nil && f.stored != nil:
		f.useStored()
		return nil
	case (update != nil || m.Ledger != nil) && f.based:
		err := f.mirror.apply(m, f.quota.apply)
		if err == nil {
			f.copy.Append(m)
		}
		return err
	}
	return errors.New("sent a message that is damaged or out of order")
}

func (f *follower) begin(s *nodev1.SnapshotStart, index uint64) error {
	if index = max(index, s.Version); index < f.mirror.follow().After {
		return fmt.Errorf("offers version %d to a gate that has had %d: if the cluster was founded anew, restart this gate", s.Version, f.mirror.version())
	}
	f.abandon()
	f.makeRoom()
	f.rejectStored(s)
	f.next = &diskcopy.Contents{Start: s, Index: index, Policy: policy.New(policy.Sizes{Keys: s.Keys, Sessions: s.Sessions})}
	f.began, f.rows = time.Now(), 0
	f.mirror.loading.Store(true)
	return nil
}

// makeRoom drops the old policy as soon as its lease is over. Until then it decides, so a quick
// reload refuses nobody; and a slow one does not hold two whole policies in memory.
func (f *follower) makeRoom() {
	if f.based && !f.Ready() {
		f.mirror.drop()
		f.based = false
	}
}

// noteProgress tells quota when the rest of a snapshot will take no longer than being dealt units does.
func (f *follower) noteProgress(part *nodev1.Update) {
	f.rows += uint64(len(part.GetKeys().GetProfiles()) + len(part.GetStarted().GetExpiries()))
	if f.rows > 0 {
		done := float64(f.rows) / float64(max(f.rows, f.next.Start.Keys+f.next.Start.Sessions))
		f.quota.expectLease(time.Since(f.began).Seconds()*(1-done)/done < dealtInAfter.Seconds())
	}
}

func (f *follower) install() error {
	c := f.next
	if err := c.Policy.Load(&nodev1.Update{Version: c.Start.Version}); err != nil { // it may have had no parts
		return err
	}
	f.use(c)
	f.tallies.snapshots.Add(1)
	f.log.Info("loaded a snapshot", "version", c.Start.Version, "took", time.Since(f.began).Round(time.Millisecond))
	return nil
}

// use puts a whole policy in the mirror. It still needs a proof before it decides.
func (f *follower) use(c *diskcopy.Contents) {
	f.quota.install(c.Ledger)
	for _, u := range c.LedgerUpdates {
		f.quota.apply(u)
	}
	f.mirror.install(c.Policy, c.Start, c.Index, f.quota.table.Deal().Epoch)
	f.mirror.loading.Store(false)
	f.copy.Track(c)
	f.based, f.next = true, nil
}

func (f *follower) abandon() {
	if f.next != nil {
		f.next.Policy.Close()
		f.next = nil
		f.mirror.loading.Store(false)
		f.quota.expectLease(false)
	}
}
