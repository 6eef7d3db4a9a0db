package bank

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A bank is one tenure of a line. The node's lock guards it. Each thing that it is told is acted on, and then
// settle sends what may leave.
type bank struct {
	*vault
	host      Host
	stats     *Stats // the node's
	broken    func(error)
	book      *book.Book
	self      book.Node
	region    int
	line      book.Line
	tenure    uint32
	tolerance book.Time

	time       book.Time // never falls, and never passes the horizon; zero until there is one
	notBefore  book.Time // the last bank's time, so that an heir whose clock is behind opens no window again
	awake      time.Duration
	began      time.Duration
	awaitsSeal bool   // as a keeper that follows a crash; it does nothing meanwhile (keepers.go)
	generation uint32 // rises when every row must look at its reserve again; never zero
	// A gate that follows a crash knows how little was sold of the buckets that had a slack, and had been used since blankBefore.
	trustsSlack bool
	blankBefore book.Time
	guests      []*guest
	lastDivided division // since one trade divides its account half a dozen times
	beatAt      time.Duration

	replication // backups.go
	notices     // notices.go
	sales       // sales.go
	stocking    // seats.go
	leasing
	quieting    // quiet.go
	shipping    // transit.go
	trade       // mail.go
	reserves    // reserve.go
	counting    // subjects.go
	allowing    // allowances.go
	reporting   // reports.go
	working     // work.go
	gathering   // carried.go
	watching    // watch.go
	settlements // settlements.go
}

// A guest is a node of the region that has a session with the bank.
type guest struct {
	book.Node
	session uint32
	front   bool
	leaving bool
	heardAt time.Duration

	acked    ack
	leased   book.Time // the end of the last span that it has been sent
	seatedIn uint64    // the flush that has its session and its seat
	stock    stockState
	noticed  bool // it is sent notices, since it may hold units

	sales   queue[sale] // that it has yet to confirm
	transit *bankTransit
	permit  permitting
	vacating
	shortening

	out   draft            // leaves at once
	later draft            // leaves once the backups have the next flush
	held  queue[heldDraft] // in order
	spare [][]byte
}

type heldDraft struct {
	draft
	flush uint64
}

func newBank(n *Node, v *vault, post *book.Post) *bank {
	b := &bank{
		vault: v, host: (*loopback)(n), stats: &n.stats, broken: n.broken, book: n.book, self: n.self, region: n.region, line: post.Line, tenure: post.Tenure,
		tolerance: n.purse.tolerance, generation: 1, began: n.awake, awake: n.awake,
	}
	if b.allowAbove = n.allowAbove; v.hasPermits && v.sellsUntil-1 > v.lastCrash() {
		v.noteCrash(v.sellsUntil - 1) // for the gates' chits
	}
	v.hasPermits = false
	if !v.exact && v.sellsUntil > v.lastCrash() {
		b.blankBefore, b.trustsSlack = v.blank, !n.self.Keeper
		v.blank = max(v.blank+1, v.sellsUntil-poolsStop)
		v.noteCrash(v.sellsUntil)
	}
	b.awaitsSeal = !v.exact && n.self.Keeper && post.Continues
	for i := range v.holders {
		v.holders[i].heardAt = n.awake
	}
	v.exact, b.notBefore = false, v.sellsUntil-sellsAhead-3*b.tolerance
	b.lastNotice = uint64(post.Tenure) << 40 // a recall's number may have reached gates and no backup
	b.shipping = shipping{map[book.NodeID]*bankTransit{}, b.lastNotice}
	b.inheritNotices()
	b.inheritMail()
	b.inheritSales()
	b.inheritDebts()
	b.sweepReserves()
	b.followWatches(book.Changes{All: true})
	return b
}

func (v *vault) lastCrash() book.Time {
	if len(v.crashes) == 0 {
		return 0
	}
	return v.crashes[len(v.crashes)-1]
}

func (b *bank) setTime(now Instant) {
	if b.awake = now.Awake; b.awaitsSeal {
		if b.allowForLastBank(); b.awaitsSeal {
			return
		}
	}
	b.time = max(b.time, min(max(now.Wall, b.notBefore), b.book.Horizon()))
	if b.leasesEnd < b.time && b.book.Post(b.region).Line == b.line { // an estate may not know of the last leases
		b.noteLapse()
	}
	if b.tookOver == 0 && (b.countsFrom != 0 || b.stakes.made > 0) && b.flushed == 0 {
		b.tookOver = b.time
	}
	if b.micros = max(b.micros, micros(b.time)*1000); now.Wall == b.time {
		b.micros = max(b.micros, micros(b.time)*1000+micros(now.Micros))
	}
}

func (b *bank) head(to party) head { return head{to: to, epoch: b.book.Epoch(), tenure: b.tenure} }

func (b *bank) guest(id book.NodeID) *guest {
	if i := slices.IndexFunc(b.guests, func(g *guest) bool { return g.ID == id }); i >= 0 {
		return b.guests[i]
	}
	return nil
}

// receive takes a message from a node of the region.
func (b *bank) receive(from book.Node, records []byte) error {
	if b.awaitsSeal {
		return nil // hellos are repeated
	}
	g, c := b.guest(from.ID), reader(records)
	for k := c.next(); k != 0; k = c.next() {
		if k == helloKind {
			var h hello
			if h.code(&c); !c.failed && (g == nil || g.session != h.session) {
				g = b.welcome(from, &h)
			}
			continue
		} else if k == backedKind {
			var flush uint64
			number(&c, &flush)
			b.takeBacked(from.ID, flush)
			continue
		} else if k == unmatchedKind {
			b.loseBackup(from.ID)
			continue
		} else if g == nil {
			break
		}
		switch k {
		case ackKind:
			g.acked.code(&c)
			g.transit.forgetTopUps(g.acked.topUp)
		case reportKind:
			var r report
			r.code(&c)
			if b.takeReport(&r); r.hold != 0 {
				b.takeHeld(g, &r)
			}
		case settlingKind:
			b.takeSettling(g, &c)
		case hopKind:
			if b.hop.code(&c); !c.failed && g.transit.admits(b.hop.id) {
				if b.takeHop(g, &b.hop); g.ID != b.self.ID {
					b.stats.HopsAnswered++
				}
			}
		case chitsKind:
			if b.chits.code(&c); !c.failed {
				b.takeChits(g, &b.chits)
			}
		case confirmationKind:
			if b.confirmation.code(&c); !c.failed {
				b.takeConfirmation(g, &b.confirmation)
			}
		case refundKind:
			var r refund
			if r.code(&c); g.noticed {
				b.takeRefund(g, g.ID, &r)
			}
		case parcelKind:
			var p parcel
			if p.code(&c); !c.failed && g.noticed {
				b.takeParcel(g, &p)
			}
		case legacyKind:
			b.takeLegacy(g, &c)
		case carriedDebtsKind:
			b.takeCarriedDebts(&c)
		case carriedSpansKind:
			b.takeCarriedSpans(from.ID, &c)
		case leavingKind:
			g.leaving = true
		case shortenedKind:
			var until book.Time
			if number(&c, &until); !c.failed {
				b.takeShortened(g, until)
			}
		case vacateKind:
			var seat []vacancy
			if codeVacancies(&c, &seat); !c.failed {
				b.takeSeat(g, seat)
			}
		case goodbyeKind:
			b.release(g.ID)
			g.later.add(farewellKind)
		default:
			c.fail()
		}
	}
	if g != nil {
		g.heardAt = b.awake
		b.topUp(g)
	}
	return c.err()
}

func (b *bank) welcome(from book.Node, h *hello) *guest {
	b.dismiss(from.ID)
	g := &guest{Node: from, session: h.session, front: h.front, leaving: h.leaving, heardAt: b.awake, noticed: !from.Keeper && !h.front}
	g.seatedIn, g.sales = b.flushed+1, b.unpark(from.ID)
	stranger := h.line != b.line || g.noticed && !b.holds(from.ID)
	if stranger {
		h.lastNotice, h.leaseEnds, h.stocked = 0, 0, false
		b.unseat(from.ID)
	}
	if h.stocked {
		g.stock = stocked
	}
	if b.guests = append(b.guests, g); g.noticed {
		b.addHolder(from, h.heirOf)
	}
	(&welcome{h.session, stranger}).code(g.out.add(welcomeKind))
	g.out.add(quietKind).flags(&b.isQuiet)
	b.askForCarried(g)
	b.resumeTransit(g, h, stranger)
	if g.leased = h.leaseEnds; g.noticed {
		b.repeatNotices(g, h.lastNotice)
	}
	b.beatAt, b.isHurried = 0, true
	return g
}

// dismiss ends a node's session. Its seat lasts as long as its lease.
func (b *bank) dismiss(id book.NodeID) {
	if g := b.guest(id); g != nil {
		b.guests = slices.DeleteFunc(b.guests, func(other *guest) bool { return other == g })
		b.dropWaiting(g, func(uint64) bool { return true })
		b.park(g)
		b.loseChits(g)
		b.doubtRecalls()
	}
}

func (b *bank) linkDown(id book.NodeID) {
	b.dismiss(id)
	b.loseBackup(id)
}

// follow acts on a change of the book.
func (b *bank) follow(changes book.Changes) {
	if changes.Posts {
		b.followListings()
		b.followPeers()
	}
	b.followReserves(changes)
	b.followWatches(changes)
}

// tick reports whether there is more to do at once.
func (b *bank) tick() (more bool) {
	if b.time == 0 {
		return false
	}
	if b.beatAt == 0 || b.awake-b.beatAt >= heartbeat-heartbeat/10 {
		b.beatAt = max(b.awake, 1)
		b.isAlone = !slices.ContainsFunc(b.guests, func(g *guest) bool { return g.ID != b.self.ID && !g.Keeper && b.awake-g.heardAt < unseatAfter })
		b.tendSeats()
		b.tendStalls()
		b.tendHolders()
		b.tendParked()
		b.tendTransits()
		b.tendSubjects()
		b.forgetTickets(b.time - 2*b.tolerance)
		b.tendReports()
		b.sendWatched()
		b.tendRetirement()
		b.wantsFlush = true
	}
	b.isHurried = true
	b.stirred.addAll()
	b.tendHeldHops()
	b.tendStakes()
	more = b.endWork()
	more = b.tendBackups() || more
	more = b.stock() || more
	more = b.tendVacating() || more
	more = b.tendReserves() || more
	more = b.tendWatches() || more
	more = b.tendDebts() || more
	b.tendMail()
	return more
}

// settle finishes what can be finished, and sends what may leave.
func (b *bank) settle() {
	b.tendPermits()
	b.endRounds()
	if b.stirred.any {
		changed := b.stirred
		b.stirred = stirred{}
		b.retryAsks()
		b.retryHops(&changed)
	}
	if b.slices == 0 || len(b.waiting) > 0 { // a beat's notices share a round, unless a call may be waiting for one
		b.sendNotices()
	}
	for _, g := range b.guests {
		b.hold(g)
		b.isHurried = b.isHurried || len(b.waiting) > 0 && g.held.len() > 0 && g.held.all()[g.held.len()-1].flush > b.flushed // a recall may be among those
	}
	b.flush()
	for _, g := range b.guests {
		b.sendHeld(g)
	}
	b.sendMail()
	b.sendMoves()
}

// hold puts what a guest is to have later behind the next flush.
func (b *bank) hold(g *guest) {
	if g.later.empty() {
		return
	}
	g.held.push(heldDraft{g.later, b.flushed + 1})
	if g.later, b.wantsFlush = (draft{}), true; len(g.spare) > 0 {
		g.later.b, g.spare = g.spare[len(g.spare)-1], g.spare[:len(g.spare)-1]
	}
}

func (b *bank) sendHeld(g *guest) {
	const mostSpare = 4
	for g.held.len() > 0 && g.held.front().flush <= b.backed {
		if g.out.full() {
			b.host.Send(g.ID, g.out.take(b.head(forPurse)))
		}
		held := g.held.pop()
		if g.out.join(&held.draft); len(g.spare) < mostSpare {
			g.spare = append(g.spare, held.b[:0])
		}
	}
	if !g.out.empty() {
		b.host.Send(g.ID, g.out.take(b.head(forPurse)))
	}
}

// to returns where a record for a guest goes.
func (g *guest) to(waits bool) *draft {
	if waits {
		return &g.later
	}
	return &g.out
}

func (b *bank) propose(c *nodev1.BankCommand) {
	c.Epoch = b.book.Epoch()
	b.host.Propose(c)
}
