package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// This file is a keeper's part in quota, wired as packages keeper and store wire it. units.go is a gate's.

// In a payload, these stand between the serial number and a message.
const (
	quotaTag  = "q"
	editTag   = "e"
	regionTag = "r"
)

const (
	tendEvery   = 200 * time.Millisecond
	undealAfter = 2 * time.Second
)

// keeperQuota is what a keeper holds in memory for quota. Only the ledger's rows are on its disk.
type keeperQuota struct {
	ledger   *book.Ledger
	tailFrom uint64                 // a gate that has less than this index needs a snapshot
	heardAt  [regions]time.Duration // from each region's bank, that it serves
	ledSince time.Duration          // zero unless it leads

	// These are the places of its latest presence, seal and command of each region among its proposals. It sends
	// no other until it has applied that one.
	presenceSeq, sealSeq *uint64
	relayedSeqs          map[string]*uint64
}

// rows are what a keeper has of the ledger on its disk, by key.
type rows map[string]*nodev1.BookUpdate

func (r rows) inOrder(take func(*nodev1.BookUpdate)) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		take(r[key])
	}
}

// snapshot returns the book of a gate that is too far behind for updates.
func (r rows) snapshot() *book.Book {
	b := book.New()
	r.inOrder(func(u *nodev1.BookUpdate) { b.Apply(u) })
	return b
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
	k.quota = &keeperQuota{relayedSeqs: map[string]*uint64{}}
	k.loadLedger()
	k.every(tendEvery, tendEvery, k.tendQuota)
}

func (k *keeper) loadLedger() {
	k.quota.ledger, k.quota.tailFrom = book.NewLedger(), k.state.at.GetIndex()
	k.state.ledger.inOrder(k.quota.ledger.Load)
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
	saved := rows{} // a new map, since disks and snapshots share the old one
	maps.Copy(saved, k.state.ledger)
	k.quota.ledger.Save(func(key []byte, row *nodev1.BookUpdate) {
		if saved[string(key)] = row; row == nil {
			delete(saved, string(key))
		}
	})
	k.state.ledger = saved
	k.w.ledgerAt(k, b.Position.Index)
	if k.state.feedIndex > fed {
		k.feed(k.w.gates[k.region])
	}
}

func (k *keeper) applyEntry(e replica.Entry, history uint64) {
	l, entry := k.quota.ledger, book.Entry{Index: e.Index, Time: book.Time(e.Time), Epoch: history + uint64(e.Era)}
	for _, span := range e.Used {
		entry.Closed = append(entry.Closed, span.From, span.To)
	}
	l.Begin(entry)
	if c := new(nodev1.BankCommand); untag(e.Payload, quotaTag, c) {
		l.Apply(c)
	} else if c := new(tollgatev1.Change); untag(e.Payload, editTag, c) {
		k.applyEdit(e.Index, c)
	} else if r := new(tollgatev1.Region); untag(e.Payload, regionTag, r) {
		l.SetWeight(r.Name, uint8(r.Weight))
	}
	u := l.End()
	if u != nil {
		k.state.feedIndex = e.Index
	}
	k.w.published(k, e.Index, u)
}

// applyEdit never retires the account of a deleted limit, so a limit that returns finds what it had spent.
func (k *keeper) applyEdit(index uint64, c *tollgatev1.Change) {
	l := k.quota.ledger
	id, put := k.w.edited(index, c, l.NextID()), c.GetPutLimit()
	switch exists := l.Book().Account(id) != nil; {
	case put != nil && exists:
		l.Edit(id, book.SpecOf(put))
	case put != nil:
		l.Create(id, book.SpecOf(put))
	case exists:
		l.Delete(id)
	}
}

// feed brings a gate up to what this keeper has applied.
func (k *keeper) feed(g *gate) {
	state, tailFrom := k.state, k.quota.tailFrom
	k.w.net.send(&k.process, &g.process, true, func() { g.follow(state, tailFrom) })
}

// tendQuota has the leader seal the ledger's changes, and tell the log which regions to deal.
func (k *keeper) tendQuota() {
	q, summary := k.quota, k.quota.ledger.Summary()
	if !k.leads() {
		q.ledSince = 0
		return
	} else if q.ledSince == 0 {
		q.ledSince = k.mono()
	}
	if !k.inFlight(q.sealSeq) && summary.LastUnsealed != 0 {
		if through, horizon := k.replica.Seal(summary.LastUnsealed); through >= summary.FirstUnsealed {
			_, epoch := k.horizon()
			q.sealSeq = k.submitTagged(quotaTag, &nodev1.BankCommand{Epoch: epoch, Seal: &nodev1.BookSeal{Through: through, Horizon: horizon}})
		}
	}
	presence, differs := new(nodev1.BankPresence), false
	for region, heardAt := range q.heardAt {
		if index, post := summary.Post(regionName(region)); post.Line != 0 {
			serves := heardAt != 0 && k.mono()-heardAt < undealAfter
			if differs = differs || serves != (summary.Deal.Lines[index] != 0); serves {
				presence.Regions = append(presence.Regions, uint32(index))
			}
		}
	}
	if differs && !k.inFlight(q.presenceSeq) && k.mono()-q.ledSince > time.Second {
		q.presenceSeq = k.submitTagged(quotaTag, &nodev1.BankCommand{Epoch: summary.Epoch, Presence: presence})
	}
}

// relay submits a bank's command, unless its region's last is still on its way. Banks repeat what is lost.
func (k *keeper) relay(c *nodev1.BankCommand) {
	if seqs := k.quota.relayedSeqs; !k.inFlight(seqs[c.Region]) {
		seqs[c.Region] = k.submitTagged(quotaTag, c)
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

func must(err error) {
	if err != nil {
		panic(err)
	}
}
