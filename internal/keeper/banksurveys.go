package keeper

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/banklink"
)

const (
	// surveyWithin covers a round trip to the furthest gate, on a slow network.
	surveyWithin = time.Second
	// An answer to a survey is held until the survey ends, and its samples go into the response. Honest ones have
	// at most 40 KB, in 100 shadow rules and 10 samples, or in a balance for each of 500 accounts.
	maxAnswerBytes, maxAnswerItems = 64 << 10, 1024
)

// oversized reports whether an answer to a survey holds more than an honest gate ever puts in one.
func oversized(s *nodev1.Survey) bool {
	items := len(s.Bank.GetBalances()) + len(s.ShadowRules)
	for _, r := range s.ShadowRules {
		items += len(r.Samples)
	}
	return items > maxAnswerItems || proto.Size(s) > maxAnswerBytes
}

// Survey is admin.Banks'. A keeper that is a bank is asked like a gate.
func (b *banks) Survey(ctx context.Context, gates []*tollgatev1.GateStatus, question *nodev1.Survey) map[string]*nodev1.Survey {
	id, answered := rand.Uint64(), make(chan *nodev1.Survey, len(gates))
	b.mu.Lock()
	b.surveys[id] = answered
	for _, g := range gates {
		s := &nodev1.Survey{Keeper: b.cfg.Name, Id: id, Node: g.Name, Shadows: question.Shadows, Bank: question.Bank}
		if g.Name == b.cfg.Name {
			go b.passOnSurvey(proto.CloneOf(s), false)
		} else if !b.surveyGate(s) {
			b.surveyKeeper(g.Keeper, s)
		}
	}
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.surveys, id)
	}()

	ctx, cancel := clock.WithTimeoutAwake(ctx, surveyWithin)
	defer cancel()
	answers := map[string]*nodev1.Survey{}
	for len(answers) < len(gates) && ctx.Err() == nil {
		select {
		case s := <-answered:
			answers[s.Node] = s
		case <-ctx.Done():
		}
	}
	return answers
}

// passOnSurvey takes a question on to its gate, or an answer back. What a keeper has sent goes to no other, so nothing goes round in circles.
func (b *banks) passOnSurvey(s *nodev1.Survey, fromGate bool) {
	if !s.Answered && s.Node == b.cfg.Name && s.Bank != nil {
		b.driver.Node.Survey(s.Bank, b.driver.Now())
		s.Answered, fromGate = true, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case !s.Answered:
		b.surveyGate(s)
	case s.Keeper == b.cfg.Name:
		select {
		case b.surveys[s.Id] <- s:
		default:
		}
	case fromGate:
		b.surveyKeeper(s.Keeper, s)
	}
}

// surveyGate reports whether there is a lane on which to send a question. The caller holds mu, as for surveyKeeper.
func (b *banks) surveyGate(s *nodev1.Survey) bool {
	for _, g := range slices.Backward(b.gates) {
		if g.Name == s.Node {
			banklink.Send(g.conn, banklink.Survey, s)
			return true
		}
	}
	return false
}

func (b *banks) surveyKeeper(name string, s *nodev1.Survey) {
	if p := b.peers[name]; p != nil && p.conn != nil {
		banklink.Send(p.conn, banklink.Survey, s)
	}
}
