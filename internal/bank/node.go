package bank

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// An Instant is a reading of a node's clocks.
type Instant struct {
	Wall   book.Time
	Micros int           // that the wall clock has gone past Wall, for subjects' buckets
	Awake  time.Duration // monotonic, less the process's own stalls, so that a node which wakes from a pause blames nobody
}

// A Config says who a node is.
type Config struct {
	Self   book.Node
	Region string
	// Front is set for a gate that is never a bank or a backup, and holds no units.
	Front     bool
	Tolerance time.Duration // of clocks
	// SubjectBytes bounds the counts of subjects that a bank takes in. Seed must be unknown to callers.
	SubjectBytes int64
	Seed         uint64
	// AllowAbove is how many subjects a bank must count in a heartbeat before gates pay for any themselves. Only tests set it.
	AllowAbove int
	// Broken is told when an account does not balance, which is a bug or a forgery. Its pool is then empty. If it is nil, the node panics.
	Broken func(error)
	// Unlocked, if it is set, is called whenever the node has let go of its lock, and may have given its host messages.
	// A host can keep them until then, so that they share writes, and nobody waits for those.
	Unlocked func()
}

// A Host carries a node's messages. Its methods must neither block nor call the node, and the bytes are only lent.
type Host interface {
	// Send sends on the link to a node of the region. Messages arrive in order, and are lost only with the link.
	Send(to book.NodeID, msg []byte)
	// Mail sends to another region's bank. It may be lost, late or repeated, and so may a proposal.
	Mail(region int, msg []byte)
	Propose(*nodev1.BankCommand)
}

// A Node is one process's part in quota: a gate's purse and, when the log says so, the region's bank or a backup.
// It is safe for concurrent use. A call that the purse can pay for takes only the purse's lock.
type Node struct {
	purse  purse
	isBank atomic.Bool

	mu           nodeLock // guards the rest, and is taken before the purse's
	host         Host
	self         book.Node
	regionName   string
	front        bool
	subjectBytes int64
	allowAbove   int
	seed         uint64
	broken       func(error)
	unlocked     func() // needs no lock

	book   *book.Book // changed only with both locks
	region int        // −1 until the book has it
	post   *book.Post // as last acted on
	awake  time.Duration
	now    Instant // of what it last did

	links []*link
	inbox queue[[]byte] // from the node to itself
	spare [][]byte
	skimmer
	teller teller
	bank   *bank
	standby
	stopping    bool
	expectsFile bool
	closed      bool
	will        *will // what the node's last stop left, until it is of no use
	estate      *estate
	stats       Stats
}

// A link is to another node of the region.
type link struct {
	book.Node
	early      queue[[]byte] // messages that wait for the book
	earlyBytes int           // of those
	err        error         // of a message; no later one is read
}

// So many messages, of so many bytes together, may wait on one link. A node whose feed is so far behind is better off without the link.
const mostEarly, mostEarlyBytes = 4096, 32 << 20

var errBehind = errors.New("this node's feed is too far behind its peer's")

var noPost = new(book.Post)

// NewNode returns a node with an empty book.
func NewNode(cfg Config, host Host) *Node {
	n := &Node{host: host, self: cfg.Self, regionName: cfg.Region, front: cfg.Front, subjectBytes: cmp.Or(cfg.SubjectBytes, 1<<30), seed: cfg.Seed, allowAbove: cmp.Or(cfg.AllowAbove, defaultAllowAbove), book: book.New(), region: -1, post: noPost}
	n.purse.book, n.purse.tolerance, n.purse.generation = n.book, book.Time((cfg.Tolerance+time.Millisecond-1)/time.Millisecond), 1
	if n.broken = cfg.Broken; n.broken == nil {
		n.broken = func(err error) { panic(err) }
	}
	if n.unlocked = cfg.Unlocked; n.unlocked == nil {
		n.unlocked = func() {}
	}
	n.mu.node, n.mu.leftBy, n.mu.taken.L = n, map[book.NodeID]int{}, &n.mu.leftMu
	n.purse.empty()
	n.teller = teller{purse: &n.purse, front: cfg.Front}
	return n
}

// do runs the errands and then f with the node's lock, sends all that may leave, and then tells the charges that have their outcomes.
func (n *Node) do(now Instant, f func(now Instant)) {
	n.mu.Lock()
	n.runErrands(false)
	n.doAndUnlock(now, f)
}

// doFirst is do, but on a bank it goes ahead of the errands. The feed brings hundreds of updates a second, and could not wait for a run of those at each.
func (n *Node) doFirst(now Instant, f func(now Instant)) {
	n.mu.Lock()
	if n.bank == nil {
		n.runErrands(false)
	}
	n.doAndUnlock(now, f)
}

// try is do, unless somebody has the lock or errands are waiting for it.
func (n *Node) try(now Instant, f func(now Instant)) (done bool) {
	if done = !n.mu.isWanted.Load() && n.mu.TryLock(); done {
		n.doAndUnlock(now, f)
	}
	return done
}

func (n *Node) doAndUnlock(now Instant, f func(now Instant)) {
	var room [64]*Charge
	done := n.run(now, f, room[:0])
	n.mu.sendRunner() // so that the next errands do not wait for this one's writes and callers
	n.unlocked()
	for _, ch := range done {
		ch.Done()
	}
}

func (n *Node) setTime(now Instant) Instant {
	n.awake = max(n.awake, now.Awake)
	if now.Awake = n.awake; n.bank != nil {
		n.bank.setTime(now)
	}
	n.now = now
	return now
}

// run runs f, or errands if there is none. It returns the charges that have their outcomes, without the lock.
func (n *Node) run(now Instant, f func(now Instant), done []*Charge) []*Charge {
	defer n.mu.Mutex.Unlock()
	if f == nil {
		n.runErrands(true)
	} else {
		f(n.setTime(now))
	}
	for {
		if n.bank != nil {
			n.bank.notePace(n.mu.isWanted.Load())
			n.bank.settle()
		}
		if !n.teller.out.empty() {
			(*loopback)(n).Send(n.post.Bank.ID, n.teller.out.take(head{to: forBank, epoch: n.book.Epoch(), tenure: n.post.Tenure}))
		}
		if n.inbox.len() == 0 {
			break
		}
		for n.inbox.len() > 0 {
			msg := n.inbox.pop()
			if err := n.dispatch(n.self, msg, n.now); err != nil {
				panic("bank: a node cannot read its own message")
			}
			n.spare = append(n.spare, msg[:0])
		}
	}
	for i, ch := range n.teller.done {
		if n.teller.done[i] = nil; ch.ends != 0 {
			done = append(done, ch)
		}
	}
	n.teller.done = n.teller.done[:0]
	return done
}

// withPurse runs f with the purse's lock too.
func (n *Node) withPurse(f func()) {
	n.purse.mu.Lock()
	defer n.purse.mu.Unlock()
	f()
}

// loopback is a node as the host of its own bank.
type loopback Node

func (l *loopback) Send(to book.NodeID, msg []byte) {
	if to != l.self.ID {
		l.stats.Sent.add(msg)
		l.host.Send(to, msg)
		return
	}
	var room []byte
	if last := len(l.spare) - 1; last >= 0 {
		room, l.spare = l.spare[last], l.spare[:last]
	}
	l.inbox.push(append(room, msg...))
}

func (l *loopback) Mail(region int, msg []byte) {
	l.stats.Mailed.add(msg)
	l.host.Mail(region, msg)
}

func (l *loopback) Propose(c *nodev1.BankCommand) { l.host.Propose(c) }

// Fetch starts to bring what charges of some accounts will touch into the cache.
func (n *Node) Fetch(accounts []uint32) {
	n.purse.mu.Lock()
	n.purse.fetch(accounts)
	n.purse.mu.Unlock()
}

// Charge pays for a call or refuses it, unless the outcome is Hops. It never waits for another process, and needs only now.Wall.
func (n *Node) Charge(ch *Charge, now Instant) { n.ChargeAll([]*Charge{ch}, now) }

// ChargeAll is Charge for each of some calls, with each lock taken once.
func (n *Node) ChargeAll(charges []*Charge, now Instant) {
	anyHops := false
	n.purse.mu.Lock()
	n.purse.fetchSlots(charges)
	for _, ch := range charges {
		n.purse.charge(ch, now.Wall)
		anyHops = anyHops || ch.Outcome == Hops
	}
	hasManyChits := len(n.purse.chits.list) >= 2*chitsTogether
	n.purse.mu.Unlock()
	if anyHops && n.isBank.Load() {
		n.try(now, func(now Instant) { n.hopAtOnce(charges, now) })
	}
	if hasManyChits { // a whole beat's would keep the bank from its hops
		n.try(now, func(Instant) { n.withPurse(n.teller.sendChits) })
	}
}

// hopAtOnce has the node's own bank pay for those of some charges that its purse could not.
func (n *Node) hopAtOnce(charges []*Charge, now Instant) {
	if n.bank == nil || n.teller.session != welcomed {
		return
	}
	n.withPurse(func() {
		for _, ch := range charges {
			if ch.Outcome == Hops {
				ch.ends = 0
				n.teller.send(ch, now, true)
			}
		}
	})
}

// Hop asks the bank to pay for some charges, in one message. Each one's Done is called once, within HopTimeout, and perhaps before Hop returns.
// Until then it belongs to the node. Any call of the node may be the one that calls Done, with no lock of the node's held.
func (n *Node) Hop(charges []*Charge, now Instant) {
	if !n.try(now, func(now Instant) { n.hop(charges, now) }) {
		n.mu.leaveHops(charges, now)
	}
}

func (n *Node) hop(charges []*Charge, now Instant) {
	n.withPurse(func() {
		n.stats.Hops += uint64(len(charges))
		for _, ch := range charges {
			ch.ends, ch.isPrepaid = now.Awake+HopTimeout, false // it may have been an earlier call's, and not have been given to Charge since
			n.teller.send(ch, now, false)
		}
	})
}

// Apply takes in an update of the book.
func (n *Node) Apply(u *nodev1.BookUpdate, now Instant) {
	n.doFirst(now, func(now Instant) {
		var changes book.Changes
		n.withPurse(func() { changes = n.book.Apply(u); n.purse.forget(changes) })
		n.follow(changes, now)
	})
}

// Install replaces the book with a later one.
func (n *Node) Install(b *book.Book, now Instant) {
	n.do(now, func(now Instant) {
		changes := book.Changes{All: true, Posts: true, Lowered: true, Epoch: b.Epoch() != n.book.Epoch()}
		n.withPurse(func() {
			b.SetHorizon(n.book.Epoch(), n.book.Horizon())
			n.book, n.purse.book = b, b
			n.purse.forget(changes)
		})
		if n.bank != nil {
			n.bank.book = b
		}
		n.follow(changes, now)
	})
}

// SetHorizon lets the node act up to a time, on the book that it has.
func (n *Node) SetHorizon(epoch uint64, t book.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.withPurse(func() {
		n.book.SetHorizon(epoch, t)
		n.purse.horizon = n.book.Horizon()
	})
}

// SetAddress says where the region's other gates reach this one.
func (n *Node) SetAddress(address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Address = address
}

func (n *Node) follow(changes book.Changes, now Instant) {
	region, ok := n.book.Region(n.regionName)
	if changes.Epoch || n.region >= 0 && region != n.region {
		n.startAfresh()
	}
	if ok {
		n.region = region
		n.withPurse(func() { n.purse.region = region })
		if post := n.book.Post(region); post.Tenure != n.post.Tenure {
			n.enterTenure(post, now)
		} else {
			n.post = post
		}
	}
	if n.bank != nil {
		n.bank.follow(changes)
	}
	for _, l := range n.links {
		for l.early.len() > 0 && !n.isEarly(*l.early.front()) {
			l.earlyBytes -= len(*l.early.front())
			_ = n.dispatch(l.Node, l.early.pop(), now) // a peer that sends nonsense will again
		}
	}
}

// startAfresh drops every unit. A new epoch has closed their windows, or the node's region has been retired and another has its index.
func (n *Node) startAfresh() {
	n.bank, n.estate, n.standby, n.region, n.post = nil, nil, standby{}, -1, noPost
	n.isBank.Store(false)
	n.withPurse(func() {
		t := &n.teller
		t.endForGood()
		t.empty()
		t.stocked, t.lastNotice, t.latest, t.lastTopUp = false, 0, 0, 0
	})
}

func (n *Node) enterTenure(post *book.Post, now Instant) {
	n.stats.Tenures++
	n.findEstate(post)
	inherited, deposed := n.inheritance(post), n.post.Bank.ID
	if n.post, n.bank = post, nil; inherited != nil && !n.closed {
		n.bank = newBank(n, inherited, post)
		n.bank.resumeBackups(n, post)
		n.bank.unseat(deposed) // it is most likely dead, so its seat is not worth waiting for
	}
	n.standby = n.keptStandby(post, now)
	if n.isBank.Store(n.bank != nil); n.bank != nil {
		n.bank.setTime(now)
	}
	n.restartSession(now)
}

func (n *Node) restartSession(now Instant) {
	n.withPurse(func() {
		for _, ch := range n.teller.endSession(n.bank != nil || n.link(n.post.Bank.ID) != nil) {
			n.teller.send(ch, now, false)
		}
		n.teller.greet(now)
	})
}

func (n *Node) link(id book.NodeID) *link {
	if i := slices.IndexFunc(n.links, func(l *link) bool { return l.ID == id }); i >= 0 {
		return n.links[i]
	}
	return nil
}

// IsBank takes no lock.
func (n *Node) IsBank() bool { return n.isBank.Load() }

// Bank returns the node that the host should keep a link to. Its ID is zero if there is none.
func (n *Node) Bank() book.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.post.Bank
}

// LinkUp says that there is a new link to a node of the region, in place of any other.
func (n *Node) LinkUp(peer book.Node, now Instant) {
	n.do(now, func(now Instant) {
		n.dropLink(peer.ID, now)
		if n.links = append(n.links, &link{Node: peer}); peer.ID == n.post.Bank.ID {
			n.restartSession(now)
		}
	})
}

// LinkDown says that a link has ended.
func (n *Node) LinkDown(peer book.NodeID, now Instant) {
	n.do(now, func(now Instant) { n.dropLink(peer, now) })
}

func (n *Node) dropLink(peer book.NodeID, now Instant) {
	if n.link(peer) == nil {
		return
	}
	n.links = slices.DeleteFunc(n.links, func(l *link) bool { return l.ID == peer })
	if n.bank != nil {
		n.bank.linkDown(peer)
	} else if peer == n.post.Bank.ID {
		n.restartSession(now)
		n.loseBank(now)
	}
}

// Receive takes a message from a link. If it fails, perhaps for an earlier message, the host should close that link.
func (n *Node) Receive(from book.NodeID, msg []byte, now Instant) (err error) {
	if !n.try(now, func(now Instant) { err = n.receive(from, msg, now) }) {
		n.mu.leaveMessage(from, msg, now)
	}
	return err
}

func (n *Node) receive(from book.NodeID, msg []byte, now Instant) error {
	l := n.link(from)
	switch {
	case l == nil:
		return nil
	case l.err != nil:
	case l.early.len() == 0 && !n.isEarly(msg):
		l.err = n.dispatch(l.Node, msg, now)
	case l.early.len() < mostEarly && l.earlyBytes+len(msg) <= mostEarlyBytes:
		l.earlyBytes += len(msg)
		l.early.push(slices.Clone(msg))
	default:
		l.err = errBehind
	}
	return l.err
}

// isEarly reports whether a message from a link is of accounts, or of a tenure, that the book has yet to hear of.
func (n *Node) isEarly(msg []byte) bool {
	h, _, _ := readHead(msg)
	return h.epoch == n.book.Epoch() && (h.needs > n.book.Latest() || h.tenure > n.post.Tenure)
}

func (n *Node) dispatch(from book.Node, msg []byte, now Instant) (err error) {
	h, records, err := readHead(msg)
	switch isBank := from.ID == n.post.Bank.ID; {
	case err != nil || n.closed || h.epoch != n.book.Epoch() || h.tenure != n.post.Tenure:
	case h.to == forBank && n.bank != nil:
		n.bank.fetch(n.skim(records))
		n.bank.fetchSubjects(n.skimmer.subjects)
		err = n.bank.receive(from, records)
	case h.to == forPurse && isBank:
		accounts := n.skim(records)
		n.toldAt = now.Awake
		n.withPurse(func() {
			n.purse.fetchAll(accounts)
			err = n.teller.receive(records, n.post.Line, now)
			n.teller.sendUnsent(now)
		})
	case h.to == forBackup && isBank && n.bank == nil:
		err = n.receiveFlush(records, now)
	}
	return err
}

// ReceiveMail takes a message from the bank of another region.
func (n *Node) ReceiveMail(fromRegion int, msg []byte, now Instant) (err error) {
	h, records, err := readHead(msg)
	n.doFirst(now, func(Instant) {
		if err == nil && n.bank != nil && h.epoch == n.book.Epoch() && h.needs <= n.book.Latest() && uint(fromRegion) < book.MaxRegions {
			err = n.bank.receiveMail(fromRegion, h, records)
		}
	})
	return err
}

// Tick does what is due, and returns how long after it the next should come. A bank works in slices, so that may be no time at all.
func (n *Node) Tick(now Instant) (next time.Duration) {
	more, isWorking := false, false
	n.doFirst(now, func(now Instant) {
		n.withPurse(func() { more = n.teller.tick(now) })
	})
	var lead book.Time
	n.doFirst(now, func(now Instant) {
		n.runErrands(true) // between a beat's slices
		if lead = tuning.ReportLead; n.bank != nil {
			if isWorking = n.bank.work(); isWorking {
				return
			}
			lead = 0
			n.bank.retires = n.teller.departure == departed
			more = n.bank.tick() || more
		}
		n.tendPost(now)
		n.tendEstate(now)
		if next = tuning.Beat; n.self.Keeper && n.bank == nil {
			next = heartbeat / 2
		}
	})
	if isWorking {
		return 0
	} else if more {
		return time.Millisecond
	}
	return next - time.Duration(now.Wall+lead)%(next/time.Millisecond)*time.Millisecond // all gates tick together, just before their bank
}

// Serves reports whether the node is its region's bank, and has gates.
func (n *Node) Serves() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bank != nil && n.bank.serves()
}

// Ready reports whether a gate has had its part of the region's units, or a front has a bank, and the region is dealt this second's.
func (n *Node) Ready() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.teller.stocked && !(n.front && n.teller.session == welcomed) {
		return false
	}
	var secondAgo book.Time
	n.withPurse(func() { secondAgo = n.purse.latest - settlesIn })
	return n.book.DealAt(secondAgo).Lines[n.region] == n.post.Line
}

// Stop has the node give back its units, and hand over if it is the bank or a backup. Call it after the last charge.
func (n *Node) Stop(now Instant) {
	n.do(now, func(Instant) {
		n.stopping = true
		n.withPurse(n.teller.leave)
	})
}

// Stopped reports whether the process can end with no loss.
func (n *Node) Stopped() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	hasNothing := n.stopping && n.will == nil && (n.teller.line == 0 || n.teller.line != n.post.Line)
	return n.estate == nil && n.bank == nil && !n.isListed() && (n.teller.departure == departed || hasNothing)
}
