package gate

import (
	"errors"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

var (
	errTTL       = errors.New("ttl_seconds must be a whole number from 1 to 2592000 (30 days)")
	errNoSession = errors.New("the request names no session: send its token as Tollgate-Session")
	errBacklog   = errors.New("too many sessions are waiting to be saved; nothing was changed")
	errExpired   = errors.New("by the time in the keepers' log this session has expired, so it is not kept; if that goes on, a clock is wrong, and `tollgate status` says more")
	errUnknown   = errors.New("no keeper confirmed the change in time, so its fate is unknown; it is safe to try again")
)

// A Session is what its owner is told of a new session.
type Session struct {
	ID      policy.SessionID
	Token   string
	Expires time.Time
}

// StartSession starts a session for the call's key, and blocks until it is saved. The session is
// good if the answer is Allowed, and then the answer's version is the one that saved it.
func (g *Gate) StartSession(c *Call, ttl time.Duration, a *Answer) Session {
	defer g.tallies.countSession(a)
	if ttl < time.Second || ttl > policy.MaxSessionTTL {
		a.refuse(policy.BadRequest, errTTL)
		return Session{}
	}
	c.Session = nil // an old one, perhaps over, is no reason to refuse a new one
	if !g.identify(c, a) {
		return Session{}
	}
	if err := g.allowance.take(a.Tenant, ttl, a.At.Mono); err != nil {
		a.refuse(policy.LimitReached, err)
		return Session{}
	}
	secret := policy.NewSessionSecret()
	a.HasSession, a.SessionID, a.SessionExpiry = true, secret.ID(), time.Unix(0, a.At.Wall).Add(ttl).UnixMilli()
	if !g.save((*sessionBatch).start, a) {
		return Session{}
	}
	return Session{a.SessionID, secret.Token(a.Version), time.UnixMilli(a.SessionExpiry).UTC()}
}

// EndSession ends the call's session, and blocks until that is saved.
func (g *Gate) EndSession(c *Call, a *Answer) {
	defer g.tallies.countSession(a)
	if len(c.Session) == 0 {
		a.refuse(policy.BadRequest, errNoSession)
	} else if g.identify(c, a) {
		g.save((*sessionBatch).end, a)
	}
}

// identify is a check without rules or quota.
func (g *Gate) identify(c *Call, a *Answer) bool {
	g.judge((*policy.Policy).Identify, c, g.clock.Now(), a)
	if a.ahead() && c.patience() > 0 && g.waiters.enter(tokenPlaces) {
		defer g.waiters.leave()
		g.waiters.await(a.Needs, c.patience())
		g.judge((*policy.Policy).Identify, c, g.clock.Now(), a)
	}
	return a.Reason == policy.Allowed
}

func (g *Gate) save(change sessionChange, a *Answer) bool {
	version, err := g.sessions.save(change, &a.Verdict)
	if err != nil {
		a.refuse(policy.Overloaded, err)
		return false
	}
	// The feed is usually ahead of the acknowledgement. If not, spare the caller a retry here.
	g.waiters.await(version, maxQuiet)
	a.Version = version
	return true
}
