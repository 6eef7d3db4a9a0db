package keeper

import (
	"context"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
)

// A front may not use the lane of quota, and has no number in the roster. So surveys of shadow rules reach it by name, on a lane that carries nothing else.

// serveFront serves one front's lane of surveys.
func (q *quota) serveFront(ctx context.Context, conn *link.Conn) {
	if !conn.Peer().Front {
		return
	}
	name, out := conn.Peer().Name, outbox.New()
	go out.Send(ctx, conn, 0)
	q.mu.Lock()
	q.fronts[name] = out
	q.mu.Unlock()
	conn.LimitMessages(maxQuotaBatch)
	for b := new(nodev1.QuotaBatch); conn.Recv(b) == nil; b = new(nodev1.QuotaBatch) {
		for _, s := range b.Surveys {
			if s.Answered && s.Front == name && s.Gate == 0 && !oversized(s) {
				q.passOnAnswer(s)
			}
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.fronts[name] == out {
		delete(q.fronts, name)
	}
}

func (q *quota) passOnAnswer(s *nodev1.Survey) {
	q.mu.Lock()
	defer q.mu.Unlock()
	b := &nodev1.QuotaBatch{Surveys: []*nodev1.Survey{s}}
	if s.Keeper == q.cfg.Name {
		q.forward(b, nil)
	} else if out := q.toKeeper(func(p *relayPeer) bool { return p.name == s.Keeper }); out != nil {
		out.Put(b)
	}
}

// askFronts asks some fronts about shadow rules, each by way of the keeper that feeds it. It returns the answers that come in time, by name.
func (q *quota) askFronts(ctx context.Context, fronts []*tollgatev1.GateStatus, question *tollgatev1.ShadowRulesRequest) map[string]*nodev1.Survey {
	answers := map[string]*nodev1.Survey{}
	q.survey(ctx, len(fronts), func(id uint64) {
		for _, f := range fronts {
			out := q.fronts[f.Name]
			if out == nil {
				out = q.toKeeper(func(p *relayPeer) bool { return p.name == f.Keeper })
			}
			if out != nil {
				out.Put(&nodev1.QuotaBatch{Surveys: []*nodev1.Survey{{Keeper: q.cfg.Name, Id: id, Front: f.Name, Shadows: question}}})
			}
		}
	}, func(s *nodev1.Survey) int {
		if s.Gate == 0 {
			answers[s.Front] = s
		}
		return len(answers)
	})
	return answers
}
