package holder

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
func (h *Holder) deposit(e *encoder) {
	if len(e.bytes) > 0 && h.me != nil {
		h.makeDeposit(&nodev1.Deposit{Messages: e.bytes})
	}
}

func (h *Holder) makeDeposit(d *nodev1.Deposit) {
	d.Epoch = h.table.Deal().Epoch
	if h.me == nil {
		d.Name = h.name
	} else {
		d.Region, _, _ = strings.Cut(h.me.Name, "/")
	}
	h.serial++
	if d.Serial, d.Gate = h.serial, h.table.Incarnation(); h.me != nil {
		d.GateNumber = h.me.Number
	}
	if h.untaken = append(h.untaken, d); h.redepositAt == 0 {
		h.redepositAt = h.now.Mono + redepositEvery
	}
	c := h.logCommand()
	c.Deposits = append(c.Deposits, d)
}

func (h *Holder) refuseGiven() {
	h.refusesGiven = true
	h.table.RefuseAwards()
}

// missedAmong returns an update with what the entries that a snapshot has skipped gave this gate. A frame is admitted once, however it comes.
func (h *Holder) missedAmong(records []*nodev1.Deposit) *nodev1.LedgerUpdate {
	u, me := &nodev1.LedgerUpdate{Given: h.given}, h.table.Incarnation()
	for _, d := range records {
		switch {
		case d.Frame != nil && d.Receiver == me:
			u.Deliveries = append(u.Deliveries, &nodev1.Deposit{Gate: me, Messages: d.Messages, Frame: d.Frame})
		case d.Given && d.Gate == me && d.Number > h.given:
			u.Given = max(u.Given, d.Number)
			for _, award := range d.Awards {
				if h.table.Terms(award.Account).Honours(award, d, h.time()) {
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
func (h *Holder) depositKept(out *outbox) {
	for _, k := range out.kept {
		f := &nodev1.Frame{From: k.from, Sequence: k.sequence, OldestKept: out.kept[0].sequence}
		h.makeDeposit(&nodev1.Deposit{Messages: k.bytes, Receiver: out.gate.Incarnation, Frame: f})
	}
	h.forgetKept(out, func(*keptFrame) bool { return true })
}

// Close is the last step of a stop. The gate takes no more kept frames, awards or deliveries, and deposits its receipts and the frames that it
// still keeps. Call it after HandOver and a Flush, once those have had time to be acknowledged.
//
// Even a gate with no limits makes that last deposit, since it is repeated until the log has it. Until then
// a keeper's old list may name the gate again, and a limit that is made meanwhile is dealt to it.
func (h *Holder) Close(now clock.Instant) {
	h.now = now
	if h.closed || h.last.Messages == nil { // it has not handed over, since no roster can come to list it
		return
	}
	h.closed = true
	h.refuseGiven()
	for _, number := range slices.Sorted(maps.Keys(h.outboxes)) {
		h.depositKept(h.outboxes[number])
	}
	receipts := &nodev1.Receipts{Given: h.given}
	for _, from := range slices.Sorted(maps.Keys(h.inboxes)) {
		if in := h.inboxes[from]; in.oldestKept != 0 {
			receipts.Senders = append(receipts.Senders, &nodev1.FrameReceipt{From: from, OldestKept: in.oldestKept, Admitted: slices.Clone(in.kept)})
		}
	}
	h.makeDeposit(&nodev1.Deposit{Receipts: receipts, Messages: h.last.Messages, Roster: h.last.Roster})
}

// Untaken returns the deposits that the log is not known to have taken. A gate that stops leaves them for its next incarnation.
func (h *Holder) Untaken() []*nodev1.Deposit { return slices.Clone(h.untaken) }

// Inherit has the gate send the deposits that an earlier incarnation has left.
func (h *Holder) Inherit(left []*nodev1.Deposit, now clock.Instant) {
	for _, d := range left {
		if d.Serial != 0 {
			h.untaken, h.redepositAt = append(h.untaken, d), now.Mono
		}
	}
}

// forgetTaken forgets the deposits that the log has taken.
func (h *Holder) forgetTaken(taken []*nodev1.Deposit) {
	for _, t := range taken {
		if i := slices.IndexFunc(h.untaken, func(d *nodev1.Deposit) bool { return d.Gate == t.Gate && d.Serial == t.Serial }); i >= 0 {
			h.untaken, h.redepositAt = slices.Delete(h.untaken, i, i+1), h.now.Mono+redepositEvery
		}
	}
}

func (h *Holder) redeposit() {
	if h.redepositAt == 0 || h.now.Mono < h.redepositAt {
		return
	}
	if deal := h.table.Deal(); deal.Epoch != 0 {
		h.untaken = slices.DeleteFunc(h.untaken, func(d *nodev1.Deposit) bool {
			return d.Epoch != deal.Epoch && d.Epoch != 0 || h.isAnothers(d)
		})
		h.emptyOldFrames()
		if len(h.untaken) > 0 {
			c := h.logCommand()
			c.Deposits = append(c.Deposits, h.untaken[:min(len(h.untaken), redepositAtOnce)]...)
		}
	}
	if h.redepositAt = 0; len(h.untaken) > 0 {
		h.redepositAt = h.now.Mono + redepositEvery
	}
}

// isAnothers reports whether a deposit was made under another name, as one from a copied folder is. No keeper would take it from this gate.
func (h *Holder) isAnothers(d *nodev1.Deposit) bool {
	maker := h.table.Deal().Known(d.Gate)
	return maker != nil && h.me != nil && maker.Name != h.me.Name || d.Name != "" && d.Name != h.name
}

// emptyOldFrames takes the units out of the frames that are next to be sent, if their receivers could forget in time whether they had them.
// The deposits are still made, since the log says a gate's farewell only once it has all of its serials.
func (h *Holder) emptyOldFrames() {
	for i, d := range h.untaken[:min(len(h.untaken), redepositAtOnce)] {
		if d.Frame == nil {
			continue
		}
		for m := range decode(d.Messages) {
			if h.time().Sub(m.end) > depositFramesFor {
				h.untaken[i] = proto.CloneOf(d)
				h.untaken[i].Messages = nil
				break
			}
		}
	}
}

// takeDelivery takes a deposit that the log has given this gate.
func (h *Holder) takeDelivery(d *nodev1.Deposit) {
	if h.refusesGiven && d.Frame == nil {
		return // the log gives it to another gate
	}
	if f := d.Frame; f == nil {
		h.receive(nil, d.Messages, maxDepositMessages)
	} else {
		h.Receive(&nodev1.Frame{From: f.From, Epoch: f.Epoch, Sequence: f.Sequence, OldestKept: f.OldestKept, Messages: d.Messages}, h.now)
	}
}
