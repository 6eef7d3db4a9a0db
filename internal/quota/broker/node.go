// Package broker hands out the units of long windows: those of an hour or more. It does no I/O.
//
// Such a window outlives every process, so its units belong to regions, and the log says how many each has (long.Record).
// One process in each region, the broker, lends them to the region's gates. That is the region's keeper, or one of the
// gates while the region has no keeper. The time for which one process is the broker is its tenure.
//
// A gate takes part as a spender. Its mark, for each window, is the most that it may have spent. So two processes
// know each mark, the gate and the broker, and nothing is lost when one of them dies:
//
//   - When a gate stops or dies, the broker closes its spender: it records the final marks in the log. A gate that
//     stops first lowers its marks to what it has spent. One that dies loses the few units that it had in hand.
//     One that was only silent is closed too, and gives those back when it returns.
//   - When a broker stops or dies, the log appoints another, and every spender sends it all of its marks.
//     A broker that was only paused or cut off still closes the gates that died meanwhile.
//   - When both die, nobody knows what was spent, and what the region held is lost.
//
// # Words
//
//   - A spender is open until the log has recorded its final marks, and then closed. A hand-over is the message
//     in which a gate that stops sends those marks.
//   - A spender is missing while a new broker lacks some of its marks.
//   - It is doubted once the log knows that. The broker before is its witness, if no later one has heard from it.
//   - An absentee is a spender that was closed for its silence, and may yet say what it spent. A holding is its part of a window.
//   - A region's horizon is a time in the log. No broker of the region grants units of a window that begins after it.
//   - A seat is the few units of a large limit that every gate keeps in hand, so that its first call need not wait.
//   - A recall asks a gate to give back the units that it has in hand.
//   - A gift is units that a region gives to the reserve, from which the log fills other regions' requests.
//
// # Why a window is never overspent
//
//  1. A gate spends only up to its mark. It may lower the mark at any time. Only the answer to its latest request,
//     from the broker of the latest tenure that it knows, raises it. (spender.go, and grant/long.go)
//  2. A broker keeps the sum of the marks, and of what closed spenders used, within the region's share. Units that it
//     is giving to another region stop counting as its own before it tells the log. (Broker.viewOf)
//  3. A new broker assumes that the spenders it has not heard from have all that the others do not. It assumes that only
//     of windows within their horizons, since no broker grants units of a later one. (Broker.unreportedUse)
//     It may go by an earlier broker's figure for doubted spenders, since no broker grants those anything. (doubt.go)
//  4. The log takes commands only from the present broker, or closings from a witness, and records each spender's use of each account once. (long/tenure.go)
//
// An old broker that has not heard of its successor does no harm. It can reach only spenders that the new one has not heard from.
//
// How many units to lend, and when to ask other regions for more, has no bearing on any of that (trade.go, review.go, and package tuning).
package broker

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Node is one process's part in long windows. It is the broker whenever the log says so, and in a gate it is also a
// spender. It is not safe for concurrent use. Each method takes the present time, and Flush returns the messages that they have made.
type Node struct {
	self    *nodev1.Broker
	long    *long.Record // the broker and the spender share it, so it is replaced only in place
	broker  *Broker      // nil unless this process is the broker
	spender *Spender     // nil in a keeper
	// witnesses are the brokers that this process has been, while the log may have use for their marks.
	witnesses    []*witness
	excusedAt    time.Duration // when nextExcuse last looked
	stopping     bool          // see Stop
	keeperAtHome bool          // see SetKeeperAtHome
}

// NewKeeper returns the node of a keeper.
func NewKeeper(name string, incarnation uint64) *Node {
	return &Node{self: &nodev1.Broker{Incarnation: incarnation, Name: name, Keeper: true}, long: ledger.NewLong()}
}

// NewGate returns the node of a gate. handOvers are what earlier incarnations of the gate have left on its disk.
func NewGate(name string, table *grant.Table, handOvers []*nodev1.MarkRequest) *Node {
	n := &Node{self: &nodev1.Broker{Incarnation: table.Incarnation(), Name: name}, long: ledger.NewLong()}
	n.spender = newSpender(name, table, n.long, handOvers)
	return n
}

// Self returns this process as the log would name it as a broker.
func (n *Node) Self() *nodev1.Broker { return n.self }

// Long returns the node's copy of the log's record. The caller must not change it.
func (n *Node) Long() *long.Record { return n.long }

// Spender returns a gate's spender.
func (n *Node) Spender() *Spender { return n.spender }

// IsBroker reports whether this process is its region's broker.
func (n *Node) IsBroker() bool { return n.broker != nil }

// Apply takes in a change to the ledger. In a gate, the table must have had it first.
func (n *Node) Apply(u *nodev1.LedgerUpdate, now clock.Instant) {
	n.long.Apply(u)
	n.follow(now, u)
}

// Install takes in a snapshot of the ledger.
func (n *Node) Install(parts []*nodev1.LedgerUpdate, now clock.Instant) {
	*n.long = *ledger.NewLong()
	for _, part := range parts {
		n.long.Apply(part)
	}
	n.follow(now, parts...)
}

// follow acts on updates that the record has taken in.
func (n *Node) follow(now clock.Instant, updates ...*nodev1.LedgerUpdate) {
	if n.broker != nil && !n.broker.isCurrent() {
		n.witnesses = append(n.witnesses, &witness{Broker: n.broker, endedAt: now.Mono, steadySince: now.Mono})
		n.broker = nil
	}
	n.witnesses = slices.DeleteFunc(n.witnesses, func(w *witness) bool { return !w.follow(now) })
	if len(n.witnesses) > keptWitnesses && !n.witnesses[0].missesAGate() {
		n.witnesses = slices.Delete(n.witnesses, 0, 1)
	}
	for region := 0; region < account.MaxRegions && n.broker == nil; region++ {
		if n.long.Region(region).GetBroker().GetIncarnation() == n.self.Incarnation {
			n.broker = newBroker(n.long, region, now)
		}
	}
	if n.broker != nil {
		n.broker.follow(updates, now)
	}
	if n.spender != nil {
		n.spender.follow(updates, now)
	}
}

// Serve answers a request from a gate of this region, whose name its link has proven. It returns nil if this process is not the broker that the gate means.
func (n *Node) Serve(request *nodev1.MarkRequest, gate string, now clock.Instant) *nodev1.MarkReply {
	for _, w := range n.witnesses {
		w.hear(request, gate)
	}
	if n.broker == nil {
		return nil
	}
	return n.broker.serve(request, gate, now)
}

// Early reports whether a request names a tenure or a spender that this node has yet to hear of.
func (n *Node) Early(request *nodev1.MarkRequest) bool {
	row := n.long.Region(int(request.Region % account.MaxRegions))
	return request.Epoch != n.long.Deal.Epoch() || request.Tenure > row.GetTenure() || request.Spender > row.GetLastSpender()
}

// Lists reports whether this process is the broker of a spender that is open, and is the given gate's.
func (n *Node) Lists(spender uint32, gate string) bool {
	return n.broker != nil && n.broker.spenders[spender] != nil && n.broker.spenders[spender].Name == gate
}

// NameOf returns the gate that an open spender belongs to, if this process is its broker.
func (n *Node) NameOf(spender uint32) (name string, ok bool) {
	if n.broker == nil || n.broker.spenders[spender] == nil {
		return "", false
	}
	return n.broker.spenders[spender].Name, true
}

// Stop has the node name another broker to succeed it, now or whenever it comes to be the broker.
func (n *Node) Stop() { n.stopping = true }

// SetKeeperAtHome says whether a gate follows a keeper of its own region, which would make a safer broker than it does.
func (n *Node) SetKeeperAtHome(atHome bool) { n.keeperAtHome = atHome }

// Needed reports whether the process should stay up: because its hand-over has not been recorded, or because it is
// the broker or a witness, and some spender that it knows of is still open.
func (n *Node) Needed() bool {
	handingOver := n.spender != nil && n.spender.isHandingOver()
	lending := n.broker != nil && n.broker.hasSpenders()
	return handingOver || lending || slices.ContainsFunc(n.witnesses, (*witness).isNeeded)
}

func (s *Spender) isHandingOver() bool {
	return s.row() != nil && len(s.handOvers)+len(s.returning) > 0 || s.hasUnlisted()
}

// Work does a bounded part of the work that is due. Call it, and then Flush, by the time that NextWork returns.
func (n *Node) Work(now clock.Instant) {
	if n.spender != nil {
		n.spender.work(now)
	}
	if n.broker != nil {
		n.broker.work(now)
	}
}

// NextWork returns how soon there is work to do, other than what is due every Heartbeat.
func (n *Node) NextWork(now clock.Instant) time.Duration {
	next := Heartbeat
	if n.spender != nil {
		next = min(next, n.spender.nextWork(now))
	}
	if n.broker != nil {
		next = min(next, n.broker.nextWork())
	}
	return next
}

// Output is what a node has to send. Any of it may be lost, delayed or repeated.
type Output struct {
	Request *nodev1.MarkRequest          // to the broker that Spender.Broker names
	Recalls map[uint32]*nodev1.MarkReply // to spenders, by number
	Command *nodev1.BrokerCommand        // to the log
	Vote    *nodev1.BrokerVote           // to the log
}

// Flush returns what is ready to be sent.
func (n *Node) Flush(now clock.Instant) (out Output) {
	if s := n.spender; s != nil {
		out.Request, out.Vote, out.Command = s.nextRequest(now), s.nextVote(now), s.nextUnlisted(now)
		if out.Command == nil {
			out.Command = s.nextReturn(now)
		}
	}
	for _, w := range n.witnesses {
		if out.Command == nil {
			out.Command = w.nextTestimony(now)
		}
	}
	if out.Command == nil {
		out.Command = n.nextExcuse(now)
	}
	if out.Command != nil {
		out.Command.Sender = n.self.Incarnation
	}
	b := n.broker
	if b == nil {
		return out
	}
	if out.Request != nil { // this gate is its own broker
		if reply := b.serve(out.Request, n.self.Name, now); reply != nil {
			n.spender.Take(reply, now)
		}
		out.Request = nil
	}
	out.Recalls, b.recalls = b.recalls, nil
	if s := n.spender; s != nil && out.Recalls[s.number] != nil {
		s.Take(out.Recalls[s.number], now)
		delete(out.Recalls, s.number)
	}
	if out.Command == nil {
		out.Command = b.nextCommand(n.successor(), now)
	}
	if out.Command != nil {
		out.Command.Sender = n.self.Incarnation
	}
	return out
}

// successor returns the broker that this one should make way for, or nil. The marks of a gate that has died are
// known only to this broker, so it stays until those are in the log.
func (n *Node) successor() *nodev1.Broker {
	b := n.broker
	switch {
	case !n.stopping && !n.keeperAtHome:
		return nil
	case !b.canPassOn():
		return nil
	case n.keeperAtHome && (len(b.missing) == 0 || b.running >= deadAfter):
		return &nodev1.Broker{Keeper: true}
	case n.stopping:
		return b.anyGate(n.self.Incarnation)
	}
	return nil
}

// A key names one window of one account.
type key struct {
	account uint32
	end     account.Time
}

// find returns the account and the window that a key names, or a nil account if that window is not in use.
func find(record *long.Record, k key) (*long.Account, account.Window) {
	if a := record.Account(k.account); a != nil {
		if w, ok := record.Window(a, k.end); ok {
			return a, w
		}
	}
	return nil, account.Window{}
}

// parity tells apart the two windows of an account that can be in use at once.
func parity(a *long.Account, w account.Window) uint32 { return a.Period.Number(w.Start) % 2 }
