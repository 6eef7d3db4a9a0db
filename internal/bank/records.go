package bank

import (
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// This file has every record that nodes send each other, but for a backup's rows (vault.go).

type kind uint8

const (
	// From any node to its bank.
	helloKind kind = iota + 1
	ackKind
	reportKind
	hopKind
	confirmationKind
	chitsKind
	refundKind
	leavingKind   // it wants no more leases
	goodbyeKind   // it has given back all that it had
	legacyKind    // units of its last start
	unmatchedKind // a keeper's copy is not the one that the bank goes on from
	backedKind    // a backup has the flush of this number

	// From a bank to a purse.
	welcomeKind
	leaseKind
	noticeKind
	noticedKind // ends the notices of this number
	topUpKind
	receiptKind
	stockedKind
	allowanceKind
	closureKind
	waysKind
	permitKind
	quietKind // whether the bank is about to hand over
	farewellKind

	// From a bank to a backup.
	beginKind  // a new copy
	resumeKind // the version that a new bank goes on from
	rowKind
	subjectsKind // the head of a table
	debtsKind
	stakeKind
	saleKind
	seatingsKind
	batchKind
	flushKind    // the head of the vault, which ends a flush
	takeOverKind // the bank asks to be replaced

	// Between banks.
	giftsKind
	askKind
	stakeAskKind
	stakeGiftKind // in a batch of gifts
	spentKind

	namesKind // of the rows that a backup is about to be sent

	// After a migration (carried.go): from a bank to a purse, and the two answers.
	wantsCarriedKind
	carriedDebtsKind
	carriedSpansKind

	gaugeKind // between banks
	// Units in transit (transit.go): a numbered refund, and the bank's word that it has those up to a number.
	parcelKind
	takenKind

	// Settlement: from a gate to its bank and back (settling.go), to backups (stubs.go, opencalls.go), and between banks (tabs.go).
	settlingKind
	settledKind
	standingKind
	stubsKind
	firstsKind
	placeKind
	adjustmentKind
	dunKind

	// A gate that stops gives up its seat, and the bank says when it has asked for all that it needs (departure.go).
	vacateKind
	vacatedKind
	// A bank asks a gate to shorten its lease, and the gate says to what (joining.go).
	shortenKind
	shortenedKind
)

// A hello opens a session. It is repeated until it is welcomed.
type hello struct {
	session uint32
	front   bool
	stocked bool
	leaving bool
	// The node has these of the line that it last had a session with.
	line       book.Line
	lastNotice uint64
	leaseEnds  book.Time
	heirOf     book.NodeID // an earlier start of the gate, whose purse it brings
	lastParcel uint64
}

func (h *hello) code(c *coder) {
	number(c, &h.session)
	c.flags(&h.front, &h.stocked, &h.leaving)
	number(c, &h.line)
	number(c, &h.lastNotice)
	number(c, &h.leaseEnds)
	number(c, &h.heirOf)
	number(c, &h.lastParcel)
}

// A welcome answers a hello.
type welcome struct {
	session uint32
	// A stranger has units that the line does not know of, or has written off. It must drop them.
	stranger bool
}

func (w *welcome) code(c *coder) {
	number(c, &w.session)
	c.flags(&w.stranger)
}

// An ack says that a gate has acted on the notices up to a number, and that its clock had not passed a time. It is also the heartbeat.
type ack struct {
	notice uint64
	at     book.Time
	topUp  uint64 // the serial of the last that it has taken
	// stalled is the thousandths of the recent time for which it has been.
	stalled uint16
}

func (a *ack) code(c *coder) {
	number(c, &a.notice)
	number(c, &a.at)
	number(c, &a.topUp)
	number(c, &a.stalled)
}

// A report says what a gate has seen of an account since its last.
type report struct {
	account uint32
	tuning.Report
	low     bool // it wants a top-up
	isInHop bool // it was not sent, and stands for the low of a hop's item

	lot   book.Time // a window's end
	inLot float64   // how much of Used was of that window
	mark  float64   // all that it has ever taken from a bucket (rule 3)
	hold  uint16    // for how many seconds some of Used may come back
}

func (r *report) code(c *coder) {
	number(c, &r.account)
	c.flags(&r.low)
	number(c, &r.hold)
	c.units(&r.Used)
	c.units(&r.Refused)
	number(c, &r.Span)
	if number(c, &r.lot); r.lot != 0 {
		c.units(&r.inLot)
	}
	if r.low {
		c.units(&r.Left)
		c.units(&r.Space)
		c.units(&r.mark)
	}
}

// mostItems is above the number of limits that can match one call.
const mostItems = 1 << 12

// A hop asks the bank to pay for a call.
type hop struct {
	id     uint64
	at     book.Time
	again  bool // the call has been refused before, so it is no new demand
	atOnce bool // it comes from the bank's own gate, and may not wait
	items  []hopItem
}

type hopItem struct {
	account       uint32
	shadow        bool
	low           bool    // it stands for a report of running low, with nothing to count and no room for a top-up
	hold          uint16  // as in an Item
	cost, brought float64 // the gate has taken so much of the cost from its own purse

	perSubject bool
	subject    uint64
	limit      int64 // of a subject's window, by the call's policy
}

func (h *hop) code(c *coder) {
	number(c, &h.id)
	number(c, &h.at)
	c.flags(&h.again, &h.atOnce)
	length(c, &h.items, mostItems)
	for i := range h.items {
		item := &h.items[i]
		number(c, &item.account)
		c.flags(&item.shadow, &item.perSubject, &item.low)
		number(c, &item.hold)
		if c.units(&item.cost); item.perSubject {
			c.word(&item.subject)
			number(c, &item.limit)
		} else {
			c.units(&item.brought)
		}
	}
}

// A receipt answers a hop.
type receipt struct {
	id      uint64
	outcome Outcome // Paid, Empty, Unavailable, or Hops if it could not be answered at once
	items   []receiptItem
}

type receiptItem struct {
	refused bool
	kept    bool      // the bank has what the hop brought of a window, though it may not have paid
	spent   float64   // so much of the window, at least, is gone in all regions
	dryFor  book.Time // the gate should refuse such calls by itself for so long

	// For a subject, these take the place of spent and dryFor.
	perSubject bool
	isSpent    bool
	left       int64
	at         book.Time // by the bank's clock
	refillIn   book.Time
}

func (r *receipt) code(c *coder) {
	number(c, &r.id)
	number(c, &r.outcome)
	length(c, &r.items, mostItems)
	for i := range r.items {
		item := &r.items[i]
		if c.flags(&item.refused, &item.kept, &item.perSubject, &item.isSpent); item.perSubject {
			number(c, &item.left)
			number(c, &item.at)
			number(c, &item.refillIn)
		} else {
			c.units(&item.spent)
			number(c, &item.dryFor)
		}
	}
}

// A refund gives units back to the pool.
type refund struct {
	account uint32
	lot     book.Time // a window's end
	notice  uint64    // that which took a bucket's room from the gate
	units   float64
}

func (r *refund) code(c *coder) {
	number(c, &r.account)
	number(c, &r.lot)
	number(c, &r.notice)
	c.units(&r.units)
}

// A span is a time for which a gate has one of so many seats. Both ends are in it.
type span struct {
	from, until book.Time
	seats       int
}

func (s *span) code(c *coder) {
	number(c, &s.from)
	number(c, &s.until)
	number(c, &s.seats)
}

// A notice changes an account's float, or recalls a window's units, or both.
type notice struct {
	account uint32
	number  uint64
	float   float   // its time is zero if it does not change
	units   float64 // of a bucket, that come to each seat with its new room
	// Unless recall is zero, each gate gives back all but keep of the windows up to that time.
	recall book.Time
	keep   float64
}

func (n *notice) code(c *coder) {
	number(c, &n.account)
	number(c, &n.number)
	n.float.code(c)
	c.units(&n.units)
	number(c, &n.recall)
	c.units(&n.keep)
}

// A topUp sells a gate units before it needs them. With none, it only says that the pool is worth asking again.
type topUp struct {
	account uint32
	lot     book.Time // a window's end
	units   float64
	spent   float64 // as in a receiptItem
	mark    float64 // of the report that asked, for a bucket
	serial  uint64  // zero unless it is of a lasting window (transit.go)
}

func (t *topUp) code(c *coder) {
	number(c, &t.account)
	number(c, &t.lot)
	c.units(&t.units)
	c.units(&t.spent)
	c.units(&t.mark)
	number(c, &t.serial)
}

// An ask tells the other regions that one is short.
type ask struct {
	spending // of which only the account and the lot are set, unless it is dry
	tuning.Ask
	dry bool // calls are being refused, so the asker wants to know whether the window is spent
}

func (a *ask) code(c *coder) {
	a.spending.code(c)
	for _, figure := range [...]*float64{&a.Rate, &a.Held.Flow, &a.Held.Room, &a.Units.Has, &a.Units.Mean} {
		c.estimate(figure)
	}
	c.units(&a.Cost)
	c.flags(&a.dry, &a.IsSteady, &a.IsSole, &a.IsHunch)
	if c.units(&a.Size); a.Size > 0 {
		c.units(&a.Burst)
		number(c, &a.At)
	}
}

// A spending says how much of a window is gone in one region.
type spending struct {
	account uint32
	lot     book.Time
	spent   float64
	// It is settled if no gate of the region has units of the window, and none are on their way from it. left is then all that it has, or has deposited.
	settled bool
	left    float64
	gaveAt  book.Time // if it is settled, so that two words differ if units have passed through the region between them
}

func (s *spending) code(c *coder) {
	number(c, &s.account)
	number(c, &s.lot)
	c.units(&s.spent)
	if c.flags(&s.settled); s.settled {
		number(c, &s.gaveAt)
	}
	c.units(&s.left)
}

// A gift passes shares, or units, or both, to another region.
type gift struct {
	account uint32
	at      book.Time // the shares count from this time on
	deal    uint32    // that was then in force
	lent    parts     // of the giver's base
	repaid  parts     // of the receiver's
	onward  uint8     // if not zero, one more than the region that the receiver should lend those to
	lot     book.Time // a window's end
	units   float64
}

func (g *gift) code(c *coder) {
	number(c, &g.account)
	number(c, &g.at)
	number(c, &g.deal)
	g.lent.code(c)
	g.repaid.code(c)
	number(c, &g.onward)
	number(c, &g.lot)
	c.units(&g.units)
}
