package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/admin"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file tells operators what the book says: for `tollgate status`, for metrics, and for package admin.

// ReadBook is admin.Banks'. It lends the node's copy, since the store's own cannot be shared.
func (b *banks) ReadBook(ctx context.Context, read func(*book.Book)) error {
	for applied := b.store.Tail().Index(); b.followed.Load() < applied; {
		if !clock.Sleep(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	b.driver.Node.ReadBook(read)
	return nil
}

// Losses is admin.Banks'.
func (b *banks) Losses() (l admin.Losses) {
	const accountsAtOnce = 256 // since the region's bank may be waiting for this node
	now, silent, mayHaveLost := b.driver.Now().Wall, b.silentRegions(), false
	b.driver.Node.ReadBook(func(bk *book.Book) {
		l.ClosedFrom, l.ClosedUntil, _ = bk.NextClosed(now)
		mayHaveLost = len(silent) > 0 || bk.FollowsAnEpoch() || slices.ContainsFunc(b.store.Book().Posts, func(p *book.Post) bool { return len(p.Ended) > 0 })
	})
	for id, more := uint32(0), mayHaveLost; more; {
		b.driver.Node.ReadBook(func(bk *book.Book) {
			for end := id + accountsAtOnce; id < end; id++ {
				if a := bk.Account(id); a != nil && a.IsLong() && a.InUse() && !a.PerSubject {
					s := bk.Statement(id, a.Period.At(now))
					addLosses(&l, &s, silent)
				}
			}
			more = id < bk.Size()
		})
	}
	slices.Sort(l.SilentRegions)
	return l
}

func addLosses(l *admin.Losses, s *book.Statement, silent []string) {
	if s.HasForfeited() {
		l.ForfeitedLimits++
	}
	for _, h := range s.Holdings {
		if !h.Ended && h.Left() > h.Replaced && slices.Contains(silent, h.Region) && !slices.Contains(l.SilentRegions, h.Region) {
			l.SilentRegions = append(l.SilentRegions, h.Region)
		}
	}
}

// silentRegions returns those whose banks are not heard. One that has only a keeper left is not dealt, but still gives its units to the others.
func (b *banks) silentRegions() (regions []string) {
	summary, members := b.store.Book(), b.log.RecentStatus().Members
	for region, post := range summary.Posts {
		isHeard := slices.ContainsFunc(members, func(m replica.MemberStatus) bool { return m.InTouch && m.Name == post.Bank.Name })
		if post.Line != 0 && summary.Deal.Lines[region] == 0 && !isHeard {
			regions = append(regions, summary.Regions[region])
		}
	}
	return regions
}

// collect gives the keeper's metrics about quota.
func (b *banks) collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tollgate_quota_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	losses, stats := b.Losses(), b.driver.Node.Stats()
	gauge("forfeited_limits", "Limits whose open long window has lost over 3% to crashes, or was closed by a restore.", float64(losses.ForfeitedLimits))
	gauge("silent_regions", "Regions that have fallen silent with units of open long windows, which no other region can use.", float64(len(losses.SilentRegions)))
	role := prometheus.NewDesc("tollgate_quota_role", "1 while this keeper is its region's bank, or a backup.", []string{"role"}, nil)
	out <- prometheus.MustNewConstMetric(role, prometheus.GaugeValue, oneIf(stats.IsBank), "bank")
	out <- prometheus.MustNewConstMetric(role, prometheus.GaugeValue, oneIf(stats.IsBackup), "backup")
}
