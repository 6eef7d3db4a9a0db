package gate

import (
	"errors"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/gate/check"
	"github.com/tollgate/tollgate/internal/policy"
)

var (
	errTTL       = errors.New("ttl_seconds must be a whole number from 1 to 2592000 (30 days)")
	errNoSession = errors.New("the request names no session: send its token as Tollgate-Session")
	errBacklog   = errors.New("too many sessions are waiting to be saved; nothing was changed")
	errExpired   = errors.New("by the time in the keepers' log this session has expired, so it is not kept; if that goes on, a clock is wrong, and `tollgate status` says more")
	errUnknown   = errors.New("no keeper confirmed the change in time, so its fate is unknown; it is safe to try again")
)

// A SessionChange is a request to start or end a session, and then its outcome. It can be reused.
type SessionChange struct {
	End bool          // end the call's session, in place of starting one
	TTL time.Duration // of the session to start
	ID  uint64        // the front's own name for the request

	// OnlyVerify leaves out the change, so that the answer only says whether the call's key and session still work.
	OnlyVerify bool

	// Answer is Allowed if the change was saved, and then its version is the one that saved it.
	Answer Answer

	secret policy.SessionSecret
	place  check.Place // held while it is being saved
}

// AppendToken appends the token of the session that was started.
func (s *SessionChange) AppendToken(b []byte) []byte {
	return s.secret.AppendToken(b, s.Answer.Version)
}

// A SessionReceiver is given its changes once they have their answers, all those of one batch together.
// One goroutine serves every receiver, so ReceiveSessions must not block.
type SessionReceiver interface {
	ReceiveSessions([]*SessionChange)
}

// ChangeSession begins a change. It never blocks, and keeps none of the call's memory.
//
// If it returns false the change has its answer already. Otherwise the change
// is the gate's until the receiver is given it, which may happen before ChangeSession returns.
func (g *Gate) ChangeSession(c *Call, s *SessionChange, to SessionReceiver) (pending bool) {
	a := &s.Answer
	switch {
	case s.OnlyVerify:
	case s.End && len(c.Session) == 0:
		return g.refuseSession(a, policy.BadRequest, errNoSession)
	case !s.End && (s.TTL < time.Second || s.TTL > policy.MaxSessionTTL):
		return g.refuseSession(a, policy.BadRequest, errTTL)
	case !s.End:
		c.Session = nil // an old one, perhaps over, is no reason to refuse a new one
	}
	if !g.Identify(s.test(), c, a) {
		go g.changeSessionAfterWait(c.Credentials(), s, to)
		return true
	}
	return g.queueSession(s, to)
}

func (g *Gate) changeSessionAfterWait(c *Call, s *SessionChange, to SessionReceiver) {
	g.AwaitIdentity(s.test(), c, &s.Answer)
	if !g.queueSession(s, to) {
		to.ReceiveSessions([]*SessionChange{s})
	}
}

// test is a check without rules or quota.
func (s *SessionChange) test() check.Test {
	if s.OnlyVerify {
		return (*policy.Policy).Reidentify
	}
	return (*policy.Policy).Identify
}

// queueSession queues a change whose caller has been identified, or refuses it.
func (g *Gate) queueSession(s *SessionChange, to SessionReceiver) (pending bool) {
	a := &s.Answer
	if s.OnlyVerify {
		return false
	}
	if a.Reason != policy.Allowed {
		g.tallies.countSession(a)
		return false
	}
	if !s.End {
		if err := g.drawSecret(s, a.At.Mono); err != nil {
			return g.refuseSession(a, policy.LimitReached, err)
		}
		a.HasSession = true
		a.SessionExpiry = time.Unix(0, a.At.Wall).Add(s.TTL).UnixMilli()
	}
	return g.sessions.add(s, to) || g.refuseSession(a, policy.Overloaded, errBacklog)
}

// drawSecret makes s the start of a session that nobody has heard of, if its tenant's allowance has room.
func (g *Gate) drawSecret(s *SessionChange, now time.Duration) error {
	if err := g.allowance.take(s.Answer.Tenant, s.TTL, now); err != nil {
		return err
	}
	s.secret = policy.NewSessionSecret()
	s.Answer.SessionID = s.secret.ID()
	return nil
}

func (g *Gate) refuseSession(a *Answer, reason policy.Reason, fault error) (pending bool) {
	a.Overrule(reason, fault)
	g.tallies.countSession(a)
	return false
}

// answerSessions gives a batch's changes their answers. The result is nil if the batch's fate is unknown.
func (g *Gate) answerSessions(b *sessionBatch, result *nodev1.SessionResult) {
	for to, changes := range b.changes {
		for _, s := range changes {
			s.place.Release()
			version, hadEnded := result.GetVersion(), false
			if s.End {
				if endedAt := g.sessions.ends.release(s.Answer.SessionID); b.second && version != 0 {
					version = endedAt
				} else {
					hadEnded = endedAt != 0 && endedAt < version // by another request, of which this gate had not heard
				}
			}
			switch a := &s.Answer; {
			case result.GetShed() && !b.second:
				g.refuseSession(a, policy.Overloaded, errBacklog)
			case version == 0:
				g.refuseSession(a, policy.Overloaded, errUnknown)
			case hadEnded:
				a.Version = version
				g.refuseSession(a, policy.SessionInvalid, nil)
			case a.SessionExpiry < result.LogTime:
				g.refuseSession(a, policy.Overloaded, errExpired)
			default:
				a.Version = version
				g.tallies.countSession(a)
			}
		}
		g.sessions.saving.Add(-int32(len(changes)))
		to.ReceiveSessions(changes)
	}
	b.changes = nil // its lane may remember the batch for a long while
}
