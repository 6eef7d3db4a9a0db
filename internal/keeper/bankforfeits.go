package keeper

import (
	"context"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// One entry that ends a line or an epoch can make every long window forfeit units, and no entry may visit every account.
// So the leader finds those windows afterwards, and has the log raise their alerts a few hundred at a time.

const (
	// forfeitsAfter gives a line's last bank the time to come back, and deposit what it had.
	forfeitsAfter   = 5 * time.Second
	forfeitsInEntry = 500
)

// tellOfForfeits runs until ctx ends.
func (b *banks) tellOfForfeits(ctx context.Context) {
	type ends struct {
		epoch uint64
		lines [book.MaxRegions]book.Line // the last of each region that has ended
	}
	var seen, told ends
	var since time.Duration
	for clock.Sleep(ctx, time.Second) {
		summary := b.store.Book()
		now := ends{epoch: summary.Epoch}
		for region, post := range summary.Posts {
			if len(post.Ended) > 0 {
				now.lines[region] = post.Ended[len(post.Ended)-1].Line
			}
		}
		if now != seen {
			seen, since = now, b.clock.Awake()
		}
		if seen == told || b.clock.Awake()-since < forfeitsAfter || b.log.RecentStatus().Leader != b.cfg.Name {
			continue
		}
		accounts, err := b.untoldForfeits(ctx)
		if err == nil && len(accounts) == 0 {
			told = seen
		}
		for part := range slices.Chunk(accounts, forfeitsInEntry) {
			done := make(chan struct{})
			b.submit(&nodev1.BankCommand{Epoch: summary.Epoch, Forfeits: part}, replog.Ordinary, func() { close(done) })
			select {
			case <-done:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (b *banks) untoldForfeits(ctx context.Context) (accounts []uint32, err error) {
	const accountsAtOnce = 256 // since the region's bank may be waiting for this node
	now := b.driver.Now().Wall
	for id, more := uint32(0), true; more && err == nil; {
		err = b.ReadBook(ctx, func(bk *book.Book) {
			for end := id + accountsAtOnce; id < end; id++ {
				if bk.HasUntoldForfeit(id, now) {
					accounts = append(accounts, id)
				}
			}
			more = id < bk.Size()
		})
	}
	return accounts, err
}
