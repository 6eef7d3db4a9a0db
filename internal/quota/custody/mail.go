package custody

import (
	"bytes"
	"iter"
	"maps"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// mail is the messages on their way out of a gate, and what it needs to receive each only once.
// Only units are ever sent again (resend.go). If any other message is lost, whoever was waiting for it asks anew.
type mail struct {
	parked map[uint32]grant.Lot // by account; see park

	outboxes  map[uint32]*outbox   // by the number of the gate
	filled    []*outbox            // those that have something to send
	command   *nodev1.QuotaCommand // for the log; nil if there is nothing to send
	inboxes   map[uint32]*inbox    // by the number of the sender
	resendAt  time.Duration        // when to look for frames to send again; zero if none is kept
	keptInAll int                  // the sum of the accounts' kept, which spares most messages a cache miss
	frames    uint64               // sent so far
}

func newMail() mail {
	return mail{parked: map[uint32]grant.Lot{}, outboxes: map[uint32]*outbox{}, inboxes: map[uint32]*inbox{}}
}

// MaxFrameMessages bounds the time for which one frame keeps a holder busy, whoever sent it. A message can
// take tens of microseconds. A gate reads no further in a frame, so a sender that has more begins another.
const MaxFrameMessages = 256

// An outbox holds the messages for one gate.
type outbox struct {
	encoder              // the messages of the last frame
	count    int         // of those
	keeping  *keptFrame  // what is to be kept of that frame; nil if nothing
	full     []fullFrame // the frames before it
	queued   bool        // it is in mail.filled
	gate     *ledger.Gate
	sequence uint64 // of the last frame sent; no number is used twice for a gate in one epoch

	kept     []*keptFrame // those that have been sent, in rising order
	again    bool         // the next flush is to repeat them
	resentAt time.Duration
	acks     []uint64 // for the next frame

	// These are for the next frame too (statements.go).
	statement      *nodev1.DebtStatement
	wantsStatement bool
}

type fullFrame struct {
	messages []byte
	kept     *keptFrame // may be nil
}

func (out *outbox) endFrame() {
	out.full = append(out.full, fullFrame{bytes.Clone(out.bytes), out.keeping})
	out.keeping = nil
	out.bytes, out.count = out.bytes[:0], 0
}

// An inbox remembers the latest frames from one gate. They may come out of order when a relay is replaced.
type inbox struct {
	highest uint64        // the highest sequence number admitted
	seen    [256]uint64   // at each index, the highest number admitted that leaves that remainder
	used    time.Duration // when a frame last came

	// A kept frame may come at any time, so those are remembered apart, for as long as the sender keeps them.
	oldestKept uint64   // no earlier one is admitted
	kept       []uint64 // those admitted from there on, in rising order
}

// admit reports whether a frame is new. One that is too old to tell is dropped.
func (in *inbox) admit(sequence uint64) bool {
	slot := &in.seen[sequence%uint64(len(in.seen))]
	if sequence <= *slot || sequence+uint64(len(in.seen)) <= in.highest {
		return false
	}
	*slot, in.highest = sequence, max(in.highest, sequence)
	return true
}

// Send queues a holder's note, with up to so many units from the gate's balance. It returns how many.
func (c *Custody) Send(to *ledger.Gate, n Note, w account.Window, units int64) int64 {
	return c.SendWithRoom(to, n, w, units, units)
}

// SendWithRoom is Send, and lends no more than so much of a bucket's room with the units.
func (c *Custody) SendWithRoom(to *ledger.Gate, n Note, w account.Window, units, room int64) int64 {
	if n.Kind >= handover {
		panic("custody: a holder has sent a kind of message that is not its to send")
	}
	return c.send(to, Message{Note: n, room: room}, w, units)
}

// send queues a message, and puts in it up to so many units from the gate's balance. It returns how many.
func (c *Custody) send(to *ledger.Gate, m Message, w account.Window, units int64) int64 {
	m.End = w.End
	if units > 0 && (m.Kind == handover || !c.Overdue(to)) {
		c.load(&m, w, units)
		if terms := c.table.Terms(m.Account); terms != nil && terms.Bucket.Burst != 0 {
			c.noteLotSent(terms, m.Units)
		}
	}
	if m.Kind != handover {
		if m.room = max(min(m.room, m.Units), 0); m.room > 0 {
			m.room = c.table.LendRoom(m.Account, w, m.room)
		}
	}
	out := c.outboxTo(to)
	c.queueOutbox(out)
	if out.count == MaxFrameMessages {
		out.endFrame()
	}
	before := len(out.bytes)
	out.add(&m)
	c.keep(out, &m, w)
	out.count++
	optional := !m.IsAnswer() && m.Kind < handover // the later kinds cannot be put off, and must not starve the rest
	c.holder.Sent(to, len(out.bytes)-before, before == 0, optional)
	return m.Units
}

func (c *Custody) outboxTo(to *ledger.Gate) *outbox {
	out := c.outboxes[to.Number]
	if out == nil {
		out = &outbox{gate: to, sequence: c.frames} // above any that a forgotten outbox used
		c.outboxes[to.Number] = out
	}
	return out
}

func (c *Custody) queueOutbox(out *outbox) {
	if !out.queued {
		out.queued, c.filled = true, append(c.filled, out)
	}
}

// A Parcel is a frame and the gate that it is for.
type Parcel struct {
	To    *ledger.Gate
	Frame *nodev1.Frame
}

// Output is what a holder has to send.
type Output struct {
	Near    []Parcel             // for neighbours, directly
	Far     []Parcel             // for other regions, through a keeper
	Command *nodev1.QuotaCommand // for the log, through a keeper; may be nil
}

// Flush returns everything that is waiting to be sent.
func (c *Custody) Flush() Output {
	out := c.flush(true)
	out.Command, c.command = c.command, nil
	return out
}

// FlushNear returns the messages to neighbours.
func (c *Custody) FlushNear() Output { return c.flush(false) }

// Unsent reports whether Flush has anything to return.
func (c *Custody) Unsent() bool { return len(c.filled) > 0 || c.command != nil }

// flush turns the messages to neighbours into frames, and also those to other regions if far is set.
func (c *Custody) flush(far bool) (out Output) {
	kept := c.filled[:0]
	for _, box := range c.filled {
		near := box.gate.Region == c.me.Region
		if !near && !far {
			kept = append(kept, box)
			continue
		}
		post := func(f *nodev1.Frame) {
			f.To, f.Epoch = box.gate.Number, uint32(c.table.Deal().Epoch)
			if near {
				out.Near = append(out.Near, Parcel{box.gate, f})
			} else {
				out.Far = append(out.Far, Parcel{box.gate, f})
			}
		}
		for i := 0; box.again && i < min(len(box.kept), resentAtOnce); i++ {
			k := box.kept[i]
			post(&nodev1.Frame{From: k.from, Sequence: k.sequence, Messages: k.bytes, OldestKept: box.kept[0].sequence})
		}
		if aboutDebts := box.statement != nil || box.wantsStatement; box.count > 0 || len(box.acks) > 0 || aboutDebts {
			box.endFrame()
		}
		for _, full := range box.full {
			box.sequence++
			c.frames++
			f := &nodev1.Frame{From: c.me.Number, Sequence: box.sequence, Messages: full.messages, Acks: box.acks}
			if k := full.kept; k != nil {
				k.from, k.sequence = f.From, f.Sequence
				box.kept = append(box.kept, k)
				f.OldestKept = box.kept[0].sequence
			}
			f.Statement, f.WantsStatement = box.statement, box.wantsStatement
			box.acks, box.statement, box.wantsStatement = nil, nil, false
			post(f)
		}
		box.full = nil
		box.queued, box.again = false, false
	}
	c.filled = kept
	return out
}

// Draw asks the log for units from a window's reserve.
func (c *Custody) Draw(id uint32, w account.Window, units int64) {
	command := c.logCommand()
	command.Draws = append(command.Draws, &nodev1.Draw{Account: id, End: int64(w.End), Units: units})
}

// RequestStanding asks the log for new weights.
func (c *Custody) RequestStanding(r *nodev1.StandingRequest) {
	command := c.logCommand()
	command.Standings = append(command.Standings, r)
}

// RequestScatter asks the log to scatter or to gather an account.
func (c *Custody) RequestScatter(r *nodev1.ScatterRequest) {
	command := c.logCommand()
	command.Scatters = append(command.Scatters, r)
}

func (c *Custody) logCommand() *nodev1.QuotaCommand {
	if c.command == nil {
		c.command = new(nodev1.QuotaCommand)
	}
	return c.command
}

// IsFrom reports whether the sender that a frame names is a gate of the given name. Without that check, a stolen
// key could use up another gate's sequence numbers, or make this one remember any number of senders.
func (c *Custody) IsFrom(f *nodev1.Frame, name string) bool {
	g := c.sender(f)
	return g != nil && g.Name == name
}

func (c *Custody) sender(f *nodev1.Frame) *ledger.Gate {
	if g := c.holder.NeighbourNumbered(f.From); g != nil {
		return g
	}
	return c.table.Deal().Gate(f.From)
}

// Receive takes in a frame that was addressed to this gate. The caller, or a keeper, has checked who sent it.
func (c *Custody) Receive(f *nodev1.Frame, now clock.Instant) {
	c.now = now
	if f.Epoch != uint32(c.table.Deal().Epoch) {
		return
	}
	c.takeAcks(f)
	if f.OldestKept != 0 && !c.admitKept(f) || f.OldestKept == 0 && !c.inbox(f.From).admit(f.Sequence) {
		return
	}
	c.holder.HeardFrom(f.From)
	from := c.sender(f)
	c.receive(from, f.Messages, MaxFrameMessages)
	c.takeStatement(from, f)
}

func (c *Custody) inbox(from uint32) *inbox {
	in := c.inboxes[from]
	if in == nil {
		c.forgetRoutes()
		in = new(inbox)
		c.inboxes[from] = in
	}
	in.used = c.now.Mono
	return in
}

// forgetRoutes drops what is remembered of gates that left long ago. No link holds a frame for so long.
func (c *Custody) forgetRoutes() {
	const forgetAfter = 10 * time.Minute
	deal := c.table.Deal()
	maps.DeleteFunc(c.inboxes, func(from uint32, in *inbox) bool {
		idle := c.now.Mono - in.used
		return idle > forgetAfter && (in.oldestKept == 0 || idle > rememberKeptFor) && deal.Gate(from) == nil
	})
	maps.DeleteFunc(c.outboxes, func(number uint32, out *outbox) bool {
		return !out.queued && len(out.kept) == 0 && deal.Gate(number) == nil && !c.holder.IsNeighbour(out.gate.Incarnation)
	})
}

// receive takes the units of up to so many messages, and acts on each. from is nil if the sender is unknown.
func (c *Custody) receive(from *ledger.Gate, messages []byte, most int) {
	var deposit encoder
	defer c.deposit(&deposit)
	for m := range c.readAhead(messages, most) {
		terms := c.table.Terms(m.Account)
		if m.Kind == handover && m.Account == 0 && from == nil {
			c.takeUnopened(m, &deposit)
		}
		if terms == nil {
			continue
		}
		w, ok := terms.Period.Ending(m.End)
		if !ok || terms.Predates(w) {
			continue
		}
		if terms.Bucket.Burst != 0 {
			c.receiveOfBucket(terms, w, m)
		} else if m.Kind == handover {
			if m.withheldUnder > 0 {
				c.table.InheritAsked(m.Account, w, m.withheldUnder)
			}
			c.table.Receive(m.Account, w, m.Units, m.Spent, c.now)
			if m.Account >= c.handedOver { // otherwise passOn has it
				c.table.Succeed(m.Account, w, m.handoff())
			}
		} else if m.Units > 0 {
			c.table.Receive(m.Account, w, m.Units, 0, c.now)
		}
		if c.withholdReceived(terms, w, m); m.Units > 0 && !IsCrumb(terms, m) || m.Kind == Report && m.Has >= terms.Cost {
			c.holder.Gained(m.Account)
		}
		if c.me == nil {
			continue
		}
		if m.Account < c.handedOver && (m.Units > 0 || m.Kind == handover) {
			c.passOn(terms, w, m, &deposit)
		}
		if m.Kind == collect && terms.Bucket.Burst != 0 {
			c.takeCollect(from, terms, m)
			continue
		} else if m.Kind == collect { // a debt may be far above the limit
			c.payDebt(from, terms, w, m.Want)
			continue
		}
		m.clamp(terms)
		switch {
		case m.Kind == handover && m.Flags&staying != 0:
			c.holder.Inherited(nil, terms, w)
		case m.Kind == handover:
			c.holder.Inherited(from, terms, w)
		case m.Kind == gift:
			c.takeGift(terms, w, m)
		default:
			c.holder.Take(from, terms, w, m)
		}
	}
}

// readAhead yields up to so many messages of a run. It has the holder fetch each one's account some time before.
func (c *Custody) readAhead(messages []byte, most int) iter.Seq[*Message] {
	return func(yield func(*Message) bool) {
		batch := c.ahead[:0]
		yieldBatch := func() bool {
			for i := range batch {
				c.holder.Prefetch(c.accountsAhead[:len(batch)], i)
				if !yield(&batch[i]) {
					return false
				}
			}
			batch = batch[:0]
			return true
		}
		for m := range Decode(messages) {
			if most--; most < 0 {
				break
			}
			c.accountsAhead[len(batch)] = m.Account
			if batch = append(batch, *m); len(batch) == len(c.ahead) && !yieldBatch() {
				return
			}
		}
		yieldBatch()
	}
}
