package broker

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file reports what shadow limits counted at a gate that stopped with no spender's number. See long/unlisted.go.

// keepUnlisted is Spender.handOverTable, for such a gate.
func (s *Spender) keepUnlisted() {
	h := s.surrenderTable()
	if len(h.Marks) > 0 && s.table.Deal().Epoch == s.epoch {
		s.unlisted = append(s.unlisted, &nodev1.MarkRequest{Gate: s.name, Stopped: s.table.Incarnation(), Epoch: h.Epoch, Time: h.Time, Marks: h.Marks})
	}
}

// isCounted reports whether the log has no more use for such marks. The record may be older than they are, as in isObsolete.
func (s *Spender) isCounted(h *nodev1.MarkRequest) bool {
	if h.Gate != s.name { // the disk was another gate's, and the log could not tell a repeat
		return true
	} else if h.Epoch != s.epoch {
		return s.lastNumber != 0
	}
	counted, _ := s.long.UnlistedCounted(s.name, h.Stopped)
	inUse := func(m *nodev1.Mark) bool { return !long.OverBy(account.Time(m.End), s.long.Time) }
	return counted >= len(h.Marks) || !slices.ContainsFunc(h.Marks[counted:], inUse)
}

// hasUnlisted reports whether there are such marks that the log may yet take.
func (s *Spender) hasUnlisted() bool { return slices.ContainsFunc(s.unlisted, s.maySend) }

func (s *Spender) maySend(h *nodev1.MarkRequest) bool {
	_, room := s.long.UnlistedCounted(s.name, h.Stopped)
	return room && h.Epoch == s.epoch && !s.isCounted(h)
}

// nextUnlisted returns a command with the next of those marks, if one is due.
func (s *Spender) nextUnlisted(now clock.Instant) *nodev1.BrokerCommand {
	if len(s.unlisted) == 0 || now.Mono-s.unlistedAt < Heartbeat {
		return nil
	}
	s.unlistedAt = now.Mono
	i := slices.IndexFunc(s.unlisted, s.maySend)
	if i < 0 {
		return nil
	}
	h := s.unlisted[i]
	counted, _ := s.long.UnlistedCounted(s.name, h.Stopped)
	marks := h.Marks[counted:min(counted+s.mostMarks, len(h.Marks))]
	return &nodev1.BrokerCommand{Unlisted: &nodev1.UnlistedUse{Incarnation: h.Stopped, Epoch: h.Epoch, Time: h.Time, Marks: marks, After: uint32(counted)}}
}
