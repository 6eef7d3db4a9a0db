package admin

import (
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// warnOfRepeatedGrants says which grants of a saved edit added nothing. That is no error, since a payment may be announced twice.
func (s *Service) warnOfRepeatedGrants(changes []*v1.Change, version uint64, warn func(format string, args ...any)) {
	left := 20 // grants to read, so that a large edit is not slowed
	for i, c := range changes {
		if c.GetGrantUnits() == nil {
			continue
		}
		_ = s.Store.View(func(v *store.View) error { // the edit is saved, whatever the disk says now
			switch thing := store.ThingOf(c); {
			case v.Grant(thing).Version >= version:
			case v.Grant(thing).Cancelled != 0:
				warn("changes[%d]: %s was cancelled at version %d, so nothing was added", i, thing, v.Grant(thing).Cancelled)
			case v.Grant(thing).Version != 0:
				warn("changes[%d]: %s was made at version %d, so nothing more was added", i, thing, v.Grant(thing).Version)
			}
			return nil
		})
		if left--; left == 0 {
			return
		}
	}
}

// addBalance says what is left of a prepaid balance, once the rest is known. It is negative if more has been spent than granted.
func (st *standing) addBalance() {
	st.Start, st.WindowSeconds, st.Balance = 0, 0, new(st.Limit-st.Spent-st.Forfeited)
}
