package broker

import (
	"cmp"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file gives back the units of a spender that was closed while its gate was paused or cut off. See long/absentee.go.

// dropObsolete forgets the hand-overs of closed spenders, once the log no longer waits for those.
func (s *Spender) dropObsolete() {
	for _, h := range s.handOvers {
		if s.isObsolete(h) {
			s.returning = append(s.returning, h.MarkRequest)
		}
	}
	s.handOvers = slices.DeleteFunc(s.handOvers, s.isObsolete)
	s.returning = slices.DeleteFunc(s.returning, func(h *nodev1.MarkRequest) bool {
		a := long.Absentee(s.row(), h.Spender)
		return !s.isFromHere(h) || a == nil || a.Name != s.name
	})
}

// isFromHere reports whether a hand-over is of this epoch and this region.
func (s *Spender) isFromHere(h *nodev1.MarkRequest) bool {
	return h.Epoch == s.epoch && int(h.Region) == s.region
}

// nextReturn returns a command about an absentee of this gate's name, if one is due. It has no marks once the log has had them all,
// or if that gate died and left none. What the gate counted with no number goes first, since a return lets an enforced shadow be lent.
func (s *Spender) nextReturn(now clock.Instant) *nodev1.BrokerCommand {
	if now.Mono-s.returnedAt < Heartbeat || s.hasUnlisted() {
		return nil
	}
	for _, a := range s.row().GetAbsentees() {
		if a.Name != s.name || long.Spender(s.row(), a.Number) != nil {
			continue
		}
		use := &nodev1.UnlistedUse{Epoch: s.epoch, Absentee: a.Number}
		if i := slices.IndexFunc(s.returning, func(h *nodev1.MarkRequest) bool { return h.Spender == a.Number }); i >= 0 {
			use.Time, use.Marks = s.returning[i].Time, s.heldMarks(s.returning[i])
		} else if _, up := s.long.Deal.Find(a.Incarnation); s.inheriting || a.Incarnation != s.table.Incarnation() && up {
			continue // the marks may be on the disk, or with another gate of this name that is back
		}
		s.returnedAt = now.Mono
		return &nodev1.BrokerCommand{Unlisted: use}
	}
	return nil
}

// heldMarks returns a hand-over's marks of the next few windows in which its spender has a holding. It lacks those of which nothing was spent.
func (s *Spender) heldMarks(h *nodev1.MarkRequest) (marks []*nodev1.Mark) {
	for a := range s.long.Accounts(0) {
		for w := range s.long.Windows(a) {
			if a.Share(w, s.region).Holding(h.Spender) < 0 {
				continue
			}
			m := &nodev1.Mark{Account: a.ID, End: int64(w.End)}
			if i, found := slices.BinarySearchFunc(h.Marks, m, func(x, y *nodev1.Mark) int {
				return cmp.Or(cmp.Compare(x.Account, y.Account), cmp.Compare(x.End, y.End))
			}); found {
				m.Spent = h.Marks[i].Spent
			}
			if marks = append(marks, m); len(marks) == s.mostMarks {
				return marks
			}
		}
	}
	return marks
}
