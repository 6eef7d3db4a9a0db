package verify

import (
	"slices"

	"github.com/tollgate/tollgate/lab/record"
)

// mayBeHeld reports whether a call's key has ever belonged to a tenant that has had a limit with waitMs.
func (m *model) mayBeHeld(c *record.Call) bool {
	k := m.keys[c.Key]
	if k == nil {
		return m.initial(c.Key).tenant.waits()
	}
	waits := func(w write[profile]) bool { return w.value.tenant.waits() }
	return slices.ContainsFunc(k.profile.saved, waits) || slices.ContainsFunc(k.profile.doubtful, waits)
}

func (t *tenant) waits() bool {
	return t != nil && slices.ContainsFunc(t.limits, func(l *namedLimit) bool { return l.waits })
}

// decidedFrom returns the earliest time at which a call that may have been held can have been decided for the last time.
// An allow that names a window was charged once that had begun, and the whole decision must be as late as the charge.
func (j *judge) decidedFrom(c *record.Call) int64 {
	from := c.Sent
	if c.Status != 200 || c.Answered >= j.firstSkew {
		return from
	}
	for _, w := range c.Windows {
		from = max(from, w.Start*1e9-j.slack)
	}
	return min(from, c.Answered)
}
