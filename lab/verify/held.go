package verify

import (
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

// longestHold returns the highest waitMs of the limits that a call matches, among all that any tenant of its key, or any parent of one, has ever had.
func (m *model) longestHold(c *record.Call) (longest int64) {
	if !m.holdsCalls {
		return 0
	}
	considerOwn := func(t *tenant) {
		for i := 0; t != nil && i < len(t.limits); i++ {
			for _, l := range t.limits[i].waiting {
				if l.matches(m, c) {
					longest = max(longest, int64(l.WaitMs)*int64(time.Millisecond))
				}
			}
		}
	}
	consider := func(t *tenant) {
		if considerOwn(t); t != nil {
			for _, w := range t.parent.writes() {
				considerOwn(w.value)
			}
		}
	}
	if who := m.setup.Caller(c.Key); who != nil {
		for _, id := range m.tenantsOf(who) {
			consider(m.tenants[id])
		}
	} else if k := m.keys[c.Key]; k != nil {
		for _, w := range k.profile.writes() {
			consider(w.value.tenant)
		}
	} else {
		consider(m.initial(c.Key).tenant)
	}
	return longest
}

// decidedFrom returns the earliest time at which a call that may have been held can have been decided for the last time.
// An allow that names a window was charged once that had begun, and the whole decision must be as late as the charge.
func (j *judge) decidedFrom(c *record.Call) int64 {
	from := c.Sent
	if c.Status != 200 || c.Answered >= j.skewed {
		return from
	}
	for _, w := range c.Windows {
		from = max(from, w.Start*1e9-j.slack)
	}
	return min(from, c.Answered)
}
