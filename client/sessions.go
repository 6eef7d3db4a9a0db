package client

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tollgate/tollgate/api/batch"
)

// Session is a session that has been saved. Present its token with the key that started it.
type Session struct {
	ID      string    `json:"id"`
	Token   string    `json:"token"` // a secret
	Version uint64    `json:"version,string"`
	Expires time.Time `json:"expires_at"`
}

// A Refusal is a gate's reason for not starting or ending a session, or not taking a settlement.
type Refusal struct {
	Reason     batch.Reason
	Detail     string
	DecisionID string // as in an Answer
}

func (r *Refusal) Error() string { return "tollgate: " + r.Reason.String() + ": " + r.Detail }

// StartSession starts a session for a key. The ttl is rounded down to whole seconds.
func (c *Client) StartSession(ctx context.Context, key string, ttl time.Duration) (Session, error) {
	seconds := uint32(min(max(ttl/time.Second, 0), math.MaxUint32))
	return c.changeSession(ctx, &batch.Call{Action: batch.StartSession, Key: []byte(key), TTLSeconds: seconds})
}

// EndSession ends a session. If it is over already, perhaps by an attempt of this very call whose
// answer was lost, the error is a Refusal with the reason batch.SessionInvalid.
func (c *Client) EndSession(ctx context.Context, key, token string) error {
	_, err := c.changeSession(ctx, &batch.Call{Action: batch.EndSession, Key: []byte(key), Session: []byte(token)})
	return err
}

func (c *Client) changeSession(ctx context.Context, call *batch.Call) (Session, error) {
	call.MaxWait = c.cfg.MaxWait
	if !fits(call) {
		return Session{}, &Refusal{Reason: batch.BadRequest, Detail: "the key or the token is too long"}
	}
	s, err := c.askGates(ctx, call)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Reason == batch.VersionLost {
		return c.askGates(ctx, call) // as in Check: the refusal has replaced our own token
	}
	return s, err
}

// askGates tries each gate once at most, until one saves the change or refuses it for good.
func (c *Client) askGates(ctx context.Context, call *batch.Call) (Session, error) {
	faults := ErrUnreachable
	for g := range c.inOrder() {
		a, err := g.check(ctx, call, 0, c.Version())
		c.Observe(a.Version)
		switch {
		case err != nil && ctx.Err() != nil:
			return Session{}, ctx.Err()
		case err != nil:
		case a.Allowed():
			return a.change.session, nil
		case a.change.detail == "": // every gate that knows the action says why it refused
			err = errors.New(g.GRPC + " is too old to change sessions over the stream: upgrade gates before clients")
		case a.Reason.Decision() != "retry":
			return Session{}, &Refusal{a.Reason, a.change.detail, a.DecisionID}
		default:
			if unfit(a.Reason, true) { // the only version token here is the client's own
				g.rest()
			}
			err = &Refusal{a.Reason, a.change.detail, a.DecisionID}
		}
		faults = errors.Join(faults, err)
	}
	return Session{}, faults
}

// A sessionAnswer is the part of an answer that only a change to a session has.
type sessionAnswer struct {
	session Session
	detail  string
}

func newSessionAnswer(a *batch.Answer) *sessionAnswer {
	return &sessionAnswer{
		session: Session{ID: string(a.SessionID), Token: string(a.SessionToken), Version: a.Version, Expires: time.UnixMilli(a.SessionExpires).UTC()},
		detail:  string(a.Detail),
	}
}
