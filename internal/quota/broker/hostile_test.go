package broker

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A theft is a log, the keepers of two regions, an honest gate, and the thief of another gate's key.
type theft struct {
	*rand.Rand
	ledger *ledger.Ledger
	index  uint64
	now    clock.Instant
	table  *grant.Table
	nodes  []*Node // the honest gate, and then the keepers
}

const honestGate, thievingGate, distantGate = 1, 2, 3

var theftPeriods = []account.Period{3600, 86400, 3600}

func (w *theft) commit(apply func(ledger.Entry)) {
	w.index++
	e := ledger.Entry{Index: w.index, Time: account.TimeOf(w.now.Wall), Keeper: "a/keeper", Incarnation: 1, Epoch: 1}
	w.ledger.Begin(e)
	apply(e)
	if u := w.ledger.End(); u != nil {
		w.table.Apply(u)
		for _, n := range w.nodes {
			n.Apply(proto.CloneOf(u), w.now)
		}
	}
}

func (w *theft) command(c *nodev1.QuotaCommand) {
	w.commit(func(e ledger.Entry) { w.ledger.Apply(e, c) })
}

func (w *theft) number() int64 {
	return []int64{0, 0, 1, -1, w.Int64N(1000), account.MaxUnits, math.MaxInt64, math.MinInt64}[w.IntN(8)]
}

// window usually names one that is in use, since any other is turned away at once.
func (w *theft) window() (id uint32, end int64) {
	if w.IntN(10) == 0 {
		return uint32(w.number()), w.number()
	}
	i := w.IntN(len(theftPeriods))
	return uint32(i + 1), int64(theftPeriods[i].At(account.TimeOf(w.now.Wall) + account.Time(w.IntN(16_000)-6000)).End)
}

func (w *theft) marks() (marks []*nodev1.Mark) {
	for range w.IntN(4) {
		m := &nodev1.Mark{Spent: w.number(), Units: w.number(), Need: w.number(), Want: w.number(), Refused: w.number()}
		m.Account, m.End = w.window()
		marks = append(marks, m)
	}
	return marks
}

func (w *theft) brokerCommand(row *nodev1.RegionRow) *nodev1.BrokerCommand {
	c := &nodev1.BrokerCommand{Tenure: row.Tenure, Sequence: row.Applied + 1, Closing: &nodev1.Closing{Next: uint32(w.number())}}
	for _, m := range w.marks() {
		c.Changes = append(c.Changes, &nodev1.ShareChange{
			Account: m.Account, End: m.End, Spent: m.Spent, Give: m.Units, Want: m.Want, Urgent: m.Need > 0, Usual: m.Refused > 0,
			Doubt: &nodev1.Doubt{Mark: w.number(), Spent: w.number(), Ceiling: w.number()},
		})
		c.Closing.Uses = append(c.Closing.Uses, &nodev1.FinalUse{Account: m.Account, End: m.End, Spent: w.number(), Lost: w.number(), Ceiling: account.MaxUnits,
			InHand: w.number(), Held: w.number(), HeldUnder: w.number(),
		})
	}
	for range min(w.IntN(3), len(row.Spenders)) {
		s := row.Spenders[w.IntN(len(row.Spenders))]
		c.Closing.Spenders, c.Closing.Recorded = append(c.Closing.Spenders, s.Number), append(c.Closing.Recorded, s.Recorded)
	}
	c.Closing.Absentees = c.Closing.Spenders
	for _, use := range c.Closing.Uses {
		for _, number := range c.Closing.Spenders {
			use.Holdings = append(use.Holdings, &nodev1.Holding{Spender: number, Spent: use.Held, Units: use.InHand})
		}
	}
	c.Doubted, c.Unheard, c.Testimony = c.Closing.Spenders, c.Closing.Spenders, w.IntN(10) == 0
	if w.IntN(20) == 0 {
		c.Successor = &nodev1.Broker{Keeper: w.IntN(2) == 0, Incarnation: w.Uint64N(4)}
	}
	return c
}

// steal sends one hostile message.
func (w *theft) steal() {
	gate, keeper, row := w.nodes[0], w.nodes[1], w.ledger.Long().Region(0)
	thief := &nodev1.Broker{Incarnation: thievingGate, Name: "a/thief"}
	switch w.IntN(8) {
	case 0: // it can join many times, and so has as many votes as it needs
		nominee := []*nodev1.Broker{thief, keeper.Self(), gate.Self()}[w.IntN(3)]
		if row.Tenure == 0 || w.IntN(20) == 0 {
			w.command(&nodev1.QuotaCommand{Votes: []*nodev1.BrokerVote{
				{Voter: honestGate, Tenure: row.Tenure, Nominee: nominee}, {Voter: thievingGate, Tenure: row.Tenure, Nominee: nominee},
			}})
		}
	case 1, 2:
		c := w.brokerCommand(row)
		w.command(Relay(&nodev1.QuotaCommand{Broker: c}, thief, keeper.Self()))
		for _, a := range row.Absentees {
			use := &nodev1.UnlistedUse{Epoch: 1, Absentee: a.Number}
			for _, change := range c.Changes {
				use.Marks = append(use.Marks, &nodev1.Mark{Account: change.Account, End: change.End, Spent: change.Spent})
			}
			w.command(Relay(&nodev1.QuotaCommand{Broker: &nodev1.BrokerCommand{Unlisted: use}}, thief, keeper.Self()))
		}
	case 3:
		reply := &nodev1.MarkReply{Tenure: row.Tenure, Recalls: w.marks()}
		if sent := gate.spender.sent; sent != nil {
			reply.Sequence = sent.Sequence
			for range sent.Marks {
				reply.Grants = append(reply.Grants, &nodev1.MarkGrant{Units: w.number(), Limit: w.number(), Elsewhere: w.number(), Shortage: nodev1.Shortage(w.IntN(6))})
			}
		}
		gate.Spender().Take(reply, w.now)
	default:
		request := &nodev1.MarkRequest{
			Epoch: 1, Region: uint32(w.number()), Tenure: row.Tenure, Spender: row.LastSpender - w.Uint32N(4), Sequence: w.index,
			Marks: w.marks(), Complete: w.IntN(2) == 0, Final: w.IntN(20) == 0,
		}
		w.nodes[w.IntN(2)].Serve(request, []string{"a/thief", "a/gate"}[w.IntN(2)], w.now) // gates may share a certificate
	}
}

// FuzzThief sends brokers, spenders and the log well-formed messages with extreme numbers. They may spoil quota. They
// may not make a node panic or hang, least of all through the log, which would stop every keeper at each start.
func FuzzThief(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		w := &theft{Rand: rand.New(rand.NewPCG(seed, 0)), ledger: ledger.New(), table: grant.New(honestGate, time.Millisecond)}
		w.now.Wall = time.Date(2027, 1, 1, 23, 59, 20, 0, time.UTC).UnixNano() // so that every window ends on the way
		w.nodes = []*Node{NewGate("a/gate", w.table, nil), NewKeeper("a/keeper", 11), NewKeeper("b/keeper", 13)}
		gates := []*nodev1.GateRow{{Incarnation: honestGate, Name: "a/gate"}, {Incarnation: thievingGate, Name: "a/thief"}, {Incarnation: distantGate, Name: "b/gate"}}
		w.command(&nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: gates}})
		w.command(&nodev1.QuotaCommand{Votes: []*nodev1.BrokerVote{{Voter: distantGate, Nominee: w.nodes[2].Self()}}})
		w.commit(func(ledger.Entry) {
			for i, limit := range []int64{100, 1 << 49, 1_000_000} {
				w.ledger.Create(uint32(i+1), account.Terms{Tenant: "t", Period: theftPeriods[i], Limit: limit, Cost: int64(i + 1)})
			}
		})
		for range 1500 {
			step := time.Duration(w.IntN(100)) * time.Millisecond
			w.now.Mono, w.now.Wall = w.now.Mono+step, w.now.Wall+int64(step)
			w.steal()
			if w.IntN(100) == 0 { // a gate leaves the roster, or all return
				gone := w.IntN(2 * len(gates))
				w.command(&nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: append(gates[:min(gone, 2):min(gone, 2)], gates[min(gone+1, 2):]...)}})
			}
			i := w.IntN(len(theftPeriods))
			if ids := []uint32{uint32(i + 1)}; w.IntN(50) == 0 { // an operator tries to repair it
				w.command([]*nodev1.QuotaCommand{{Reopen: ids}, {Restart: ids}}[w.IntN(2)])
			}
			w.nodes[0].Spender().Await(uint32(i+1), theftPeriods[i].At(account.TimeOf(w.now.Wall)), 1)
			for _, n := range w.nodes {
				n.Work(w.now)
				out := n.Flush(w.now)
				if out.Command != nil {
					w.command(&nodev1.QuotaCommand{Broker: out.Command})
				}
				if out.Request == nil {
					continue
				}
				if reply := w.nodes[1].Serve(out.Request, n.Self().Name, w.now); reply != nil {
					n.Spender().Take(reply, w.now)
				}
			}
		}
	})
}
