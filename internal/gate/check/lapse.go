package check

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

const (
	// lapseSettles is how long after a session's expiry a gate with a lease has heard of its end. It forgets the session after 10 s.
	lapseSettles = 3 * time.Second
	lapseRetry   = 500 * time.Millisecond
)

// A Lapse notes that an open call's session has expired without having been ended.
// It must look while the gate still has the session, since afterwards the two look alike.
type Lapse struct {
	seen    atomic.Bool
	stopped atomic.Bool
	timer   *time.Timer
}

// WatchLapse is for a call that the answer has allowed with a session. It keeps none of their memory.
func (k *Checker) WatchLapse(c *Call, a *Answer) *Lapse {
	l, kept := new(Lapse), c.Credentials()
	l.timer = time.AfterFunc(time.UnixMilli(a.SessionExpiry).Sub(time.Unix(0, a.At.Wall))+lapseSettles, func() { l.look(k, kept) })
	return l
}

func (l *Lapse) look(k *Checker, c *Call) {
	for a := new(Answer); !l.stopped.Load(); time.Sleep(lapseRetry) {
		if k.decide((*policy.Policy).Reidentify, c, k.clock.Now(), a); a.unverified() {
			k.verify((*policy.Policy).Reidentify, c, a)
		}
		if a.Reason == policy.KeyExpired {
			l.seen.Store(true)
			return
		}
	}
}

// Stop is for when the call is over. The Lapse may be nil.
func (l *Lapse) Stop() {
	if l != nil {
		l.stopped.Store(true)
		l.timer.Stop()
	}
}

// Credentials returns a copy of all that is needed to identify a call's caller.
func (c *Call) Credentials() *Call {
	kept := &Call{MaxWait: c.MaxWait}
	kept.Key, kept.Session, kept.MinVersion = bytes.Clone(c.Key), bytes.Clone(c.Session), c.MinVersion
	kept.IP, kept.Addr = bytes.Clone(c.IP), c.Addr // by which a new JWT takes its turn
	return kept
}
