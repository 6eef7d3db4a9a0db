package limiter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
	"github.com/tollgate/tollgate/internal/wire/brokerlink"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// This file connects the gate to its region's broker, from which it has its units of long windows.

const (
	// handOverFile is in the data folder. It holds the final marks of a gate that stopped before the log had recorded them.
	handOverFile = "hand-over"
	// A gate that stops waits recordedWithin at most for the log to record its marks, and leaseWithin for a keeper that can do so.
	recordedWithin, leaseWithin = 20 * time.Second, 3 * time.Second
)

func (q *Limiter) newLong() *brokerlink.Driver {
	node := broker.NewGate(q.cfg.Name, q.table, nil)
	node.Spender().ExpectInheritance()
	return brokerlink.New(brokerlink.Config{
		Node: node, Clock: q.clock,
		Submit: q.submit, Pending: q.table.LongPending(), Dial: q.dialBroker,
	})
}

func (q *Limiter) submit(c *nodev1.QuotaCommand) {
	deaf := q.deafTo(c)
	q.mu.Lock()
	defer q.mu.Unlock()
	relay, ranked := q.relay(), q.choice.Ranked()
	isOther := func(k string) bool { return k != deaf && q.keepers[k] != nil && q.choice.Proving(k) }
	if i := slices.IndexFunc(ranked, isOther); deaf != "" && i >= 0 {
		relay = q.keepers[ranked[i]]
	}
	if relay != nil {
		relay.Put(&nodev1.QuotaBatch{Command: c})
	}
}

func (q *Limiter) dialBroker(ctx context.Context, b *nodev1.Broker) (*link.Conn, error) {
	if !b.Keeper {
		return link.Dial(ctx, q.creds, b.Name, b.Address, link.NeighbourMarks)
	}
	i := slices.IndexFunc(q.cfg.Keepers, func(p config.Peer) bool { return p.Name == b.Name })
	if i < 0 {
		return nil, fmt.Errorf("this gate's config does not list the keeper %s", b.Name)
	}
	return link.Dial(ctx, q.creds, b.Name, q.cfg.Keepers[i].Address, link.Marks)
}

// awaitMarks asks the broker for a call's units.
func (q *Limiter) awaitMarks(lacks []grant.Lack) (woken <-chan struct{}) {
	q.markWaits.Add(1)
	q.long.Do(func(n *broker.Node, _ clock.Instant) {
		for _, l := range lacks {
			woken = n.Spender().Await(l.Account, l.Window, l.Cost)
		}
	})
	return woken
}

func (q *Limiter) attached() (attached bool) {
	q.long.Read(func(n *broker.Node) { attached = n.Spender().Attached() })
	return attached
}

// handOverMarks ends the gate's part in long windows. The marks go to the disk first, so that nothing is lost if no keeper
// is in reach, or if the gate is killed while it waits.
func (q *Limiter) handOverMarks() {
	_ = slowdisk.Use(func() error { <-q.inheritance.read; return nil }) // if it does not come, saveHandOvers fails
	q.inherit()
	q.long.Do(func(n *broker.Node, now clock.Instant) {
		n.Stop()
		n.Spender().Stop(now)
	})
	saveErr := q.saveHandOvers()
	began, leased := time.Now(), time.Now()
	for q.long.Needed() && time.Since(began) < recordedWithin && time.Since(leased) < leaseWithin {
		if q.leased() {
			leased = time.Now()
		} else if saveErr == nil {
			break
		}
		time.Sleep(broker.Tick)
	}
	var unrecorded, anyLong bool
	q.long.Read(func(n *broker.Node) { unrecorded, anyLong = len(n.Spender().HandOvers()) > 0, !n.Long().Empty() })
	switch {
	case !unrecorded && errors.Is(saveErr, slowdisk.ErrHangs):
	case !unrecorded:
		q.saveHandOvers() // to shrink the file; one that stays as it is does no harm
	case saveErr == nil:
		q.log.Info("left the marks of long windows on the disk; start this gate again with the same data folder", "folder", q.cfg.Data)
	case anyLong:
		q.log.Warn("stopping with neither a keeper nor a disk to take the marks of long windows, so the region may forfeit its share of them", "error", saveErr)
	}
}

// saveHandOvers replaces the file with the hand-overs that the log has yet to record, behind a checksum.
func (q *Limiter) saveHandOvers() error {
	if q.cfg.Data == "" {
		return errors.New("the gate has no data folder")
	}
	saved := new(nodev1.HandOvers)
	waiting, read := q.inherit()
	if !read {
		return slowdisk.ErrHangs
	}
	saved.History, saved.Chapter, saved.Index = q.mirror.Place()
	if waiting != nil { // the gate has had no lease, and so has spent nothing
		saved = proto.CloneOf(waiting)
	}
	q.long.Read(func(n *broker.Node) { saved.Requests = append(saved.Requests, n.Spender().ForDisk()...) })
	return slowdisk.Save(func() error {
		q.inheritance.writing.Lock()
		defer q.inheritance.writing.Unlock()
		return writeChecked(q.cfg.Data, handOverFile, saved)
	})
}
