package quotasim

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Tolerance is how far off every gate takes its clock to be, at most.
const Tolerance = 25 * time.Millisecond

// A Host is what surrounds one process: its clocks and its network.
type Host interface {
	// Now reads the process's clocks.
	Now() clock.Instant
	// Find returns the process of an incarnation, or nil if the host knows of none.
	Find(incarnation uint64) *Process
	// Linked reports whether this gate has a link to a neighbour, for loans and frames.
	Linked(neighbour *Process) bool

	// Send carries a message inside the region. If it arrives, the host passes it to the other process's Receive.
	// The host may repeat any message but a LoanRequest or a LoanAnswer.
	Send(to *Process, m Message)
	// SendFrame carries a holder's frame, which the host may also repeat. One that is far goes through a keeper.
	SendFrame(p custody.Parcel, far bool)
	// Submit carries a command towards the log.
	Submit(c *nodev1.QuotaCommand)
}

// A Process is the part that one incarnation of a gate or a keeper has in quota. The node's own methods are
// about long windows, in which both kinds of process take part.
type Process struct {
	*broker.Node
	Host Host
	// Spenders has the gate from which each spender last spoke to this process as its broker.
	Spenders map[uint32]*Process

	// Only a gate has the rest.
	Table   *grant.Table
	Holder  *holder.Holder
	Leaving bool          // it has had its last call, and has told its neighbours so
	horizon lease.Horizon // counts only proofs of the table's epoch
}

// NewKeeper returns the process of a keeper.
func NewKeeper(host Host, name string, incarnation uint64) *Process {
	return &Process{Node: broker.NewKeeper(name, incarnation), Host: host, Spenders: map[uint32]*Process{}}
}

// NewGate returns the process of a gate. handOvers are what its earlier incarnations have left on its disk.
func NewGate(host Host, name string, incarnation uint64, params *tuning.Params, handOvers []*nodev1.MarkRequest) *Process {
	table := grant.New(incarnation, Tolerance)
	p := &Process{
		Node: broker.NewGate(name, table, handOvers), Host: host, Spenders: map[uint32]*Process{},
		Table: table, Holder: holder.New(custody.New(table), params),
	}
	p.Holder.SetName(name)
	return p
}

// IsGate reports whether the process is a gate, and not a keeper.
func (p *Process) IsGate() bool { return p.Table != nil }

// Row returns a gate as a keeper lists it among those that it hears.
func (p *Process) Row() *nodev1.GateRow {
	return &nodev1.GateRow{Incarnation: p.Self().Incarnation, Name: p.Self().Name}
}

// Feed applies one update of the ledger. The node comes last, since it acts on what the table has made of the update.
func (p *Process) Feed(u *nodev1.LedgerUpdate) {
	now := p.Host.Now()
	if p.IsGate() {
		epoch := p.Table.Deal().Epoch
		p.Holder.Apply(u, now)
		p.editSlots(u.Slots, now)
		p.dropHorizonUnlessIn(epoch)
	}
	p.Apply(u, now)
}

// FeedSnapshot replaces what the process knows of the ledger.
func (p *Process) FeedSnapshot(snapshot *nodev1.LedgerUpdate) {
	now, parts := p.Host.Now(), []*nodev1.LedgerUpdate{snapshot}
	if p.IsGate() {
		epoch := p.Table.Deal().Epoch
		p.Holder.Install(parts, now)
		p.dropHorizonUnlessIn(epoch)
	}
	p.Install(parts, now)
}

func (p *Process) editSlots(edited []*nodev1.Slot, now clock.Instant) {
	if len(edited) == 0 {
		return
	}
	slots := account.SlotsOf(edited, p.Table.Deal().Epoch)
	for next := p.Holder.EditSlots(slots, 0, now); next != 0; {
		next = p.Holder.EditSlots(slots, next, now)
	}
}

func (p *Process) dropHorizonUnlessIn(epoch uint64) {
	if p.Table.Deal().Epoch != epoch {
		p.horizon = lease.Horizon{}
	}
}

// FedTo notes that a gate has been fed every entry up to an index.
func (p *Process) FedTo(index uint64) { p.horizon.Apply(index) }

// Prove takes in the horizon of a proof, which holds once the gate has been fed up to an index.
func (p *Process) Prove(horizon account.Time, epoch, index uint64) {
	if epoch == p.Table.Deal().Epoch {
		p.horizon.Prove(int64(horizon), index)
	}
}

// PublishHorizon tells the table which windows it may open, and returns what it said. Call it after FedTo and Prove,
// with the end of the gate's lease on its monotonic clock.
func (p *Process) PublishHorizon(leasedUntil time.Duration) grant.Horizon {
	now := p.Host.Now()
	h := grant.Horizon{Epoch: p.Table.Deal().Epoch, Deal: account.Time(p.horizon.Time()), Lease: account.TimeOf(now.Wall).Add(leasedUntil - now.Mono)}
	p.Table.SetHorizon(h)
	return h
}

// TendLinks tells the holder which neighbours it can reach, and which of those are leaving.
func (p *Process) TendLinks() {
	for _, n := range p.Holder.Neighbours() {
		other := p.linkTo(n.Incarnation)
		p.Holder.SetLink(n.Incarnation, other != nil, other != nil && other.Leaving)
	}
}

// linkTo returns a neighbour, or nil if there is no link to it.
func (p *Process) linkTo(incarnation uint64) *Process {
	if other := p.Host.Find(incarnation); other != nil && p.Host.Linked(other) {
		return other
	}
	return nil
}

// WorkHolder has the holder do all that is due. Its messages wait for SendFrames.
func (p *Process) WorkHolder() {
	const accountsAtOnce = 64
	for p.Holder.Work(p.Host.Now(), accountsAtOnce) {
	}
}

// Await asks the holder or the broker for the last of a bill's Lacks, when its outcome is grant.Wait. The request goes with the
// next SendUrgentFrames or SendMarks. The channel is closed when the call should be charged again.
func (p *Process) Await(bill *grant.Bill) <-chan struct{} {
	lack := bill.Lacks[len(bill.Lacks)-1]
	if lack.Window.Long() {
		return p.Spender().Await(lack.Account, lack.Window, lack.Cost)
	}
	return p.Holder.Await(lack.Account, lack.Window, lack.Cost, p.Host.Now())
}

// Leave is the first step of a gate's clean stop, after its last call. It returns the final marks of long windows, for the disk.
func (p *Process) Leave() []*nodev1.MarkRequest {
	p.Leaving = true
	p.Stop()
	p.Spender().Stop(p.Host.Now())
	return p.Spender().ForDisk()
}

// Close may follow HandOver. It returns the deposits for the disk.
func (p *Process) Close() []*nodev1.Deposit {
	p.Holder.Close(p.Host.Now())
	p.SendFrames()
	return p.Holder.Untaken()
}

// HandOver is the next step: the gate sends its units of short windows to its neighbours, or to the log.
func (p *Process) HandOver() {
	for next := uint32(1); next != 0; {
		next = p.Holder.HandOver(next, p.Host.Now())
		p.SendFrames()
	}
	if self := p.Table.Incarnation(); p.Table.Deal().Known(self) != nil { // not every simulation goes on to Close, which would have the log say this
		p.Host.Submit(&nodev1.QuotaCommand{Farewells: []uint64{self}})
	}
}

// OwnerOf returns the gate that should charge a client's call to an account of a shard. It is p itself if no other should, or none can be reached.
func (p *Process) OwnerOf(id uint32, shard uint16) *Process {
	now := account.TimeOf(p.Host.Now().Wall)
	roster, region := p.Table.OwnedRegion(now)
	if roster == nil {
		return p
	}
	if p.Holder.NoteCall(shard, id); !p.Table.IsForOwner(id, roster, region) {
		return p
	}
	for g := range p.Table.Deal().Owners(region, shard, now) {
		if g.Incarnation == p.Table.Incarnation() {
			break
		} else if owner := p.linkTo(g.Incarnation); owner != nil && !owner.Leaving {
			return owner
		}
	}
	return p
}
