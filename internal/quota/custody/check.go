package custody

import (
	"errors"
	"fmt"
	"slices"
)

// Check returns an error if an invariant is broken. It changes nothing. Simulations call it after every step.
// It reads the accounts with IDs below a given one, and all of the mail and the deposits.
func (c *Custody) Check(below uint32) error {
	switch {
	case len(c.accounts) != int(c.table.Len()):
		return fmt.Errorf("custody knows %d accounts, and the table has %d", len(c.accounts), c.table.Len())
	case c.me != nil && c.me.Incarnation != c.table.Incarnation():
		return errors.New("the gate takes itself for another")
	case c.handedOver != 0 && len(c.unopened) > 0:
		return errors.New("the gate has handed over, and keeps windows of another gate")
	case (c.closed || c.handedOver != 0) && !c.refusesGiven:
		return errors.New("the gate has handed over, and would take an award")
	}
	return errors.Join(c.checkOutboxes(below), c.checkInboxes(), c.checkDeposits())
}

func (c *Custody) checkOutboxes(below uint32) error {
	kept, queued := map[uint32]int32{}, 0
	for number, out := range c.outboxes {
		if out.queued {
			queued++
		}
		unsent := out.count+len(out.full)+len(out.acks) > 0 || out.again
		switch {
		case unsent && !slices.Contains(c.filled, out):
			return fmt.Errorf("no flush would send the messages for gate %d", number)
		case out.sequence > c.frames:
			return fmt.Errorf("a new outbox for gate %d would use the numbers of its frames again", number)
		case len(out.kept) > 0 && c.resendAt == 0:
			return fmt.Errorf("the frames kept for gate %d would never be sent again", number)
		}
		count := func(k *keptFrame) {
			for i := 0; k != nil && i < len(k.accounts); i++ {
				kept[k.accounts[i]]++
			}
		}
		for i, k := range out.kept {
			if count(k); k.sequence > out.sequence || i > 0 && k.sequence <= out.kept[i-1].sequence {
				return fmt.Errorf("the frames kept for gate %d are out of order", number)
			}
		}
		for _, full := range out.full {
			count(full.kept)
		}
		count(out.keeping)
	}
	if queued != len(c.filled) {
		return fmt.Errorf("%d outboxes are queued, and a flush would send %d", queued, len(c.filled))
	}
	for id := range min(below, c.table.Len()) {
		if c.accounts[id].kept != kept[id] {
			return fmt.Errorf("account %d counts %d messages in kept frames, and has %d", id, c.accounts[id].kept, kept[id])
		}
	}
	return nil
}

func (c *Custody) checkInboxes() error {
	for number, in := range c.inboxes {
		for i, sequence := range in.kept {
			if sequence < in.oldestKept || i > 0 && sequence <= in.kept[i-1] {
				return fmt.Errorf("the frames admitted from gate %d are out of order, so one could be admitted again", number)
			}
		}
	}
	return nil
}

func (c *Custody) checkDeposits() error {
	if len(c.untaken) > 0 && c.redepositAt == 0 {
		return errors.New("the deposits that the log has not taken would never be sent again")
	}
	last := uint64(0)
	for _, d := range c.untaken {
		if d.Gate != c.table.Incarnation() || d.Epoch != c.table.Deal().Epoch {
			continue
		}
		if d.Serial <= last || d.Serial > c.serial {
			return fmt.Errorf("deposit %d follows %d, and the last that was made is %d", d.Serial, last, c.serial)
		}
		last = d.Serial
	}
	return nil
}
