package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// A timedRig is a store whose entries get their times from the real logtime. Every clock is right.
type timedRig struct {
	*rig
	at          *nodev1.Position
	term        uint64
	wall, stamp int64
}

func (c *timedRig) commit(command *nodev1.Command) any {
	logtime.Advance(c.at, logtime.Reading{Clocks: c.wall, Fresh: true, Term: c.term, Stamp: c.stamp})
	e := c.entry(command)
	e.Time, e.Settled = c.at.Time, logtime.Settled(c.at)
	return c.apply(e)[0]
}

func (c *timedRig) run(d time.Duration) {
	const step = 30 * time.Second
	for ; d > 0; d -= step {
		c.wall, c.stamp = c.wall+step.Milliseconds(), c.stamp+step.Milliseconds()
		c.commit(nil)
	}
}

func (c *timedRig) outage(d time.Duration) {
	c.wall, c.term, c.stamp = c.wall+d.Milliseconds(), c.term+1, 1
	c.commit(nil)
}

// "Send it again with the same id, within 24 hours, and it takes effect once."
func TestAChangeThatIsSentAgainAfterAnOutageTakesEffectOnce(t *testing.T) {
	t.Parallel()
	for name, uptime := range map[string]time.Duration{
		"the outage begins in the middle of the cluster's day":     12 * time.Hour,
		"the outage begins ten minutes before the end of that day": 24*time.Hour - 10*time.Minute,
	} {
		t.Run(name, func(t *testing.T) {
			c := &timedRig{rig: open(t, vfs.NewMem()), at: new(nodev1.Position), term: 1, wall: epoch, stamp: 1}
			c.commit(putTenant("acme"))
			c.run(uptime)
			c.outage(48 * time.Hour) // or the restore of a backup of that age

			resume := func() Result { return c.commit(edit("resume-1", `{"resumeTenant":{"id":"acme"}}`)).(Result) }
			first := resume()
			c.commit(edit("suspend-1", `{"suspendTenant":{"id":"acme"}}`))
			c.run(31 * time.Minute)
			again := resume()
			c.view(func(v *View) {
				if again.Version != first.Version || !v.Tenant("acme").GetSuspended() {
					t.Errorf("it took effect at version %d, and 31 minutes later again at %d; the later suspension holds: %v",
						first.Version, again.Version, v.Tenant("acme").GetSuspended())
				}
			})
		})
	}
}

// The log's time is held after so long an outage, and the cluster's day ends before an operator confirms the clocks.
func TestAChangeThatIsSavedWhileTheTimeIsHeldIsRememberedForADay(t *testing.T) {
	c := &timedRig{rig: open(t, vfs.NewMem()), at: new(nodev1.Position), term: 1, wall: epoch, stamp: 1}
	c.commit(putTenant("acme"))
	c.run(24*time.Hour - 10*time.Minute)
	c.outage(20 * 24 * time.Hour)
	resume := func() uint64 { return c.commit(edit("resume-1", `{"resumeTenant":{"id":"acme"}}`)).(Result).Version }
	first := resume()
	c.run(20 * time.Minute)
	must(t, logtime.Confirm(c.at, c.wall, false))
	c.run(23 * time.Hour)
	if again := resume(); again != first {
		t.Errorf("it took effect at version %d, and again at %d", first, again)
	}
	c.run(2 * time.Hour)
	if resume() == first {
		t.Error("it is remembered for too long")
	}
}
