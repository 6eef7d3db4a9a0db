package holder

import (
	"errors"
	"fmt"
	"slices"
)

// Check returns an error if an invariant of the holder, or of its custody, is broken. It changes nothing.
// Simulations call it after every step. Of the accounts, it reads those with IDs below a given one.
func (h *Holder) Check(below uint32) error {
	if len(h.accounts) != int(h.table.Len()) {
		return fmt.Errorf("the holder knows %d accounts, and the table has %d", len(h.accounts), h.table.Len())
	}
	if listed := h.Me() != nil; listed != (len(h.neighbours) > 0) || listed && h.neighbours[self].gate.Incarnation != h.table.Incarnation() {
		return errors.New("the gate is not the first of its region's gates")
	}
	for _, n := range h.neighbours {
		if h.neighbour(n.gate.Incarnation) != n {
			return fmt.Errorf("%s is a neighbour twice", n.gate.Name)
		}
		if n.listed && (n.leaving || h.Roster().Find(n.gate.Incarnation) == nil) {
			return fmt.Errorf("%s has gone, and would be sent units", n.gate.Name)
		}
	}
	for key, ws := range h.waiting {
		select {
		case <-ws.woken:
			return fmt.Errorf("the calls that wait for account %d would be woken twice", key.account)
		default:
		}
	}
	for id := range min(below, h.table.Len()) {
		if err := h.checkAccount(id); err != nil {
			return fmt.Errorf("account %d: %w", id, err)
		}
	}
	return h.Custody.Check(below)
}

func (h *Holder) checkAccount(id uint32) error {
	state := h.accounts[id]
	for kind := range timerKinds {
		t := &h.timers[kind]
		if state.timed[kind] && !slices.ContainsFunc(t.entries[t.head:], func(e timerEntry) bool { return e.account == id }) {
			return fmt.Errorf("timer %d is taken to be set, and so would never be again", kind)
		}
	}
	s := state.share
	if s == nil {
		return nil
	}
	if s.generation == h.generation && len(s.gates) != len(h.neighbours) {
		return fmt.Errorf("its view has %d gates, of %d", len(s.gates), len(h.neighbours))
	}
	for region := range s.regions {
		for _, v := range s.regions[region].windows {
			if v.owed < 0 || v.owed > 0 && !v.replyDue {
				return fmt.Errorf("it keeps %d units for region %d, and owes it no reply", v.owed, region)
			}
		}
	}
	return nil
}
