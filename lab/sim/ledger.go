package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// This file is a keeper's part in quota, wired as packages keeper and store wire it. units.go is a gate's, and host.go carries their messages.

// In a payload, these stand between the serial number and a message.
const (
	quotaTag    = "q"
	editTag     = "e"
	regionTag   = "r"
	subjectsTag = "u"
)

const (
	tendEvery   = 200 * time.Millisecond
	gateSilence = 600 * time.Millisecond
)

// keeperQuota is what a keeper holds in memory for quota. Only the ledger's rows are on its disk.
type keeperQuota struct {
	ledger   *ledger.Ledger
	node     *node
	tailFrom uint64 // a gate that has less than this index needs a snapshot
	heard    []*heardGate

	// presenceSeq and sealSeq are the places of its latest presence and seal among its proposals. It sends
	// no other until it has applied that one.
	presenceSeq, sealSeq *uint64
}

type heardGate struct {
	gate  *gate
	hello *nodev1.Hello
	at    time.Duration
}

func (k *keeper) submitTagged(tag string, m proto.Message) (seq *uint64) {
	k.w.serial++
	payload, err := proto.MarshalOptions{}.MarshalAppend(fmt.Appendf(nil, "%d%s", k.w.serial, tag), m)
	must(err)
	return k.submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: payload}})
}

func untag(payload []byte, tag string, m proto.Message) bool {
	data, ok := bytes.CutPrefix(bytes.TrimLeft(payload, "0123456789"), []byte(tag))
	return ok && proto.Unmarshal(data, m) == nil
}

func (k *keeper) startQuota() {
	k.quota = new(keeperQuota)
	k.quota.node = &node{process: &k.process, keeper: k}
	k.quota.node.run(quotasim.NewKeeper(k.quota.node, k.name, k.w.rand.Uint64()|1))
	k.loadLedger()
	k.every(tendEvery, tendEvery, k.tendQuota)
}

func (k *keeper) loadLedger() {
	k.quota.ledger, k.quota.tailFrom = k.state.ledger.Load(nil), k.state.at.GetIndex()
	k.quota.node.FeedSnapshot(k.state.ledger.Snapshot(nil))
}

func (k *keeper) applyToLedger(b *replica.Batch) {
	if b.Install {
		k.loadLedger()
		k.w.tally["ledger installed"] += min(len(k.state.ledger), 1)
	}
	if len(b.Entries) == 0 {
		return
	}
	fed := k.state.feedIndex
	for _, e := range b.Entries {
		k.applyEntry(e, b.Position.History)
	}
	rows := quotasim.Rows{} // a new map, since disks and snapshots share the old one
	maps.Copy(rows, k.state.ledger)
	rows.Save(k.quota.ledger)
	k.state.ledger = rows
	k.w.ledgerAt(k, b.Position.Index)
	for _, h := range k.quota.heard {
		if k.state.feedIndex > fed {
			k.feed(h.gate)
		}
	}
}

func (k *keeper) applyEntry(e replica.Entry, history uint64) {
	q, entry := k.quota, ledger.Entry{Index: e.Index, Time: account.Time(e.Time), Keeper: e.Member, Incarnation: e.Incarnation, Epoch: history + uint64(e.Era)}
	for _, span := range e.Used {
		entry.Closed = append(entry.Closed, span.From, span.To)
	}
	q.ledger.Begin(entry)
	if c := new(nodev1.QuotaCommand); untag(e.Payload, quotaTag, c) {
		q.ledger.Apply(entry, c)
	} else if c := new(tollgatev1.Change); untag(e.Payload, editTag, c) {
		k.applyEdit(e.Index, c)
	} else if r := new(tollgatev1.Region); untag(e.Payload, regionTag, r) {
		q.ledger.SetRegion(r)
	} else if untag(e.Payload, subjectsTag, c) {
		k.createSubjectLimits()
	}
	u := q.ledger.End()
	if err := q.ledger.Check(u); err != nil {
		k.w.fail("%s: %v", k.name, err)
	}
	if u != nil {
		k.state.feedIndex = e.Index
		q.node.Feed(u)
	}
	k.w.published(k, e.Index, u)
}

// applyEdit retires the account of a deleted limit only for passAnIDOn, so a limit that returns finds what it had spent.
func (k *keeper) applyEdit(index uint64, c *tollgatev1.Change) {
	l := k.quota.ledger
	id, put := k.w.edited(index, c, l.NextID()), c.GetPutLimit()
	if put == nil {
		if a := l.Account(id); a != nil && a.Closes == 0 {
			l.Delete(id)
		}
		return
	}
	terms := account.Terms{Tenant: put.Tenant, Period: account.Period(put.WindowSeconds), Limit: int64(put.Limit), Cost: int64(put.Cost), Shadow: put.Shadow}
	if a := l.Account(id); a == nil || a.Shard != account.ShardOf(put.Tenant) {
		l.Create(id, terms)
	} else {
		l.Edit(id, terms)
	}
}

// feed brings a gate up to what this keeper has applied.
func (k *keeper) feed(g *gate) {
	state, tailFrom := k.state, k.quota.tailFrom
	k.w.net.send(&k.process, &g.process, true, func() { g.follow(state, tailFrom) })
}

// tendQuota tells the log which gates this keeper hears and, if it leads, seals the ledger's changes.
func (k *keeper) tendQuota() {
	q, c, summary := k.quota, new(nodev1.QuotaCommand), k.quota.ledger.Summary()
	q.heard = slices.DeleteFunc(q.heard, func(h *heardGate) bool { return k.mono()-h.at >= gateSilence })
	var serving []*nodev1.GateRow
	for _, h := range q.heard {
		if h.hello.Serving {
			serving = append(serving, &nodev1.GateRow{Incarnation: h.hello.Incarnation, Name: h.gate.name})
		}
	}
	slices.SortFunc(serving, func(a, b *nodev1.GateRow) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	same := func(a, b *nodev1.GateRow) bool { return a.Incarnation == b.Incarnation }
	if !k.inFlight(q.presenceSeq) && !slices.EqualFunc(serving, summary.Heard[k.name], same) {
		c.Presence = &nodev1.Presence{Gates: serving}
	}
	if !k.inFlight(q.sealSeq) && summary.LastUnsealed != 0 && k.leads() {
		if through, horizon := k.replica.Seal(summary.LastUnsealed); through >= summary.FirstUnsealed {
			_, epoch := k.horizon()
			c.Seal = &nodev1.Seal{Epoch: epoch, Through: through, Horizon: horizon}
		}
	}
	if c.Presence == nil && c.Seal == nil {
		return
	}
	seq := k.submitTagged(quotaTag, c)
	if c.Presence != nil {
		q.presenceSeq = seq
	}
	if c.Seal != nil {
		q.sealSeq = seq
	}
}

// inFlight reports whether the keeper has yet to get past one of its proposals. Like package replog, it goes
// by the position, because a snapshot can take a keeper past its own entry without showing it.
func (k *keeper) inFlight(seq *uint64) bool {
	passed := func(m *nodev1.Member) bool { return m.Nonce == k.replica.Nonce && m.Seq >= *seq }
	return seq != nil && !slices.ContainsFunc(k.state.at.GetMembers(), passed)
}

func (k *keeper) horizon() (horizon int64, epoch uint64) {
	horizon, era := k.replica.Horizon()
	return horizon, k.replica.History() + uint64(era)
}

func (k *keeper) hear(g *gate, hello *nodev1.Hello) {
	q := k.quota
	q.heard = slices.DeleteFunc(q.heard, func(h *heardGate) bool { return h.hello.Incarnation == hello.Incarnation })
	q.heard = append(q.heard, &heardGate{g, hello, k.mono()})
}

// relay passes a frame on to the gate that this keeper's ledger knows by its number.
func (k *keeper) relay(f *nodev1.Frame) {
	if to := k.quota.ledger.Deal().Gate(f.To); to != nil {
		k.w.deliver(&k.process, to, f)
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
