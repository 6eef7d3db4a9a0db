package ledger

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A gate sends a deposit until it hears that the log has taken it, and leaves it on its disk for its next
// incarnation if it must stop first. So the ledger remembers which it has taken, for as long as any roster lists that gate.
//
// A gate also deposits the kept frames that it can no longer repeat, because it or the receiver is stopping. Nobody knows yet whether
// those arrived. So the ledger passes such a frame to its receiver, which admits each number once. If the receiver has
// stopped, its last deposit has said which frames it admitted. Any other becomes an ordinary deposit.
//
// A keeper's list of gates can reach the log long after it was made. So the ledger also remembers which gates have stopped, and never lists
// one again. It would be dealt units that nobody can spend, and then be taken for killed.

const (
	// keepFramesFor is how long a frame waits for its receiver, and receipts for a frame. By then the window has ended.
	keepFramesFor = time.Hour
	// keepStoppedFor is how long a gate is remembered to have stopped. By then every window that it was dealt has ended.
	keepStoppedFor = time.Hour + time.Minute
	// keepDeliveredFor is how long a frame is kept once it has been delivered. Its receiver may have been cut off just then.
	keepDeliveredFor = 10 * time.Minute

	// These bound what a stolen key can make the ledger hold.
	maxFrames       = 4096
	maxFramesBytes  = 32 << 20
	maxReceiptBytes = 8 << 20
	maxOutOfTurn    = 1024
	maxDepositors   = 4096 // beyond it, none is remembered that no roster lists
)

// depositOnce takes a deposit that has a serial, unless it has before. If there is no room for it, the gate is not told and will send it again.
func (l *Ledger) depositOnce(d *nodev1.Deposit) {
	g := l.deal.Known(d.Gate)
	unlisted := d.Name != "" && d.GateNumber == 0 && d.Receipts != nil
	ofThisEpoch := d.Epoch == l.deal.Epoch || unlisted && d.Epoch == 0
	if g != nil && !ofThisEpoch {
		return
	}
	if unlisted && g == nil && l.depositors[d.Gate] == nil { // a list that names it may be on its way
		if l.forgetDepositors(); len(l.depositors) < maxDepositors {
			l.markStopped(d.Gate, d.Name)
		}
	}
	row := l.depositors[d.Gate]
	isNew := d.Serial > row.GetThrough() && !slices.Contains(row.GetBeyond(), d.Serial)
	isSender := func(g *Gate) bool { return g.Number == d.GateNumber || unlisted && g.Name == d.Name }
	if isNew && g != nil && isSender(g) {
		if len(row.GetBeyond()) >= maxOutOfTurn && d.Serial != row.Through+1 {
			return
		}
		switch {
		case d.Receipts != nil:
			if !l.holdRenounced(d, g) {
				return
			}
			l.markStopped(g.Incarnation, g.Name)
		case d.Frame != nil:
			l.holdFrame(d, g)
		case !l.holdDeposit(d):
			return
		}
		l.recordTaken(d)
	}
	l.update.Taken = append(l.update.Taken, &nodev1.Deposit{Gate: d.Gate, Serial: d.Serial})
}

// holdRenounced holds the messages of a gate's last deposit, unless it was dealt nothing that it had not heard of. It fails if there is no room.
func (l *Ledger) holdRenounced(d *nodev1.Deposit, g *Gate) (done bool) {
	unheard := slices.ContainsFunc(l.deal.rosters, func(r *Roster) bool { return r.Number > d.Roster && r.Find(d.Gate) != nil })
	return len(d.Messages) == 0 || !unheard || l.holdDeposit(&nodev1.Deposit{Epoch: l.deal.Epoch, Region: long.RegionName(g.Name), Messages: d.Messages, Gate: d.Gate})
}

func (l *Ledger) markStopped(gate uint64, name string) {
	row := l.editDepositor(gate)
	row.Stopped, row.Closed = name, int64(l.time)
}

// hasStopped asks for the name too, since any gate can claim an incarnation that no roster lists.
func (l *Ledger) hasStopped(gate uint64, name string) bool {
	return name != "" && l.depositors[gate].GetStopped() == name
}

func (l *Ledger) editDepositor(gate uint64) *nodev1.DepositorRow {
	if l.depositors[gate] == nil {
		l.depositors[gate] = &nodev1.DepositorRow{Gate: gate}
	}
	l.dirty[rowKey{depositorRow, gate}] = true
	return l.depositors[gate]
}

// recordTaken also says a gate's farewell for it, once all of its deposits are in.
func (l *Ledger) recordTaken(d *nodev1.Deposit) {
	row := l.editDepositor(d.Gate)
	row.Beyond = append(row.Beyond, d.Serial)
	slices.Sort(row.Beyond)
	for len(row.Beyond) > 0 && row.Beyond[0] == row.Through+1 {
		row.Through, row.Beyond = row.Through+1, row.Beyond[1:]
	}
	if d.Receipts != nil && row.Last == 0 {
		row.Last = d.Serial
		if l.forgetDepositors()+proto.Size(d.Receipts) <= maxReceiptBytes {
			row.Receipts = proto.CloneOf(d.Receipts)
		}
	}
	if row.Last != 0 && row.Through >= row.Last {
		l.farewell(d.Gate)
	}
}

// forgetDepositors drops the gates whose deposits would be refused anyway and that no list can still name, and old receipts. It returns the size of those that are left.
func (l *Ledger) forgetDepositors() (size int) {
	crowded := len(l.depositors) >= maxDepositors
	for _, gate := range slices.Collect(maps.Keys(l.depositors)) {
		row := l.depositors[gate]
		if (crowded || l.time.Sub(account.Time(row.Closed)) > keepStoppedFor) && l.deal.Known(gate) == nil {
			l.editDepositor(gate)
			delete(l.depositors, gate)
		} else if row.Receipts != nil && l.time.Sub(account.Time(row.Closed)) > keepFramesFor {
			l.editDepositor(gate).Receipts = nil
		} else {
			size += proto.Size(row.Receipts)
		}
	}
	return size
}

// holdFrame drops a frame that there is no room for, since those that are held may wait for an hour.
func (l *Ledger) holdFrame(d *nodev1.Deposit, from *Gate) {
	size := len(d.Messages)
	for _, held := range l.frames {
		size += len(held.Messages)
	}
	full := len(l.frames) >= maxFrames || size > maxFramesBytes
	if full || d.Frame.From != from.Number || d.Frame.OldestKept == 0 {
		return
	}
	l.lastDeposit++
	l.frames = append(l.frames, &nodev1.Deposit{
		Region: d.Region, Messages: d.Messages, Number: l.lastDeposit, Time: int64(l.time), Gate: d.Gate, Receiver: d.Receiver,
		Frame: &nodev1.Frame{From: d.Frame.From, Epoch: uint32(l.deal.Epoch), Sequence: d.Frame.Sequence, OldestKept: d.Frame.OldestKept},
	})
	l.dirty[rowKey{depositRow, l.lastDeposit}] = true
}

// deliverFrames gives each frame to its receiver, or makes a deposit of it if that gate has stopped without it.
func (l *Ledger) deliverFrames() {
	if len(l.frames) == 0 {
		return
	}
	latest, loaded, size := l.deal.Latest(), l.loadedGates(), 0
	var kept []*nodev1.Deposit
	for _, d := range l.frames {
		age, done, delivered := l.time.Sub(account.Time(d.Time)), false, d.Delivered
		switch receipts := l.depositors[d.Receiver].GetReceipts(); {
		case age > keepFramesFor || d.Delivered && age > keepDeliveredFor:
			done = true
		case receipts != nil:
			done = l.reclaim(d, receipts)
		case latest.Find(d.Receiver) == nil:
			delivered = false
		case !delivered && loaded[d.Receiver] && size < maxDeposited/8:
			delivered, size = true, size+len(d.Messages)
			l.update.Deliveries = append(l.update.Deliveries, &nodev1.Deposit{Gate: d.Receiver, Messages: d.Messages, Frame: d.Frame})
		}
		if done || delivered != d.Delivered {
			d.Delivered, l.dirty[rowKey{depositRow, d.Number}] = delivered, true
		}
		if !done {
			kept = append(kept, d)
		}
	}
	l.frames = kept
}

// reclaim makes a deposit of a frame, unless its receiver admitted it. It fails if there is no room for that yet.
func (l *Ledger) reclaim(d *nodev1.Deposit, receipts *nodev1.Receipts) (done bool) {
	i := slices.IndexFunc(receipts.Senders, func(r *nodev1.FrameReceipt) bool { return r.From == d.Frame.From })
	if i >= 0 && (d.Frame.Sequence < receipts.Senders[i].OldestKept || slices.Contains(receipts.Senders[i].Admitted, d.Frame.Sequence)) {
		return true
	}
	// The ledger takes each deposit once, and a gate deposits each frame once. So this one cannot come again.
	return l.holdDeposit(&nodev1.Deposit{Epoch: l.deal.Epoch, Region: d.Region, Messages: d.Messages})
}
