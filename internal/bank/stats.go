package bank

// Stats are a node's totals since it started, and what it is now.
type Stats struct {
	Hops         uint64  // calls that have waited for the bank
	Sent, Mailed Traffic // to nodes of its region, and to other regions
	Tenures      uint64  // of its region's banks, that it has seen begin

	IsBank, IsBackup, IsSeated bool
}

// Traffic counts messages.
type Traffic struct{ Messages, Bytes uint64 }

func (t *Traffic) add(msg []byte) { t.Messages, t.Bytes = t.Messages+1, t.Bytes+uint64(len(msg)) }

// Stats returns the node's figures.
func (n *Node) Stats() Stats {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.stats
	s.IsBank, s.IsBackup = n.bank != nil, n.isListed()
	n.withPurse(func() {
		seats, _ := n.purse.seatsAt(n.purse.latest)
		s.IsSeated = seats > 0
	})
	return s
}
