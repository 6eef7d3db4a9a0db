package custody

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A deposit has a serial, and the log takes each once (ledger/depositor.go). So the gate sends it until it hears that it has been taken.

const (
	// redepositEvery is how long the log may take none of the gate's deposits, before some are sent again.
	redepositEvery = time.Second
	// redepositAtOnce is well within what a keeper queues.
	redepositAtOnce = 64
	// depositFramesFor is how long after its window a frame may be sent to the log. With the hour that it may wait there, that is well within rememberKeptFor.
	depositFramesFor = time.Hour
)

// deposits is what a gate owes the log. Unlike mail, it is kept when an epoch begins, since some of it may be inherited before the first.
type deposits struct {
	untaken     []*nodev1.Deposit // never edited
	serial      uint64            // of the last that this gate has made
	given       uint64            // of the last update that had awards or deliveries
	redepositAt time.Duration     // zero if untaken is empty
	closed      bool              // by Close
	// refusesGiven is set once the gate takes no more awards, nor deliveries but for frames. The log gives those to another gate.
	refusesGiven bool
	last         nodev1.Deposit // what the hand-over has left for Close to deposit
}

// deposit sends some hand-overs to the log, if there are any.
func (c *Custody) deposit(e *encoder) {
	if len(e.bytes) > 0 && c.me != nil {
		c.makeDeposit(&nodev1.Deposit{Messages: e.bytes})
	}
}

func (c *Custody) makeDeposit(d *nodev1.Deposit) {
	d.Epoch = c.table.Deal().Epoch
	if c.me == nil {
		d.Name = c.name
	} else {
		d.Region, _, _ = strings.Cut(c.me.Name, "/")
	}
	c.serial++
	if d.Serial, d.Gate = c.serial, c.table.Incarnation(); c.me != nil {
		d.GateNumber = c.me.Number
	}
	if c.untaken = append(c.untaken, d); c.redepositAt == 0 {
		c.redepositAt = c.now.Mono + redepositEvery
	}
	command := c.logCommand()
	command.Deposits = append(command.Deposits, d)
}

func (c *Custody) refuseGiven() {
	c.refusesGiven = true
	c.table.RefuseAwards()
}

// missedAmong returns an update with what the entries that a snapshot has skipped gave this gate. A frame is admitted once, however it comes.
func (c *Custody) missedAmong(records []*nodev1.Deposit) *nodev1.LedgerUpdate {
	u, me := &nodev1.LedgerUpdate{Given: c.given}, c.table.Incarnation()
	for _, d := range records {
		switch {
		case d.Frame != nil && d.Receiver == me:
			u.Deliveries = append(u.Deliveries, &nodev1.Deposit{Gate: me, Messages: d.Messages, Frame: d.Frame})
		case d.Given && d.Gate == me && d.Number > c.given:
			u.Given = max(u.Given, d.Number)
			for _, award := range d.Awards {
				if c.table.Terms(award.Account).Honours(award, d, c.time()) {
					u.Awards = append(u.Awards, award)
				}
			}
			if len(d.Messages) > 0 {
				u.Deliveries = append(u.Deliveries, &nodev1.Deposit{Gate: me, Messages: d.Messages})
			}
		}
	}
	return u
}

// depositKept leaves to the log all the frames that are kept for a gate.
func (c *Custody) depositKept(out *outbox) {
	for _, k := range out.kept {
		f := &nodev1.Frame{From: k.from, Sequence: k.sequence, OldestKept: out.kept[0].sequence}
		c.makeDeposit(&nodev1.Deposit{Messages: k.bytes, Receiver: out.gate.Incarnation, Frame: f})
	}
	c.forgetKept(out, func(*keptFrame) bool { return true })
}

// Close is the last step of a stop. The gate takes no more kept frames, awards or deliveries, and deposits its receipts and the frames that it
// still keeps. Call it after HandOver and a Flush, once those have had time to be acknowledged.
//
// Even a gate with no limits makes that last deposit, since it is repeated until the log has it. Until then
// a keeper's old list may name the gate again, and a limit that is made meanwhile is dealt to it.
func (c *Custody) Close(now clock.Instant) {
	c.now = now
	if c.closed || c.last.Messages == nil { // it has not handed over, since no roster can come to list it
		return
	}
	c.closed = true
	c.refuseGiven()
	for _, number := range slices.Sorted(maps.Keys(c.outboxes)) {
		c.depositKept(c.outboxes[number])
	}
	receipts := &nodev1.Receipts{Given: c.given}
	for _, from := range slices.Sorted(maps.Keys(c.inboxes)) {
		if in := c.inboxes[from]; in.oldestKept != 0 {
			receipts.Senders = append(receipts.Senders, &nodev1.FrameReceipt{From: from, OldestKept: in.oldestKept, Admitted: slices.Clone(in.kept)})
		}
	}
	c.makeDeposit(&nodev1.Deposit{Receipts: receipts, Messages: c.last.Messages, Roster: c.last.Roster})
}

// Untaken returns the deposits that the log is not known to have taken. A gate that stops leaves them for its next incarnation.
func (c *Custody) Untaken() []*nodev1.Deposit { return slices.Clone(c.untaken) }

// Inherit has the gate send the deposits that an earlier incarnation has left.
func (c *Custody) Inherit(left []*nodev1.Deposit, now clock.Instant) {
	for _, d := range left {
		if d.Serial != 0 {
			c.untaken, c.redepositAt = append(c.untaken, d), now.Mono
		}
	}
}

// forgetTaken forgets the deposits that the log has taken.
func (c *Custody) forgetTaken(taken []*nodev1.Deposit) {
	for _, t := range taken {
		if i := slices.IndexFunc(c.untaken, func(d *nodev1.Deposit) bool { return d.Gate == t.Gate && d.Serial == t.Serial }); i >= 0 {
			c.untaken, c.redepositAt = slices.Delete(c.untaken, i, i+1), c.now.Mono+redepositEvery
		}
	}
}

func (c *Custody) redeposit() {
	if c.redepositAt == 0 || c.now.Mono < c.redepositAt {
		return
	}
	if deal := c.table.Deal(); deal.Epoch != 0 {
		c.untaken = slices.DeleteFunc(c.untaken, func(d *nodev1.Deposit) bool {
			return d.Epoch != deal.Epoch && d.Epoch != 0 || c.isAnothers(d)
		})
		c.emptyOldFrames()
		if len(c.untaken) > 0 {
			command := c.logCommand()
			command.Deposits = append(command.Deposits, c.untaken[:min(len(c.untaken), redepositAtOnce)]...)
		}
	}
	if c.redepositAt = 0; len(c.untaken) > 0 {
		c.redepositAt = c.now.Mono + redepositEvery
	}
}

// isAnothers reports whether a deposit was made under another name, as one from a copied folder is. No keeper would take it from this gate.
func (c *Custody) isAnothers(d *nodev1.Deposit) bool {
	maker := c.table.Deal().Known(d.Gate)
	return maker != nil && c.me != nil && maker.Name != c.me.Name || d.Name != "" && d.Name != c.name
}

// emptyOldFrames takes the units out of the frames that are next to be sent, if their receivers could forget in time whether they had them.
// The deposits are still made, since the log says a gate's farewell only once it has all of its serials.
func (c *Custody) emptyOldFrames() {
	for i, d := range c.untaken[:min(len(c.untaken), redepositAtOnce)] {
		if d.Frame == nil {
			continue
		}
		for m := range Decode(d.Messages) {
			if c.time().Sub(m.End) > depositFramesFor {
				c.untaken[i] = proto.CloneOf(d)
				c.untaken[i].Messages = nil
				break
			}
		}
	}
}

// takeDelivery takes a deposit that the log has given this gate.
func (c *Custody) takeDelivery(d *nodev1.Deposit) {
	if c.refusesGiven && d.Frame == nil {
		return // the log gives it to another gate
	}
	if f := d.Frame; f == nil {
		c.receive(nil, d.Messages, maxDepositMessages)
	} else {
		c.Receive(&nodev1.Frame{From: f.From, Epoch: f.Epoch, Sequence: f.Sequence, OldestKept: f.OldestKept, Messages: d.Messages}, c.now)
	}
}
