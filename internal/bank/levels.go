package bank

import (
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A slow bucket that is empty everywhere stays so for longer than units take to come, and its callers should be told for how long.
// So a region that is asked for one by a bank that is refusing calls also says the most that it can have. Their sum, with all the
// refill since, is never less than the bucket holds, until its terms change.

// A gauge is the most that a line had of a bucket at some time, counting what it had lately given.
type gauge struct {
	account uint32
	at      book.Time
	most    float64
}

func (g *gauge) code(c *coder) {
	number(c, &g.account)
	number(c, &g.at)
	c.units(&g.most)
}

// gauges are those of one bucket.
type gauges struct {
	of  [book.MaxRegions]gauge
	all gauge // the last sum
}

const (
	// Gauges are added up only if they were read within so long of each other.
	gaugesWithin book.Time = 500
	// A gift counts in its giver's gauge for so long at least, so one that is on its way between two readings is in either.
	giftCounts = gaugesWithin + 2*stillFor
)

// given has the units of a bucket that have left for other regions since some time, and in the giftCounts before that.
type given struct {
	since          book.Time
	latest, before float64
}

// add returns all that may have left within giftCounts.
func (g *given) add(units float64, now book.Time) float64 {
	if now-g.since > 2*giftCounts {
		*g = given{since: now}
	} else if now-g.since > giftCounts {
		*g = given{since: g.since + giftCounts, before: g.latest}
	}
	g.latest += units
	return g.latest + g.before
}

// gauge reads the line's part of a bucket. It fails if the bucket is fast, or if the bank cannot tell what is on its way.
func (b *bank) gauge(e entry) (g gauge, ok bool) {
	var d division
	if !e.Bucket || !b.divideAt(e, e.latest.asOf, &d) || d.Whole.Flow*float64(2*tuning.UnitsComeIn) >= float64(max(d.Cost, 1)) {
		return g, false
	}
	for i := range b.peers {
		if unacked := b.peers[i].unacked; len(unacked) > 0 && b.time-unacked[0].madeAt > stillFor {
			return g, false
		}
	}
	atGates := d.held.Room - b.pooled(e, e.latest.asOf, &d).Room
	open, _ := b.pending(e, &e.latest)
	g = gauge{e.id, b.time, e.latest.left + e.spilt.units + atGates + e.given.add(0, b.time) + open}
	return g, (b.awake-b.began).Milliseconds() > int64(giftCounts) && d.Since < b.time-giftCounts
}

func (b *bank) sendGauge(to int, e entry) {
	if g, ok := b.gauge(e); ok {
		g.code(b.routes[to].loose.about(e.Account, gaugeKind))
	}
}

func (b *bank) takeGauge(from int, g *gauge) {
	if e, ok := b.entry(g.account); ok && e.Bucket && g.at <= b.reach() {
		b.gaugesOf(e).of[from] = *g
		b.addGauges(e)
	}
}

func (b *bank) gaugesOf(e entry) *gauges {
	if e.news == 0 {
		b.madeNews++
		e.news = b.madeNews
	}
	return &b.news.at(e.news).gauges
}

// addGauges notes the most that all regions have of a bucket, if every one has just said.
func (b *bank) addGauges(e entry) {
	all, ok := b.gauge(e)
	if !ok {
		return
	}
	gauges := b.gaugesOf(e)
	for region, peer := range b.peers {
		if g := gauges.of[region]; peer.line != 0 && b.time-g.at > gaugesWithin {
			return
		} else if peer.line != 0 {
			all.at, all.most = min(all.at, g.at), all.most+g.most
		}
	}
	gauges.all = all
}

// spentOfBucket returns how far a bucket is from full in all regions, at least.
func (b *bank) spentOfBucket(e entry) float64 {
	b.addGauges(e) // there may be no other line to hear from
	n := b.news.find(e.news)
	r, ok := b.book.RegimeAt(e.id, b.time)
	if e.news == 0 || n == nil || !ok || r.Since >= n.gauges.all.at || r.Until != book.Never {
		return 0
	}
	all := n.gauges.all
	return max(float64(r.Burst)-all.most-r.Whole.Flow*float64(b.time-all.at+4*b.tolerance), 0)
}
