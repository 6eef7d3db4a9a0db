package bank

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/debts"
)

// This file is a node's part while it is not the bank: it may keep a copy of the vault, and asks to be appointed if the bank is gone.
// Every proposal names the post that it would change, so of a bank and a backup that suspect each other only one prevails.

// standby is emptied when a tenure begins, but for the copy of a keeper that stays listed.
type standby struct {
	copy       *vault // nil unless the bank has begun one
	copyTenure uint32
	isBehind   bool          // the copy is from the last tenure, and the bank's flushes do not follow on from it
	heardAt    time.Duration // from the bank, as a backup
	toldAt     time.Duration // as a gate
	lostAt     time.Duration // when the link to the bank broke, if it has not been heard since
	isAsked    bool          // to take over
	undealtAt  time.Duration // since when the region has had neither a bank in reach nor a part in the deal
	awaitedAt  time.Duration // when it last waited for the node that may have a file
	proposedAt time.Duration
	reply      draft
}

const (
	// A backup asks to take over when the bank has been silent for so long. A gate that has stalled goes on as the bank if it wakes sooner.
	suspectAfter = 400 * time.Millisecond
	// A bank that is dropping a backup sends it no more flushes. If it still serves that gate, the log is given so long to do that.
	dropTakes = 2 * time.Second
	// A broken link is better evidence. If the bank is alive, it has this long to drop the backup first.
	suspectLostAfter = 40 * time.Millisecond
	// keeperYields is how much longer a keeper waits, if a gate can take over.
	keeperYields = time.Second
	// aloneStallsFor is how much longer it waits for a gate that is the region's last, unless their link breaks. That gate may have been
	// given another's calls, and nobody else would gain by a takeover.
	aloneStallsFor = 2500 * time.Millisecond
	// abandonAfter is how long a region that is no longer dealt waits for an heir, before it begins a new line and forfeits the old one's units.
	abandonAfter = 1500 * time.Millisecond
	// fileComesWithin is added after a clean stop, since the node that has the bank's file may start later.
	fileComesWithin = 15 * time.Second
)

func (n *Node) isListed() bool { return n.post.Lists(n.self.ID) }

func (n *Node) loseBank(now Instant) { n.lostAt = max(now.Awake, 1) }

// receiveFlush applies a message to the copy. If that fails the copy is gone, so the node can never go on from a part of one.
func (n *Node) receiveFlush(records []byte, now Instant) error {
	n.heardAt, n.lostAt = now.Awake, 0
	c := reader(records)
	for k := c.next(); k != 0; k = c.next() {
		if k == beginKind {
			n.copy, n.copyTenure, n.isAsked, n.isBehind = n.newVault(), n.post.Tenure, false, false
			continue
		} else if k == resumeKind {
			n.takeResumption(&c)
			continue
		} else if n.copy == nil || n.isBehind {
			return nil
		}
		switch k {
		case flushKind:
			if n.copy.codeHead(&c); !c.failed {
				n.copy.forgetTickets(n.copy.sellsUntil - sellsAhead - 6*n.purse.tolerance)
				number(n.reply.add(backedKind), &n.copy.version.flush)
				n.sendReply()
			}
		case takeOverKind:
			n.isAsked = true
			n.tendPost(now)
		default:
			n.copy.known = max(n.book.Size(), 1)
			if n.copy.read(k, &c); n.copy.memory.Used() > mostSubjectBytes {
				c.fail()
			}
		}
	}
	if c.failed {
		n.copy = nil
	}
	return c.err()
}

func (n *Node) sendReply() {
	(*loopback)(n).Send(n.post.Bank.ID, n.reply.take(head{to: forBank, epoch: n.book.Epoch(), tenure: n.post.Tenure}))
}

// tendPost asks for the node to be appointed, if it should be.
func (n *Node) tendPost(now Instant) {
	hasHorizon := n.book.Horizon() >= now.Wall
	if n.bank != nil || n.front || n.closed || !hasHorizon || n.proposedAt != 0 && now.Awake-n.proposedAt < proposeEvery {
		return
	}
	isHeir := n.isListed() && n.copy != nil
	var fileTenure uint32
	isNew := false
	switch {
	case isHeir && (n.isAsked || n.suspects(now)):
	case n.will.isFor(n.book.Epoch(), n.post):
		fileTenure = n.will.tenure
	case !isHeir && n.abandons(now):
		isNew = true
	default:
		return
	}
	n.proposedAt = max(now.Awake, 1)
	appointment := &nodev1.Appointment{Post: n.post.Number, Heir: n.self.Proto(), FileTenure: fileTenure, NewLine: isNew, Asked: n.isAsked}
	n.host.Propose(&nodev1.BankCommand{Epoch: n.book.Epoch(), Appointment: appointment})
}

// inheritance returns the vault with which the node is the bank of a new tenure, or nil if it is not.
func (n *Node) inheritance(post *book.Post) *vault {
	will := n.will
	if will != nil && will.epoch == n.book.Epoch() && will.tenure <= post.Tenure && !will.isFor(will.epoch, post) {
		n.will = nil
	}
	switch {
	case post.Bank.ID != n.self.ID:
	case !post.Continues:
		v := n.newVault()
		v.followsALine = post.Tenure > 1
		return v
	case n.copy != nil && n.copyTenure == post.Tenure-1:
		return n.copy
	case will != nil && will.epoch == n.book.Epoch() && will.tenure == post.Tenure-1:
		return will.vault
	}
	return nil
}

func (n *Node) newVault() *vault {
	return &vault{memory: debts.NewMemory(n.subjectBytes, n.seed)}
}

func (n *Node) suspects(now Instant) bool {
	var yields time.Duration
	if n.self.Keeper && len(n.post.Backups) > 1 {
		yields = keeperYields
	}
	heardAt := max(n.heardAt, min(n.toldAt, n.heardAt+dropTakes))
	if n.self.Keeper && n.copy.isAlone && !n.post.Bank.Keeper {
		heardAt += aloneStallsFor
	}
	return now.Awake-heardAt > suspectAfter+yields || n.lostAt != 0 && now.Awake-n.lostAt > suspectLostAfter+yields
}

// abandons reports whether a gate should begin a new line. A bank that keepers can hear is never deposed by a gate that cannot.
func (n *Node) abandons(now Instant) bool {
	switch {
	case n.self.Keeper || n.stopping:
		return false
	case n.post.Tenure == 0:
		return true
	case n.teller.session == welcomed || n.book.DealAt(book.Never).Lines[n.region] != 0:
		n.undealtAt = 0
	case n.undealtAt == 0:
		n.undealtAt = max(now.Awake, 1)
	}
	if n.expectsFile && n.teller.line == 0 && n.post.Line != 0 && !n.hasMet(n.post.Bank.Name) && now.Awake-n.undealtAt < fileComesWithin {
		n.awaitedAt = now.Awake
	}
	return n.undealtAt != 0 && now.Awake-max(n.undealtAt, n.awaitedAt) > abandonAfter
}

// hasMet reports whether a node of some name is up, as far as this one can tell.
func (n *Node) hasMet(name string) bool {
	return n.self.Name == name || slices.ContainsFunc(n.links, func(l *link) bool { return l.Name == name })
}

// ExpectFile says that the node's last stop was clean. Its whole region may then have stopped, and left its units in a file.
func (n *Node) ExpectFile() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.expectsFile = true
}
