package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A last use may wait an hour for its bucket's turn. So a keeper passes its gates' uses to the others at once.
// Each can then show them, and they outlast a crash of the one that took them. A keeper that has crashed, or is back on an
// old disk, has forgotten those that it was passed. So each lane of the copier fetches them again before it counts as level.

// maxSharedUses bounds those that wait to be sent to one keeper. None are passed on while
// more than that wait for their turns, so that most of each keeper's room is for its own gates.
const maxSharedUses = maxPendingUses / 4

// unshared has the uses that each other keeper has yet to take.
type unshared struct {
	mu      sync.Mutex // guards the rest
	packed  map[string][]byte
	sending map[string]bool
}

// takeUses takes uses from a gate, if there is room, and says whether they are being passed on.
func (a *Archive) takeUses(packed []byte) (isTaken, isPassedOn bool) {
	if !a.keys.add(packed) {
		return false, false
	} else if len(packed) == 0 || a.keys.waiting() > maxSharedUses {
		return true, false
	}
	u, members, queues := &a.unshared, a.Members(), map[string][]byte{} // made anew, so that a removed keeper's goes
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, m := range members {
		if a.isSelf(m) {
			continue
		}
		if queues[m.Name] = u.packed[m.Name]; len(queues[m.Name]) < maxSharedUses*usage.KeyUseSize {
			queues[m.Name] = append(queues[m.Name], packed...)
		}
	}
	u.packed = queues
	return true, true
}

// copyWait bounds the wait for a second copy, since a gate's counts come behind its uses.
const copyWait = time.Second

// secureUses returns once some uses that were just taken are on this disk, which outlasts a crash of every keeper, and at
// another keeper, which outlasts this disk. One will do if the other is slow. A gate that stops cannot report them again.
func (a *Archive) secureUses(packed []byte, isPassedOn bool, saving *sync.WaitGroup) {
	saved, late := make(chan struct{}), time.After(copyWait)
	saving.Go(func() {
		defer close(saved)
		if err := a.keys.saveOnlyCopy(packed); err != nil {
			a.warnings.Do(func() { a.Logger.Warn("cannot save some last uses, which a crash may lose", "error", err) })
		}
	})
	if !isPassedOn || !a.unshared.awaitCopy() {
		late = nil
	}
	select {
	case <-saved:
	case <-late:
	}
}

// awaitCopy reports whether another keeper soon has every use that this one has taken.
func (u *unshared) awaitCopy() bool {
	for began := time.Now(); ; time.Sleep(copyWait / 100) {
		if isCopied, hasOthers := u.isCopied(); isCopied || !hasOthers || time.Since(began) >= copyWait {
			return isCopied
		}
	}
}

func (u *unshared) isCopied() (isCopied, hasOthers bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, queue := range u.packed {
		isCopied = isCopied || len(queue) == 0
	}
	return isCopied, len(u.packed) > 0
}

// shareUses sends to each keeper by itself, so that one which is silent holds up no other.
func (a *Archive) shareUses(ctx context.Context) {
	var offers sync.WaitGroup
	defer offers.Wait()
	u := &a.unshared
	u.sending = map[string]bool{}
	for clock.AwaitBeat(ctx, lookEvery) {
		members := a.Members()
		u.mu.Lock()
		for _, m := range members {
			if packed := u.packed[m.Name]; len(packed) > 0 && !u.sending[m.Name] {
				u.sending[m.Name] = true
				offers.Go(func() { a.shareWith(ctx, m, packed) })
			}
		}
		u.mu.Unlock()
	}
}

func (a *Archive) shareWith(ctx context.Context, m *nodev1.Member, packed []byte) {
	offering, cancel := clock.WithTimeoutAwake(ctx, handOverTime)
	defer cancel()
	taken := a.offerUses(offering, m, packed)
	if !taken {
		clock.Sleep(ctx, retryPause)
	}
	u := &a.unshared
	u.mu.Lock()
	defer u.mu.Unlock()
	if queue := u.packed[m.Name]; taken && len(queue) >= len(packed) {
		u.packed[m.Name] = append([]byte(nil), queue[len(packed):]...)
	}
	delete(u.sending, m.Name)
}

func (a *Archive) offerUses(ctx context.Context, to *nodev1.Member, packed []byte) (taken bool) {
	return a.offer(ctx, to, []offering{{pendingFile, packed}}) == nil
}

// fetchWaitingUses takes the uses that another keeper has, and that the files in its first list may lack.
func (c *copier) fetchWaitingUses(ctx context.Context, conn *link.Conn) (ok bool) {
	if conn.Send(&nodev1.ArchiveRequest{File: pendingFile}) != nil {
		return false
	}
	_, packed, err := receiveChunks(conn, func(bytes int) error { return c.pace.WaitN(ctx, bytes) })
	if err == nil {
		c.keys.addLacking(packed)
	}
	return err == nil
}

// unspread returns up to maxSharedUses of the uses that wait, and of those that were saved too lately to be in a list.
func (u *lastUses) unspread() (packed []byte) {
	u.mu.Lock()
	lists := slices.Clone(u.pending[:]) // each is only ever appended to or replaced
	for _, s := range u.saved {
		lists = append(lists, s.uses)
	}
	u.mu.Unlock()
	for _, uses := range lists {
		for _, use := range uses {
			if len(packed) < maxSharedUses*usage.KeyUseSize {
				packed = append(packed, use[:]...)
			}
		}
	}
	return packed
}

// addLacking takes those of some uses that are not waiting already, while there is room. Every lane brings much the same.
func (u *lastUses) addLacking(packed []byte) {
	var offered [keyBuckets][]usage.KeyUse
	for _, use := range splitUses(packed) {
		number := bucketOf(use).number
		offered[number] = append(offered[number], use)
	}
	for number, uses := range offered {
		u.mu.Lock()
		if len(uses) > 0 && u.size < maxPendingUses {
			isWaiting := map[usage.KeyUse]bool{}
			for _, use := range u.pending[number] {
				isWaiting[use] = true
			}
			u.hold(slices.DeleteFunc(uses, func(use usage.KeyUse) bool { return isWaiting[use] }))
		}
		u.mu.Unlock()
	}
}
