package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A gate that joins or goes changes no row. Its seat's part of every float passes to the others at a time after every lease (joining.go).
// Their buckets grow then, and begin to fill, and the windows that are dealt from then on are divided among them.

const (
	// leaseTime outlasts a takeover, so that gates go on using their floats through one.
	leaseTime book.Time = 1500
	// A gate that has been silent for unseatAfter gets no more of its lease. It may have another seat when it returns.
	unseatAfter = 600 * time.Millisecond
)

// leasing has the flushes with the last change of the number of seats, and the last renewal.
type leasing struct {
	reseatedIn, renewedIn uint64
	reseatedFrom          book.Time // the first change that a backup may lack
}

// isSeatingUnbacked reports whether an heir might lease more seats for a time than the bank has kept floats back for.
func (b *bank) isSeatingUnbacked(t book.Time) bool {
	return b.reseatedIn > b.backed && t >= b.reseatedFrom
}

func (b *bank) seatOf(id book.NodeID) *seat {
	if i := slices.IndexFunc(b.seats, func(s seat) bool { return s.gate == id && !s.ends }); i >= 0 {
		return &b.seats[i]
	}
	return nil
}

// unseat sees to it that a gate gets no more of the lease that it has, nor that lease again.
func (b *bank) unseat(id book.NodeID) {
	if s := b.seatOf(id); s != nil {
		s.ends = true
	}
}

func (b *bank) wantsSeat(g *guest) bool {
	return g != nil && g.noticed && !g.leaving && b.awake-g.heardAt < unseatAfter
}

// tendSeats seats and unseats gates, and renews their leases.
func (b *bank) tendSeats() {
	b.seats = slices.DeleteFunc(b.seats, func(s seat) bool { return s.until < b.time })
	// No row has been brought past this time, by this bank or by one that has crashed.
	used := max(b.reach()+mostAhead, b.book.LatestOpening(), b.lastCrash(), b.blank)
	from, taken := max(b.leasesEnd, used)+1, 0
	for i := range b.seats {
		s := &b.seats[i]
		g := b.guest(s.gate)
		isAwaited := g == nil && b.awake-b.began < unseatAfter // by an heir
		if s.ends = s.ends || !isAwaited && !b.wantsSeat(g); !s.ends {
			taken++
		}
	}
	for _, g := range b.guests {
		if b.wantsSeat(g) && b.seatOf(g.ID) == nil && len(b.seats) < mostSeats && !b.makesRoom(g) {
			b.seats, b.leasesEnd, taken = append(b.seats, seat{gate: g.ID, from: from, until: from}), from, taken+1
			g.seatedIn, g.askedAt = b.flushed+1, 0
		}
	}
	if seats, _ := b.seatsAt(book.Never); seats != taken {
		b.reseat(from, taken)
	}
	for i := range b.seats {
		if s := &b.seats[i]; !s.ends {
			b.renew(s, b.guest(s.gate))
		}
	}
	b.renewedIn = b.flushed + 1
}

// noteLapse is called if the bank's time has passed every lease, as after a cut or a stall. No gate has had a float since.
// That must be known before any window of that time is opened, or its float would be kept back for nobody.
func (b *bank) noteLapse() {
	if seats, _ := b.seatsAt(book.Never); seats > 0 {
		b.reseat(b.leasesEnd+1, 0)
	}
}

// reseat changes the number of seats, from a time after every lease.
func (b *bank) reseat(from book.Time, seats int) {
	if len(b.seatings) == mostSeatings {
		b.seatings = b.seatings[1:]
		b.seatings[0] = seating{0, 1}
	}
	b.seatings, b.leasesEnd, b.reseated = append(b.seatings, seating{from, seats}), from, true
	if b.reseatedIn <= b.backed {
		b.reseatedFrom = from
	}
	b.reseatedIn, b.generation = b.flushed+1, max(b.generation+1, 1)
}

func (b *bank) renew(s *seat, g *guest) {
	if g == nil || g.isShortening {
		return
	}
	b.renewPastKeepers(s, g)
	s.until = max(s.until, b.time+leaseTime)
	b.leasesEnd = max(b.leasesEnd, s.until)
	b.writeSpans(&g.later, max(s.from, g.leased+1), s.until)
	g.leased = max(g.leased, s.until)
}

// writeSpans writes a lease. Both ends are in it.
func (b *bank) writeSpans(m *draft, from, until book.Time) {
	for from <= until {
		seats, changes := b.seatsAt(from)
		(&span{from, min(changes-1, until), seats}).code(m.add(leaseKind))
		from = changes
	}
}

// serves reports whether the region should be dealt units.
func (b *bank) serves() bool {
	return slices.ContainsFunc(b.guests, func(g *guest) bool { return !g.Keeper && !g.leaving && b.awake-g.heardAt < unseatAfter })
}

// A gate that is seated in the middle of a long window has none of it. So the bank sells it a little of each, before its first call.

// mostStocked is in how large a book even the accounts with no row are stocked. Beyond that most are idle, and a first call hops.
const mostStocked = 1 << 19

type stockState uint8

const (
	unstocked stockState = iota
	beingStocked
	stocked
)

type stocking struct {
	isStocking  bool
	nextToStock uint32
	stockedBy   book.Time // by when the seats have begun, and other regions should have answered what stocking has asked of them
}

// stock takes a step in stocking the gates that are new, and reports whether it can take another at once.
func (b *bank) stock() (more bool) {
	if b.isQuiet {
		return false
	} else if !b.isStocking && !b.beginStocking() || b.flushed > b.backed {
		return b.isStocking
	}
	var gates []*guest
	var seated []book.Time
	for _, g := range b.guests {
		if s := b.seatOf(g.ID); g.stock == beingStocked && s != nil && !g.leaving {
			gates, seated = append(gates, g), append(seated, s.from)
		} else if g.stock == beingStocked {
			g.stock = unstocked
		}
	}
	for sold, end := 0, min(b.nextToStock+32*sweepStep, b.book.Size()); sold < sweepStep && b.nextToStock < end; b.nextToStock++ {
		if a := b.book.Account(b.nextToStock); a != nil && isLasting(a) && (b.book.Size() <= mostStocked || b.rows.find(b.nextToStock) != nil) {
			b.stockWith(b.nextToStock, gates, seated)
			sold++
		}
	}
	more = b.nextToStock < b.book.Size() && len(gates) > 0
	if b.isStocking = more || b.time < b.stockedBy; !b.isStocking {
		for _, g := range gates {
			g.stock = stocked
			g.later.add(stockedKind)
		}
	}
	return more
}

func (b *bank) beginStocking() bool {
	if b.book.DealAt(b.time).Lines[b.region] != b.line {
		return false
	}
	for _, g := range b.guests {
		hasHorizon := g.acked.at+shortLease >= b.time // or else it could open no window, and would drop the units
		if s := b.seatOf(g.ID); g.stock == unstocked && s != nil && hasHorizon {
			g.stock, b.isStocking, b.nextToStock, b.stockedBy = beingStocked, true, 0, max(b.stockedBy, s.from)
		}
	}
	return b.isStocking
}

func (b *bank) stockWith(id uint32, gates []*guest, seated []book.Time) {
	e, ok := b.entry(id)
	r, hasTerms := b.book.RegimeAt(id, b.time)
	if !ok || !hasTerms {
		return
	}
	p := &e.latest
	if p.had == 0 && !e.IsLong() { // the window opened before the line began, and no reserve has made up for that
		b.review(e)
		b.stockedBy = max(b.stockedBy, b.time+stillFor)
	}
	seats, _ := b.seatsAt(book.Never)
	units := seatPart(usualFloat(e.Account, &r, book.Share{Flow: p.left}), seats, e.Account, &r).Flow
	for i, g := range gates {
		if units > 0 && units <= p.left && seated[i] > p.dealtAt {
			b.sell(g, e, p, units, 0)
		}
	}
}
