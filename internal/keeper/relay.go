package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Keepers carry gates' quota messages between regions, so that a hundred gates need no more long links
// than five keepers do. A relay keeps nothing, and sends each frame on at most once. A frame that it
// cannot deliver is lost, and the gate that sent it repeats any units that are worth that.

const (
	relayLane link.Lane = "relay"
	// relayGather is how long a frame waits for those of the region's other gates, which send on the same beat.
	relayGather   = time.Millisecond
	maxQuotaBatch = 4 << 20
	// surveyWithin covers a round trip to the furthest gate, on a slow network.
	surveyWithin = time.Second
	// An answer to a survey is held until the survey ends, and its samples go into the response. Honest ones have
	// at most 40 KB, in 100 shadow rules and 10 samples, or in a line for each limit of a tenant and of its plan.
	maxAnswerBytes, maxAnswerItems = 64 << 10, 1024
)

// relay is guarded by the lock of quota.
type relay struct {
	peers      []*relayPeer
	surveys    map[uint64]chan *nodev1.Survey
	lastSurvey uint64
	fronts     map[string]*outbox.Outbox // by name (fronts.go)
}

type relayPeer struct {
	name, address string
	inTouch       bool
	out           *outbox.Outbox // nil while there is no link
	hangUp        context.CancelFunc
}

func newRelay() relay {
	return relay{surveys: map[uint64]chan *nodev1.Survey{}, fronts: map[string]*outbox.Outbox{}}
}

// tendRelays keeps a link to every other keeper.
func (q *quota) tendRelays(ctx context.Context, running *sync.WaitGroup, members []replica.MemberStatus) {
	var peers []*relayPeer
	for _, m := range members {
		if m.Name != q.cfg.Name {
			peers = append(peers, &relayPeer{name: m.Name, address: q.log.Address(m.Name), inTouch: m.InTouch})
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for i, p := range peers {
		if known := slices.IndexFunc(q.peers, func(old *relayPeer) bool { return old.name == p.name && old.address == p.address }); known >= 0 {
			q.peers[known].inTouch, peers[i] = p.inTouch, q.peers[known]
			q.peers = slices.Delete(q.peers, known, known+1)
			continue
		}
		var dialling context.Context
		dialling, p.hangUp = context.WithCancel(ctx)
		running.Go(func() {
			link.Redial(dialling, q.creds, p.name, p.address, relayLane, func(ctx context.Context, conn *link.Conn) { q.sendTo(ctx, p, conn) })
		})
	}
	for _, gone := range q.peers {
		gone.hangUp()
	}
	q.peers = peers
}

func (q *quota) sendTo(ctx context.Context, p *relayPeer, conn *link.Conn) {
	set := func(out *outbox.Outbox) {
		q.mu.Lock()
		defer q.mu.Unlock()
		p.out = out
	}
	out := outbox.New()
	set(out)
	defer set(nil)
	go conn.Drain()
	out.Send(ctx, conn, relayGather)
}

// serveKeeper takes what another keeper relays.
func (q *quota) serveKeeper(_ context.Context, conn *link.Conn) {
	for b := new(nodev1.QuotaBatch); conn.Recv(b) == nil; b = new(nodev1.QuotaBatch) {
		q.mu.Lock()
		q.forward(b, nil)
		q.mu.Unlock()
		if len(b.Wanted) > 0 {
			q.long.Do(func(n *broker.Node, now clock.Instant) { n.Foresee(b.Wanted, now) })
		}
	}
}

// tellKeepers sends a batch to every other keeper that is in touch.
func (q *quota) tellKeepers(b *nodev1.QuotaBatch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, p := range q.peers {
		if p.out != nil && p.inTouch {
			p.out.Put(b)
		}
	}
}

// forward sends on the frames and surveys of a batch. from is the gate that sent it, or nil if a keeper
// did. What a keeper has sent goes only to gates, so nothing can go round in circles.
func (q *quota) forward(b *nodev1.QuotaBatch, from *attachedGate) {
	if len(b.Frames) == 0 && len(b.Surveys) == 0 {
		return
	}
	summary, batches := q.store.Ledger(), map[*outbox.Outbox]*nodev1.QuotaBatch{}
	batchFor := func(out *outbox.Outbox) *nodev1.QuotaBatch {
		if batches[out] == nil {
			batches[out] = new(nodev1.QuotaBatch)
		}
		return batches[out]
	}
	isSender := func(number uint32) bool {
		g := summary.Deal.Gate(number)
		return from == nil || g != nil && g.Incarnation == from.hello.Incarnation && g.Name == from.name
	}
	for _, f := range b.Frames {
		if out := q.route(summary, f.To, from != nil); out != nil && isSender(f.From) {
			batchFor(out).Frames = append(batchFor(out).Frames, f)
		}
	}
	for _, s := range b.Surveys {
		var out *outbox.Outbox
		switch {
		case !s.Answered && from == nil && s.Front != "":
			out = q.fronts[s.Front]
		case !s.Answered && from == nil:
			out = q.route(summary, s.Gate, false)
		case !s.Answered || !isSender(s.Gate) || oversized(s):
		case s.Keeper == q.cfg.Name:
			select {
			case q.surveys[s.Id] <- s:
			default:
			}
		case from != nil:
			out = q.toKeeper(func(p *relayPeer) bool { return p.name == s.Keeper })
		}
		if out != nil {
			batchFor(out).Surveys = append(batchFor(out).Surveys, s)
		}
	}
	for out, b := range batches {
		out.Put(b)
	}
}

// oversized reports whether an answer to a survey holds more than an honest gate ever puts in one.
func oversized(s *nodev1.Survey) bool {
	items := len(s.Lines) + len(s.ShadowRules)
	for _, r := range s.ShadowRules {
		items += len(r.Samples)
	}
	return items > maxAnswerItems || proto.Size(s) > maxAnswerBytes
}

// route returns the way to a gate, or nil. It prefers to go by a keeper of the gate's own region,
// because a gate may hang up on a distant keeper at any time, and what is then on its way is lost.
func (q *quota) route(summary *ledger.Summary, number uint32, viaKeepers bool) *outbox.Outbox {
	to := summary.Deal.Gate(number)
	if to == nil {
		return nil
	}
	var direct *attachedGate
	for _, g := range q.gates {
		if g.hello.Incarnation == to.Incarnation && g.name == to.Name {
			direct = g
		}
	}
	region := pki.Region(to.Name)
	if direct != nil && (!viaKeepers || region == pki.Region(q.cfg.Name)) {
		return direct.out
	} else if !viaKeepers {
		return nil
	}
	atHome := func(p *relayPeer) bool { return pki.Region(p.name) == region }
	hears := func(p *relayPeer) bool {
		return slices.ContainsFunc(summary.Heard[p.name], func(g *nodev1.GateRow) bool { return g.Incarnation == to.Incarnation })
	}
	if out := q.toKeeper(func(p *relayPeer) bool { return atHome(p) && hears(p) }); out != nil {
		return out
	} else if direct != nil {
		return direct.out
	}
	return q.toKeeper(hears, atHome)
}

// toKeeper returns the way to a keeper that is in touch, and that passes the earliest test that any does.
func (q *quota) toKeeper(tests ...func(*relayPeer) bool) *outbox.Outbox {
	for _, test := range tests {
		for _, p := range q.peers {
			if p.out != nil && p.inTouch && test(p) {
				return p.out
			}
		}
	}
	return nil
}

// askGates sends a survey to some gates, and returns the answers that come in time.
func (q *quota) askGates(ctx context.Context, gates []*ledger.Gate, question *nodev1.Survey) map[uint32]*nodev1.Survey {
	answers := map[uint32]*nodev1.Survey{}
	q.survey(ctx, len(gates), func(id uint64) {
		summary := q.store.Ledger()
		for _, g := range gates {
			if out := q.route(summary, g.Number, true); out != nil {
				out.Put(&nodev1.QuotaBatch{Surveys: []*nodev1.Survey{{Keeper: q.cfg.Name, Id: id, Gate: g.Number, Lines: question.Lines, Shadows: question.Shadows}}})
			}
		}
	}, func(s *nodev1.Survey) int {
		if len(s.Lines) == len(question.Lines) {
			answers[s.Gate] = s
		}
		return len(answers)
	})
	return answers
}

// survey calls ask under the lock, and then gives answers to take, until that has as many as are wanted or the time is up.
func (q *quota) survey(ctx context.Context, wanted int, ask func(id uint64), take func(*nodev1.Survey) (has int)) {
	answered := make(chan *nodev1.Survey, wanted)
	q.mu.Lock()
	q.lastSurvey++
	id := q.lastSurvey
	q.surveys[id] = answered
	ask(id)
	q.mu.Unlock()
	defer func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		delete(q.surveys, id)
	}()

	ctx, cancel := clock.WithTimeoutAwake(ctx, surveyWithin)
	defer cancel()
	for has := 0; has < wanted && ctx.Err() == nil; {
		select {
		case s := <-answered:
			has = take(s)
		case <-ctx.Done():
		}
	}
}
