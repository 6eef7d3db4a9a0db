package status

import "time"

// Costly edits are paced by estimates, which are too low on slow or busy nodes. Whether it is a keeper, a link or a gate
// that falls behind, the sign is the same: some gate's lease is not renewed in time, and runs low.

const (
	// lowLease is a little under half of a lease. A gate that keeps up has about 1.5 s left.
	lowLease = 900 * time.Millisecond
	// strainLasts outlasts the turns that were given before the strain was seen.
	strainLasts = 10 * time.Second
)

// noteLease takes in what a gate has left of its lease. One with none is loading or cut off, and slower edits would not help it.
// c.mu must be held.
func (c *Tracker) noteLease(left, now time.Duration) {
	if 0 < left && left < lowLease {
		c.strainedUntil = now + strainLasts
	}
}

// Strained reports whether any gate's lease has lately run low. It does not wait: it goes by what the other keepers
// last said, and asks them again for the next caller.
func (c *Tracker) Strained() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	strained := now < c.strainedUntil
	for _, p := range c.peers {
		strained = strained || isSince(p.view, now-strainLasts) && p.view.Strained
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
	return strained
}
