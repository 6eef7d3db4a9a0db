package bank

// Stats are a node's totals since it started, and what it is now.
type Stats struct {
	Hops         uint64  // calls that have waited for the bank
	HopsLost     uint64  // of those, which had no receipt in time
	HopsAnswered uint64  // as the bank, for other gates
	Sent, Mailed Traffic // to nodes of its region, and to other regions
	Tenures      uint64  // of its region's banks, that it has seen begin

	// As the bank, it has refused subjects that may have had room: for a count that was lost, or for want of memory.
	SubjectsInDoubt, SubjectsCrowdedOut uint64
	SubjectBytes                        int64 // as the bank or a backup

	IsBank, IsBackup, IsSeated bool
	IsLinked                   bool // it has a session with its bank
}

// Traffic counts messages.
type Traffic struct{ Messages, Bytes uint64 }

func (t *Traffic) add(msg []byte) { t.Messages, t.Bytes = t.Messages+1, t.Bytes+uint64(len(msg)) }

// countSubject notes what a subject has been answered.
func (s *Stats) countSubject(c *count, answer receiptItem) {
	switch {
	case !answer.refused || answer.isSpent:
	case c.isFull:
		s.SubjectsCrowdedOut++
	case c.isUnknown || !c.account.Global:
		s.SubjectsInDoubt++
	}
}

// Stats returns the node's figures.
func (n *Node) Stats() Stats {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.stats
	s.IsBank, s.IsBackup = n.bank != nil, n.isListed()
	if n.bank != nil {
		s.SubjectBytes = n.bank.memory.Used()
	} else if n.copy != nil {
		s.SubjectBytes = n.copy.memory.Used()
	}
	n.withPurse(func() {
		s.HopsLost, s.IsLinked = n.teller.lost, n.teller.session == welcomed
		seats, _ := n.purse.seatsAt(n.purse.latest)
		s.IsSeated = seats > 0
	})
	return s
}
