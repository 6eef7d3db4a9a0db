package custody

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A Kind says who sends a message, and why.
type Kind uint8

const (
	// Report goes from a gate to its region's holder. It says how the gate stands, and want is for calls that are waiting.
	Report Kind = iota
	// Order goes from a holder to a gate of its region. It may bring units, and want asks for some back.
	Order
	// Request goes from a holder to another region's. It says how the region stands, and want asks for a transfer.
	Request
	// Poll is a request for no units, but only for the other region's demand.
	Poll
	// Reply answers a request or a poll, or tells that a region's calls have stopped.
	Reply
	// handover brings the units of a gate that is stopping. spent is what that gate has spent.
	// want, has, serial, room and seats carry its grant.Handoff. For a bucket, serial is its grant.Table.SettledEdition, and spent what it owes.
	// One for account zero is about the windows that a gate could not open (unopened.go).
	handover
	// collect goes from a gate that a lowering has put in debt to any other. want is what it asks for.
	// For a bucket, serial names a count (bucketdebts.go), and the answer is a collect too.
	collect
	// gift brings units, and says nothing of its sender.
	// For a bucket, serial is how many more times any that find no room may be passed on.
	gift

	// Kinds counts the kinds.
	Kinds
)

// Flags qualify a message.
type Flags uint8

const (
	// Watch, in an order, has the gate report its calls for a while.
	Watch Flags = 1 << iota
	// Dry, in an order, says that the region has no units. With reached, no other region has any.
	// In a reply, it says that every gate of the region has been asked, and has none.
	Dry
	// Reached goes with dry, in an order.
	Reached
	// Claim, in a request, asks for the region's resting part, and not for calls that are expected.
	Claim
	// Stopped, in a reply, says that the region's calls have stopped.
	Stopped
	// established stands for Demand.Established.
	established
	// Unsettled, in a report, says that the gate has units that are withheld, or that it has sent and may not have arrived.
	Unsettled
	// staying, in a handover, says that it brings only draws, from a gate that is not stopping.
	staying

	// counted, in a collect, makes it the answer to one. has is then what the sender has left, unless it is Unsettled.
	counted = Dry
)

// A Note is the part of a message that a holder writes. In the kinds that a holder sends, all of it is advice.
type Note struct {
	Kind    Kind
	Flags   Flags
	Account uint32

	Has    int64        // what the sender, or its region, has left; in an order, what a whole bucket is likely to have
	Spent  int64        // in an order, what other gates have spent
	Want   int64        // units asked for; each kind says of whom
	Dear   int64        // if above the usual cost: in a report, what the cheapest waiting call costs; in an order, the least that cannot be had
	Serial int64        // counts a holder's orders to a gate; a report names the last that the gate had; a dry reply counts the region's gains
	Stamp  ledger.Stamp // of the sender's ledger, if the message says that a gate, a region or the window has no units
	Demand tuning.Demand
	Burst  tuning.Burst // of the sender's region, in a poll that asks for the receiver's, and in the reply; otherwise its Age is zero
}

// A Message is about one window of one account. Only units, room, a toll and a handoff bear on the bound.
type Message struct {
	Note
	End account.Time

	Units int64        // taken out of the sender's balance, for the receiver's
	room  int64        // lent with them, if the account is a token bucket
	paid  account.Toll // for them, likewise
	seats ledger.Seats // of a handover
	// withheld is how many of units the sender withheld, since a lowering from withheldUnder. limit is the one that it knew as it gave the units up.
	// A hand-over with no units has withheldUnder if a debtor had asked its sender for some.
	withheld, withheldUnder, limit int64
}

// handoverOf returns the message, as yet without units, by which a gate that stops passes on a window.
func handoverOf(id uint32, w account.Window, spent int64, h grant.Handoff) Message {
	return Message{Note: Note{Kind: handover, Account: id, Spent: spent, Want: int64(h.Places), Has: h.Issued, Serial: h.Drawn}, End: w.End, room: h.Unplaced, seats: h.Seats}
}

// handoff reads what handoverOf wrote. Call it before clamp.
func (m *Message) handoff() grant.Handoff {
	return grant.Handoff{Places: ledger.Places(m.Want), Issued: m.Has, Drawn: m.Serial, Unplaced: m.room, Seats: m.seats}
}

// clamp cuts a peer's figures down to what the account's limit allows, since the peer's key may have been stolen.
// Call it after the units have been taken. Those may rightly exceed the limit, if the sender has already
// heard that it was raised or has yet to hear that it was lowered.
func (m *Message) clamp(terms *account.Account) {
	most := max(terms.Most(), terms.Cost) // a request for one call is answered even if the limit is zero
	for _, figure := range []*int64{&m.Units, &m.Has, &m.Spent, &m.Want, &m.Dear} {
		*figure = min(*figure, most)
	}
	m.Demand.Clamp(float32(most / terms.Cost))
}

// On the wire, a run of messages starts with a time in seconds. Each message is then these varints:
// its kind with a bit for each field that is not zero, its account, its end less that time, and those fields.
// Most fields are zero or small, so a message takes about a dozen bytes.

// The fields, in their order on the wire. Gates of two releases exchange messages, so the order must not change.
const (
	hasField = iota
	spentField
	steadyField
	midField
	fastField
	idleField
	flagsField
	wantField
	unitsField
	excessField
	backlogField
	serialField
	freshField
	freshForField
	roomField
	firstSeatsField
	secondSeatsField
	thirdSeatsField
	stampField
	limitField
	withheldField
	withheldUnderField
	farSeatsField // is a length, and so many bytes follow the fields
	tollField
	slowingField
	shrinkField
	seatGatesField  // is a length, and so many bytes follow the far seats
	heldField       // is zero until format 9, in which a limit can first have a wait
	burstCallsField // this and the next three are sent only in format 9
	burstAgeField
	burstSteadyField
	burstsInARowField
	dearField  // is zero until format 9, in which a call can first have its own cost
	wholeField // likewise
	sizeField

	fieldCount
)

const (
	kindBits = 3
	// MaxField is above any limit, and so far below the largest integer that sums cannot overflow.
	MaxField = 1 << 50
)

// A rate or a time is sent as its square root, since that is how the noise in a count grows.
// It is then counted in steps of one part in so many.
const fine, coarse = 28, 7

func pack(x, steps float32) int64 { return int64(float32(math.Sqrt(float64(max(x, 0))))*steps + 0.5) }

func unpack(n int64, steps float32) float32 { return float32(n) * float32(n) / (steps * steps) }

// Fields are a message's numbers, as they are sent.
type Fields [fieldCount]int64

func (m *Message) fields() Fields {
	d, flags := m.Demand, m.Flags
	if d.Established {
		flags |= established
	}
	return Fields{
		hasField:           m.Has,
		spentField:         m.Spent,
		steadyField:        pack(d.Steady, fine),
		midField:           pack(d.Mid, coarse),
		fastField:          pack(d.Fast, coarse),
		idleField:          pack(d.Idle, coarse),
		flagsField:         int64(flags),
		wantField:          m.Want,
		unitsField:         m.Units,
		excessField:        pack(d.Excess, coarse),
		backlogField:       int64(d.Backlog),
		heldField:          int64(d.Held),
		sizeField:          int64(d.Size),
		wholeField:         int64(d.Whole),
		serialField:        m.Serial,
		freshField:         int64(d.Fresh),
		freshForField:      pack(d.FreshFor, fine),
		roomField:          m.room,
		firstSeatsField:    m.seats.Near[0],
		secondSeatsField:   m.seats.Near[1],
		thirdSeatsField:    m.seats.Near[2],
		stampField:         int64(m.Stamp),
		limitField:         m.limit,
		withheldField:      m.withheld,
		withheldUnderField: m.withheldUnder,
		farSeatsField:      int64(len(m.seats.Far)),
		seatGatesField:     int64(len(m.seats.Gates)),
		tollField:          m.paid.Units,
		slowingField:       m.paid.Slowing,
		shrinkField:        m.paid.Shrink,
		burstCallsField:    int64(m.Burst.Calls + 0.5),
		burstAgeField:      pack(m.Burst.Age, fine),
		burstSteadyField:   pack(m.Burst.Steady, fine),
		burstsInARowField:  int64(m.Burst.InARow),
		dearField:          m.Dear,
	}
}

// SetFields sets all of a message but its kind, its account and its end.
func (m *Message) SetFields(f *Fields) {
	m.Flags, m.Serial = Flags(f[flagsField]), f[serialField]
	m.Units, m.room = f[unitsField], f[roomField]
	m.Has, m.Spent, m.Dear = f[hasField], f[spentField], f[dearField]
	m.Want, m.Stamp = f[wantField], ledger.Stamp(f[stampField])
	m.limit, m.withheld, m.withheldUnder = f[limitField], f[withheldField], f[withheldUnderField]
	m.seats.Near = [...]int64{f[firstSeatsField], f[secondSeatsField], f[thirdSeatsField]}
	m.paid = account.Toll{Units: f[tollField], Slowing: f[slowingField], Shrink: f[shrinkField]}
	m.Burst = tuning.Burst{Calls: float32(f[burstCallsField]), Age: unpack(f[burstAgeField], fine), InARow: uint8(f[burstsInARowField])}
	m.Burst.Steady = unpack(f[burstSteadyField], fine)
	m.Demand = tuning.Demand{
		Steady:      unpack(f[steadyField], fine),
		Mid:         unpack(f[midField], coarse),
		Fast:        unpack(f[fastField], coarse),
		Idle:        unpack(f[idleField], coarse),
		Excess:      unpack(f[excessField], coarse),
		Backlog:     float32(f[backlogField]),
		Held:        float32(f[heldField]),
		Size:        float32(f[sizeField]),
		Whole:       float32(f[wholeField]),
		Fresh:       float32(f[freshField]),
		FreshFor:    unpack(f[freshForField], fine),
		Established: m.Flags&established != 0,
	}
}

// An encoder collects a run of messages.
type encoder struct {
	bytes []byte
	base  int64 // the time that the run starts with, in seconds
	added int   // how many messages it has been given
}

func (e *encoder) add(m *Message) {
	seconds := int64(m.End / 1000)
	if len(e.bytes) == 0 {
		e.base, e.bytes = seconds, binary.AppendUvarint(e.bytes, uint64(seconds))
	}
	e.added++
	fields, head := m.fields(), uint64(m.Kind)
	for i, field := range fields {
		if field > 0 {
			head |= 1 << (kindBits + i)
		}
	}
	e.bytes = binary.AppendUvarint(e.bytes, head)
	e.bytes = binary.AppendUvarint(e.bytes, uint64(m.Account))
	e.bytes = binary.AppendVarint(e.bytes, seconds-e.base)
	for present := head >> kindBits; present != 0; present &= present - 1 {
		e.bytes = binary.AppendUvarint(e.bytes, uint64(min(fields[bits.TrailingZeros64(present)], MaxField)))
	}
	e.bytes = append(e.bytes, m.seats.Far...)
	e.bytes = append(e.bytes, m.seats.Gates...)
}

// Encode returns a run of messages, as another gate would send it.
func Encode(messages ...Message) []byte {
	var e encoder
	for i := range messages {
		e.add(&messages[i])
	}
	return e.bytes
}

// Decode yields the messages of a run, up to the first that is damaged. Each is good until the next.
func Decode(run []byte) iter.Seq[*Message] {
	return func(yield func(*Message) bool) {
		rest, damaged := run, false
		next := func() uint64 {
			n, size := binary.Uvarint(rest)
			if size <= 0 || n > MaxField {
				damaged = true
				return 0
			}
			rest = rest[size:]
			return n
		}
		var m Message
		for base := int64(next()); len(rest) > 0; {
			head := next()
			id := next()
			zigzag := next()
			var fields Fields
			for present := head >> kindBits & (1<<fieldCount - 1); present != 0; present &= present - 1 {
				fields[bits.TrailingZeros64(present)] = int64(next())
			}
			seconds := base + (int64(zigzag>>1) ^ -int64(zigzag&1))
			m = Message{Note: Note{Kind: Kind(head % (1 << kindBits)), Account: uint32(id)}, End: account.Time(seconds) * 1000}
			m.SetFields(&fields)
			if size := fields[farSeatsField]; size > int64(min(len(rest), ledger.MaxFarSeats)) {
				return
			} else if size > 0 {
				m.seats.Far, rest = string(rest[:size]), rest[size:]
			}
			if size := fields[seatGatesField]; size > int64(min(len(rest), ledger.MaxSeatGates)) {
				return
			} else if size > 0 {
				m.seats.Gates, rest = string(rest[:size]), rest[size:]
			}
			if damaged || m.Kind >= Kinds || id > math.MaxUint32 || !yield(&m) {
				return
			}
		}
	}
}

// IsAnswer reports whether a message to another region was asked for. Then it is the asker's budget that
// pays. If the sender's did, a small region would spend all of its own on answering the large ones.
func (m *Message) IsAnswer() bool { return m.Kind == Reply && m.Flags&Stopped == 0 }
