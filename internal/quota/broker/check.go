package broker

import (
	"cmp"
	"fmt"
	"slices"
)

// Check returns an error if the node's broker is not as this package always leaves it. Simulations call it at every step.
func (n *Node) Check() error {
	if n.broker == nil {
		return nil
	}
	if broken := cmp.Or(n.broker.checkSpenders(), n.broker.checkWindows()); broken != "" {
		return fmt.Errorf("the broker %s breaks the rule that %s", n.self.Name, broken)
	}
	return nil
}

func (b *Broker) checkSpenders() (broken string) {
	if !b.isCurrent() || len(b.spenders) != len(b.row().Spenders) {
		return "it has the tenure and the spenders that the log gives it"
	}
	for _, listed := range b.row().Spenders {
		switch s := b.spenders[listed.Number]; {
		case s == nil || s.SpenderRow != listed:
			return "it has each spender's latest row"
		case s.missing != slices.Contains(b.missing, s) || s.closing != slices.Contains(b.closing, s):
			return "it lists exactly the spenders that are missing, and those that are closing"
		case s.missing && (s.complete || s.Number > b.earlierSpender):
			return "only an earlier broker's spender is missing, and only until it has sent its marks"
		case s.handedOver && !s.final:
			return "a spender that has handed over has stopped"
		}
	}
	return ""
}

func (b *Broker) checkWindows() (broken string) {
	for a := range b.long.Accounts(0) {
		for w := range b.long.Windows(a) {
			if !b.hasWindow(a, w) {
				continue
			}
			ws := b.windows[a.ID][parity(a, w)]
			if ws.end != w.End || ws.created != a.Created {
				continue
			}
			if ws.giving != 0 && len(b.inFlight) == 0 {
				return "a gift is in a command that is on its way"
			}
			for i, p := range ws.positions {
				switch s := b.spenders[p.spender]; {
				case s == nil || s.Recorded > a.ID || ws.placeOf(p.spender) != i:
					return "each mark counts once, here or in the log"
				case min(p.spent, p.promised, p.inHand()) < 0:
					return "a mark covers what was spent and what was promised"
				}
			}
		}
	}
	return ""
}
