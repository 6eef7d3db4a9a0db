package store

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A Meter is told how much processor time each command from a tenant's token took to apply, even one that was
// refused. It must not block. That time differs from keeper to keeper, so nothing in the state depends on it.
type Meter func(tenant string, logged time.Time, took time.Duration, revokes bool)

// SetMeter sets the meter. Call it before the first Apply.
func (s *Store) SetMeter(m Meter) { s.meter = m }

// metered carries out a command, and tells the meter if it is a tenant's.
func (t *txn) metered(c *nodev1.Command) (r Result) {
	tenant := c.Author.GetTenant()
	if tenant == "" || t.meter == nil {
		return t.carryOut(c)
	}
	took := procs.TimeOf(func() { r = t.carryOut(c) })
	t.meter(tenant, time.UnixMilli(c.Author.GetTime()), took, onlyRevokes(c.GetEdit().GetChanges()))
	return r
}

// onlyRevokes reports whether there are changes, and all of them revoke keys.
func onlyRevokes(changes []*tollgatev1.Change) bool {
	return len(changes) > 0 && !slices.ContainsFunc(changes, func(c *tollgatev1.Change) bool { return c.GetRevokeKey() == nil })
}
