package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/debts"
	"github.com/tollgate/tollgate/internal/bank/tuning"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A vault is all that a line knows which is not in the log. A backup has a copy, and an heir goes on from that.
type vault struct {
	// known is the size of the book, as of the last flush that a backup has read. It is zero in any other vault.
	known uint32

	rows    sparse[row]
	named   [mostNamed]uint32 // room to work in
	fetches []prefetch.Address

	subjects paged[*subjects]
	memory   *debts.Memory
	stakes   stakeRows
	copied   []copiedDebt // room to work in

	tabs      sparse[tab]
	stubs     stubs
	openCalls openCalls

	holders    []holder
	lostGateAt book.Time // when one was last written off
	seatings   []seating // in order
	seats      []seat
	// Gates that have stopped left these (departure.go), and none is later than vacantUntil.
	vacancies   []vacancy
	vacantUntil book.Time
	parked      []parkedSales // receipts.go
	peers       [book.MaxRegions]peer

	version   version // of the last flush
	lastFloat uint64  // the latest notice that changed a float
	leasesEnd book.Time
	// The bank may sell from fleeting pools up to sellsUntil, and tell no backup. If exact is set it does not.
	sellsUntil book.Time
	exact      bool
	// blank is the latest time that any earlier bank may have sold. Fleeting pools have nothing from before it. It rises with every crash.
	blank      book.Time
	crashes    []book.Time // the sellsUntil of every bank that has crashed, and the end of every permit that was lost, up to mostCrashes, in order
	hasPermits bool        // gates may have paid for subjects unknown to the bank (allowances.go)
	isAlone    bool        // the bank has lately heard from no gate or front but its own

	// If the line follows another, nobody knows what subjects spent before countsFrom, when it was first dealt.
	followsALine bool
	countsFrom   book.Time
	brought      brought // carried.go
}

// A holder is a gate that may have units of the line's.
type holder struct {
	gate    book.NodeID
	name    uint64      // a hash. A later gate of the same name shows that this one has died.
	heir    book.NodeID // such a gate, if it is giving this one's units back
	vacated vacancy     // only its number and its after, once it has given up its seat

	heardAt time.Duration // backups do not have this
}

// A row is a line's part of one account. Its fields are in three groups, so that most work fetches only some of its cache lines:
// a hop on a bucket that is not short needs only the first group and the start of the second, and a backup only the second.
type row struct {
	// Backups do not have these.
	demand      tuning.Demand
	tap         tap
	spilt       spill
	flush       uint64 // that which has the last change of its pools
	generation  uint32 // the bank's, when the row last had what the log has granted, or a bucket's tap was worked out
	isDirty     bool
	isDue       bool // for a review
	isOverdrawn bool
	hasTab      bool       // backups do have this one
	slack       slackState // and this (slack.go)
	unbacked    float32    // what has been sold of the slack

	created uint64    // as in the account; zero if it has never been used
	blank   book.Time // the vault's, when the row was last used
	// Of a window: the latest that has been opened, and the one before. A bucket has only the latest's level.
	latest, earlier pile
	// The gates have either of these floats. They differ only while a notice is on its way.
	float, was float
	notice     uint64 // that which set the float
	advance    advance
	loans      loans

	// Backups do not have these either.
	sharesFlush    uint64 // that which has the last change of its loans or float
	gaveAt, drewAt book.Time
	given          given // of a bucket (levels.go)
	news           uint32
}

// A pile is the pool of one window.
type pile struct {
	level             // asOf is the window's end, and zero if there is no such window
	dealtAt book.Time // as book.Opening has it
	// had is all that the line has been dealt, drawn and been given, less what it has given and deposited. What is not left has gone to gates.
	had              float64
	used             float64 // by the gates' reports, and by hops
	drawn, deposited int64   // totals
	vacancies        uint32  // the number of the last that it was opened with (departure.go)
	shifted          uint16  // a bit for each region whose loans have since changed for later windows only
	isBlank          bool    // an earlier bank may have sold all that the line had, or was yet to take in

	// Backups do not have these.
	gates holding
	// unconfirmed is the part of used whose receipts gates may yet give up (receipts.go). A hop has waited for that, if isAwaited is set.
	isAwaited   bool
	unconfirmed float64
	recall      uint64 // the notice, while the gates' units are being recalled
	// Backups take till to be gone from left, once they have the flush tillFrom. So the bank can sell that much and not wait for them.
	till     float64
	tillFrom uint64
}

// holding says whether gates have units of a window.
type holding uint8

const (
	mayHold holding = iota
	recalled
	holdNone
)

// A seating says how many seats there are from a time on.
type seating struct {
	from  book.Time
	seats int
}

// A seat is a gate's right to its part of every float, for a time.
type seat struct {
	gate        book.NodeID
	from, until book.Time
	ends        bool // it is never renewed
}

// A peer is another region's line.
type peer struct {
	line     book.Line
	received uint64  // the number of the last batch of gifts that has been taken from it
	sent     uint64  // and made for it
	unacked  []batch // the last so many of those
}

type batch struct {
	gifts  []byte
	needs  uint64
	madeAt book.Time // no gift of it is earlier; zero for an heir
	flush  uint64    // it leaves once the backups have this one
}

// These bound what a damaged file, or a bank whose key is stolen, can make a node allocate.
const (
	mostAccounts = 1 << 28
	// accountsAhead is more than the log can make while a backup's feed lags by a lease.
	accountsAhead  = 1 << 17
	mostGiftsBytes = 64 << 20 // that one region has yet to acknowledge
	// mostSubjectBytes is a quarter above the highest setting that a bank can have.
	mostSubjectBytes = 5 << 30
)

// refuses reports whether an account that is being read cannot exist.
func (v *vault) refuses(c *coder, id uint32) bool {
	return id >= mostAccounts || c.reading && v.known != 0 && id >= v.known+accountsAhead
}

func (v *vault) codeRow(c *coder, id uint32) {
	if number(c, &id); v.refuses(c, id) {
		c.fail()
		return
	}
	r := v.rows.at(id)
	number(c, &r.created)
	r.earlier.code(c)
	r.latest.code(c)
	r.float.code(c)
	r.was.code(c)
	r.advance.code(c)
	number(c, &r.notice)
	number(c, &r.blank)
	r.loans.code(c)
	isSlack := r.slack == hasSlack
	if c.flags(&isSlack); c.reading {
		if r.slack = noSlack; isSlack {
			r.slack = hasSlack
		}
	}
	v.codeTab(c, id, r)
}

// mostNamed rows are named before they are sent, so that both sides can fetch them together.
const mostNamed = 32

// codeNames names the rows that follow.
func (v *vault) codeNames(c *coder, ids []uint32) {
	length(c, &ids, mostNamed)
	for i := range ids {
		number(c, &ids[i])
	}
	v.fetchBacked(ids)
}

func (p *pile) code(c *coder) {
	if number(c, &p.asOf); p.asOf == 0 {
		*p = pile{}
		return
	}
	p.till = min(p.till, max(p.left, 0))
	left := p.left - p.till
	if c.units(&left); c.reading {
		p.left = left
	}
	number(c, &p.dealtAt)
	c.units(&p.had)
	c.signed(&p.used) // a refund may come before its gate's report
	number(c, &p.drawn)
	number(c, &p.deposited)
	number(c, &p.vacancies)
	number(c, &p.shifted)
	c.flags(&p.isBlank)
}

// mostSeatings bounds a line's memory of its seats. Of the time before them it assumes that every float was taken.
const mostSeatings = 4096

func (v *vault) codeSeatings(c *coder) {
	length(c, &v.seatings, mostSeatings)
	for i := range v.seatings {
		number(c, &v.seatings[i].from)
		number(c, &v.seatings[i].seats)
	}
	codeVacancies(c, &v.vacancies)
	v.noteVacancies()
}

// codeBatch adds a batch to a backup's copy. The head that follows says how many are still unacknowledged.
func (v *vault) codeBatch(c *coder, region int, b batch) {
	if number(c, &region); region >= book.MaxRegions {
		c.fail()
		return
	}
	number(c, &b.needs)
	if c.bytes(&b.gifts); c.reading {
		v.peers[region].unacked = append(v.peers[region].unacked, batch{gifts: slices.Clone(b.gifts), needs: b.needs})
		size := 0
		for _, held := range v.peers[region].unacked {
			size += len(held.gifts)
		}
		if size > mostGiftsBytes || len(v.peers[region].unacked) > 2*mostUnacked {
			c.fail()
		}
	}
}

// read applies a record to a copy.
func (v *vault) read(k kind, c *coder) {
	switch k {
	case namesKind:
		v.codeNames(c, v.named[:0])
	case rowKind:
		v.codeRow(c, 0)
	case subjectsKind:
		v.readSubjects(c)
	case stakeKind:
		v.readStake(c)
	case debtsKind:
		v.readDebts(c)
	case adjustmentKind:
		v.readAdjustment(c)
	case stubsKind:
		v.stubs.readPage(c)
	case firstsKind:
		v.stubs.readFirsts(c)
	case placeKind:
		v.openCalls.read(c)
	case saleKind:
		v.readSale(c)
	case seatingsKind:
		v.codeSeatings(c)
	case batchKind:
		v.codeBatch(c, 0, batch{})
	default:
		c.fail()
	}
}

// writeBeginning writes what a copy needs before its first flush.
func (v *vault) writeBeginning(m *draft) {
	v.codeSeatings(m.add(seatingsKind))
	for region := range v.peers {
		for _, unacked := range v.peers[region].unacked {
			v.codeBatch(m.add(batchKind), region, unacked)
		}
	}
}

// A cursor is how far a copy has come.
type cursor struct {
	account           uint32
	segment, segments int // of that account's subjects
	stubs             stubCursor
	places            book.Time
	stake             uint32
}

func (v *vault) size() uint32 { return max(v.rows.size(), v.subjects.size()) }

// isCopied reports whether a copy has come to the end.
func (v *vault) isCopied(at *cursor) bool {
	return at.account >= v.size() && at.places == book.Never && at.stake >= v.stakes.made
}

// writeNext writes the next accounts of a copy, until the message has so many bytes.
func (v *vault) writeNext(m *draft, at *cursor, bytes int) {
	if v.stubs.writeNext(m, &at.stubs, bytes); at.stubs.minute == book.Never && at.places != book.Never {
		v.openCalls.writeNext(m, &at.places, bytes)
	}
	v.writeStakes(m, &at.stake, bytes)
	for end := min(at.account+8*sweepStep, v.size()); at.account < end && len(m.b) < bytes; {
		if r := v.rows.find(at.account); r != nil && r.created != 0 && at.segment == 0 {
			v.codeRow(m.add(rowKind), at.account)
		}
		if s := v.subjects.find(at.account); s != nil && *s != nil {
			if segments := (*s).debts.Segments(); segments != at.segments {
				at.segment, at.segments = 0, segments
			}
			v.writeSegment(m, *s, at.segment)
			if at.segment++; at.segment < at.segments {
				continue
			}
		}
		at.account, at.segment, at.segments = at.account+1, 0, 0
	}
}

const mostSeats = 1 << 12

func (v *vault) codeHead(c *coder) {
	v.version.code(c)
	number(c, &v.lastFloat)
	number(c, &v.leasesEnd)
	number(c, &v.sellsUntil)
	number(c, &v.blank)
	number(c, &v.countsFrom)
	number(c, &v.lostGateAt)
	c.flags(&v.exact, &v.followsALine, &v.hasPermits, &v.isAlone)
	v.brought.code(c)
	length(c, &v.crashes, mostCrashes)
	for i := range v.crashes {
		number(c, &v.crashes[i])
	}
	length(c, &v.holders, mostSeats)
	for i := range v.holders {
		number(c, &v.holders[i].gate)
		c.word(&v.holders[i].name)
		number(c, &v.holders[i].heir)
		v.holders[i].vacated.code(c)
	}
	length(c, &v.seats, mostSeats)
	for i := range v.seats {
		s := &v.seats[i]
		number(c, &s.gate)
		number(c, &s.from)
		number(c, &s.until)
		c.flags(&s.ends)
	}
	for i := range v.peers {
		p := &v.peers[i]
		unacked := len(p.unacked)
		number(c, &p.line)
		number(c, &p.received)
		number(c, &p.sent)
		if number(c, &unacked); unacked > len(p.unacked) {
			c.fail()
			return
		}
		p.unacked = slices.Delete(p.unacked, 0, len(p.unacked)-unacked)
	}
}

// seatsAt returns how many seats there are at a time, and when that changes.
func (v *vault) seatsAt(t book.Time) (seats int, until book.Time) {
	until = book.Never
	for _, s := range slices.Backward(v.seatings) {
		if s.from <= t {
			return s.seats, until
		}
		until = s.from
	}
	return 0, until
}
