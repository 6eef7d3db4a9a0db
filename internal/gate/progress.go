package gate

import "time"

// A keeper can give proofs and still not serve the gate: its link may carry less than the feed, or lose every large
// write. So the chosen keeper's feed must also make progress, or that keeper is shunned, and for longer each time.
const (
	// maxLag is how long a feed may take over what a proof has named, unless it is catching up.
	// maxSnapshotQuiet is how long it may be silent while the gate needs a snapshot.
	maxLag, maxSnapshotQuiet = time.Second, 4 * time.Second
	// A feed is catching up if it makes good one part in catchUpShare of what it lacks, in each maxLag.
	catchUpShare = 5
	// Both times double with each keeper that fails in a row, since the fault may be the gate's own link, or an update may be
	// large. So in the end some keeper is given long enough. The time for which one keeper is shunned doubles likewise.
	mostDoublings = 5
	// forgiveAfter is how long a keeper must go without failing, once it is no longer shunned, to count as never having failed.
	forgiveAfter = time.Minute
)

// A progress is how the chosen keeper's feed is getting on. Only the goroutine that reviews uses it.
type progress struct {
	reviewedAt time.Duration
	failed     int // keepers in a row that have been shunned, since a feed last brought what was due

	due     uint64        // the version that the feed is to bring, or zero
	backlog uint64        // by how much it lacked that, at first
	waited  time.Duration // for the feed, since then; the time that the gate takes over a message does not count
	fed     time.Duration // signs.fed, as last seen
}

// restart begins to time another feed, or another stretch of the same one.
func (p *progress) restart() { p.due, p.waited = 0, 0 }

// stalled takes in one review, and reports whether the feed has now taken too long.
func (p *progress) stalled(now time.Duration, s signs, c condition) bool {
	step := now - p.reviewedAt
	p.reviewedAt = now
	if s.waiting && (c.loading || s.proving(now)) { // a keeper that has no proofs to give has nothing to send either
		p.waited += step
	}
	doublings := min(p.failed, mostDoublings)
	switch {
	case c.needsSnapshot():
		if p.due != 0 || s.fed != p.fed {
			p.restart()
		}
		p.fed = s.fed
		return p.waited > maxSnapshotQuiet<<doublings
	case s.at >= c.proven:
		p.failed = 0
		p.restart()
		return false
	case p.due == 0:
	case s.at >= p.due:
		p.failed = 0
	case p.waited <= maxLag<<doublings:
		return false
	case c.proven-s.at >= p.backlog-p.backlog/catchUpShare:
		return true
	}
	p.due, p.backlog, p.waited = c.proven, c.proven-s.at, 0
	return false
}

// judgeFeeds shuns the chosen keeper if its feed has stalled, and any keeper whose feed has broken off a snapshot.
func (ks *keepers) judgeFeeds(now time.Duration, current *keeper, c condition) {
	for _, k := range ks.all {
		if broken := k.seen().brokenOff; broken != k.brokenOff {
			k.brokenOff = broken
			k.shun(now)
		} else if now > k.shunnedUntil+forgiveAfter {
			k.failures = 0
		}
	}
	if current != nil && ks.progress.stalled(now, current.seen(), c) && now >= current.shunnedUntil {
		if !c.needsSnapshot() && current.seen().fedAllItHas() {
			current.shunnedUntil = now + shunFor
		} else {
			current.shun(now)
		}
		ks.progress.failed++
		ks.progress.restart()
	}
}

// shun records that k has failed to serve the gate.
func (k *keeper) shun(now time.Duration) {
	k.shunnedUntil = max(k.shunnedUntil, now+shunFor<<min(k.failures, mostDoublings))
	k.failures++
}
