package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// Places names some gates of one region, by their places in the roster that deals a window. A gate that stops passes
// its place to a successor, so that an edit of the limit still reaches its part of the window.
//
// The low bits are the region, and each of the others is a place. So a gate past the first 28 of its region has none, and goes as a seat.
type Places uint32

const regionBits = 4

func placeOf(g *Gate) Places {
	if bit := Places(1) << (regionBits + g.place); bit != 0 {
		return bit | Places(g.Region)
	}
	return 0
}

func (p Places) region() int { return int(p % (1 << regionBits)) }

// Empty reports whether the set names no gate.
func (p Places) Empty() bool { return p>>regionBits == 0 }

// Join returns both sets together. It fails if they share a place, or are of different regions.
func (p Places) Join(other Places) (joined Places, ok bool) {
	if p != 0 && other != 0 && (p.region() != other.region() || !(p & other).Empty()) {
		return p, false
	}
	return p | other, true
}

// Place returns a gate's own place in a window. It is zero if the gate is not dealt that window, or if that is not yet certain.
func (d *Deal) Place(a *account.Account, w account.Window, incarnation uint64) Places {
	if rosters, _ := d.candidates(a, w); len(rosters) == 1 {
		if g := rosters[0].Find(incarnation); g != nil {
			return placeOf(g)
		}
	}
	return 0
}

// Parts returns the sum of the openings of the gates at some places. While a change is not sealed, it is zero and not final.
func (d *Deal) Parts(a *account.Account, w account.Window, places Places) (units int64, final bool) {
	rosters, standings := d.candidates(a, w)
	if len(rosters) != 1 || len(standings) != 1 || places.region() >= account.MaxRegions {
		return 0, false
	}
	r, s := rosters[0], standings[0]
	share := r.Shares(a.Dealing(w), s)[places.region()]
	for _, g := range r.Regions[places.region()] {
		if !(places & placeOf(g)).Empty() {
			units += r.Part(a, s, g, share)
		}
	}
	return units, true
}

// Seats is like Places, for the parts that gates have of a window's reserve because they joined after it was dealt. It has a
// bit for the part of each region that may have returned, and then one for each newcomer.
//
// Places can name only the first gates of one region, and a gate may be left the deposits of several. So Seats has a bit for each gate of the roster too.
type Seats struct {
	// Near has the first 100 seats in two words, and the roster's first 50 gates in the third. Each word fits in a message.
	Near [3]int64
	// Far has the bits of the rest, a seat's and a gate's by turns. It is empty in most clusters.
	Far string
	// Gates has the numbers of gates that stopped before they knew which roster or weights deal the window, in four bytes each.
	// Each stands for that gate's whole opening, whatever it turns out to be.
	Gates string
}

const (
	seatsInWord = 50
	placesWord  = 2
	// MaxFarSeats is the greatest length of Seats.Far.
	MaxFarSeats = 2 * MaxGates / 8
	// MaxSeatGates is that of Seats.Gates. The openings of any more are lost.
	MaxSeatGates = 32 * numberBytes
	numberBytes  = 4
)

func (s *Seats) addFar(bit uint32) {
	far := make([]byte, max(len(s.Far), int(bit/8)+1))
	copy(far, s.Far)
	far[bit/8] |= 1 << (bit % 8)
	s.Far = string(far)
}

func (s Seats) hasFar(bit uint32) bool {
	return int(bit/8) < len(s.Far) && s.Far[bit/8]>>(bit%8)&1 != 0
}

func (s *Seats) add(bit uint32) {
	if word := bit / seatsInWord; word < placesWord {
		s.Near[word] |= 1 << (bit % seatsInWord)
	} else {
		s.addFar(2 * (bit - placesWord*seatsInWord))
	}
}

func (s Seats) has(bit uint32) bool {
	if word := bit / seatsInWord; word < placesWord {
		return s.Near[word]>>(bit%seatsInWord)&1 != 0
	}
	return s.hasFar(2 * (bit - placesWord*seatsInWord))
}

// addGate adds the gate at an index of the roster.
func (s *Seats) addGate(i int) {
	if i < seatsInWord {
		s.Near[placesWord] |= 1 << i
	} else {
		s.addFar(2*uint32(i-seatsInWord) + 1)
	}
}

func (s Seats) hasGate(i int) bool {
	if i < seatsInWord {
		return s.Near[placesWord]>>i&1 != 0
	}
	return s.hasFar(2*uint32(i-seatsInWord) + 1)
}

func (s Seats) numbers() (all []uint32) {
	for rest := []byte(s.Gates); len(rest) >= numberBytes; rest = rest[numberBytes:] {
		all = append(all, binary.BigEndian.Uint32(rest))
	}
	return all
}

func (s *Seats) addNumber(number uint32) {
	if len(s.Gates) < MaxSeatGates && !slices.Contains(s.numbers(), number) {
		s.Gates = string(binary.BigEndian.AppendUint32([]byte(s.Gates), number))
	}
}

// With returns both sets together.
func (s Seats) With(other Seats) Seats {
	for _, number := range other.numbers() {
		s.addNumber(number)
	}
	for i := range s.Near {
		s.Near[i] |= other.Near[i]
	}
	if s.Far == "" || other.Far == "" {
		s.Far += other.Far
		return s
	}
	far := make([]byte, max(len(s.Far), len(other.Far)))
	copy(far, s.Far)
	for i := range len(other.Far) {
		far[i] |= other.Far[i]
	}
	s.Far = string(far)
	return s
}

// AsSeats names some places in the way that can go with those of any other region.
// The window must be within the gate's horizon, or it might go by another roster than the gate that had the places.
func (d *Deal) AsSeats(a *account.Account, w account.Window, places Places) (s Seats, ok bool) {
	rosters, standings := d.candidates(a, w)
	if len(rosters) != 1 || len(standings) != 1 {
		return s, false
	}
	for i, g := range rosters[0].Gates {
		if g.Region == places.region() && !(places & placeOf(g)).Empty() {
			s.addGate(i)
		}
	}
	return s, true
}

// Seats returns a gate's own seats in a window.
func (d *Deal) Seats(a *account.Account, w account.Window, incarnation uint64) (s Seats) {
	rosters, _ := d.candidates(a, w)
	g := d.Known(incarnation)
	if len(rosters) != 1 || g == nil {
		return s
	}
	if listed := rosters[0].Find(incarnation); listed != nil {
		if placeOf(listed) == 0 {
			s.addGate(slices.Index(rosters[0].Gates, listed))
		}
		return s
	}
	if r := rosters[0]; g.Number > r.LastGate && g.Number-r.LastGate <= maxNewcomers {
		s.add(account.MaxRegions + g.Number - r.LastGate - 1)
	}
	for _, absent := range rosters[0].absences {
		if absent.successor == incarnation {
			s.add(uint32(absent.region))
		}
	}
	return s
}

// Undecided returns a gate by its number, if a change that is not sealed leaves its place or its part of a window open.
func (d *Deal) Undecided(a *account.Account, w account.Window, incarnation uint64) (s Seats, ok bool) {
	rosters, standings := d.candidates(a, w)
	if len(rosters) <= 1 && len(standings) <= 1 {
		return s, false
	}
	if g := d.Known(incarnation); g != nil {
		s.addNumber(g.Number)
	}
	return s, s.Gates != ""
}

// InSeats returns the units in some seats. One counts only once its gate is known to have joined, since the draws before that may have taken it.
func (d *Deal) InSeats(a *account.Account, w account.Window, s Seats) (units int64, final bool) {
	units, final = d.inBits(a, w, Seats{Near: s.Near, Far: s.Far})
	for _, number := range s.numbers() {
		opening, known := int64(0), false
		if i := slices.IndexFunc(d.rosters, func(r *Roster) bool { return r.byNumber[number] != nil }); i >= 0 {
			opening, known = d.Opening(a, w, d.rosters[i].byNumber[number].Incarnation)
		}
		units, final = units+opening, final && known
	}
	return units, final
}

func (d *Deal) inBits(a *account.Account, w account.Window, s Seats) (units int64, final bool) {
	if s == (Seats{}) {
		return 0, true
	}
	rosters, standings := d.candidates(a, w)
	mayHaveGates := s.Near[placesWord] != 0 || s.Far != ""
	if len(rosters) != 1 || mayHaveGates && len(standings) != 1 {
		return 0, false
	}
	r, dealing, final := rosters[0], a.Dealing(w), len(standings) == 1 || !a.Dealing(w).MayBeWhole()
	if mayHaveGates {
		shares := r.Shares(dealing, standings[0])
		for i, g := range r.Gates {
			if s.hasGate(i) {
				units += r.Part(a, standings[0], g, shares[g.Region])
			}
		}
	}
	for bit := uint32(account.MaxRegions); bit < account.MaxRegions+maxNewcomers; bit++ {
		if number := r.LastGate + 1 + bit - account.MaxRegions; s.has(bit) && number <= d.Latest().LastGate {
			units += r.seat(dealing, w, number)
		} else if s.has(bit) {
			final = false
		}
	}
	for i, absent := range r.absences {
		if s.has(uint32(absent.region)) && absent.successor != 0 {
			units += r.returnersPart(dealing, w, i)
		} else if s.has(uint32(absent.region)) {
			final = false
		}
	}
	return units, final
}
