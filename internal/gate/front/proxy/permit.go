package proxy

import (
	"errors"
	"sync"
	"time"

	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	// recheckEvery is how soon a quiet call is ended. It is also how long an answer runs before it counts as a stream.
	recheckEvery = 500 * time.Millisecond
	// A gate that cannot decide holds a call's bytes back for up to longestDoubt, so that a brief loss of its lease ends no stream.
	longestDoubt = 30 * time.Second
	doubtPause   = 100 * time.Millisecond
)

var (
	errWithdrawn = errors.New("the call is no longer allowed")
	spareAnswers = sync.Pool{New: func() any { return new(gate.Answer) }}
)

// A flow is what a permit covers.
type flow int

const (
	inward   flow = iota // a body, or a WebSocket both ways
	stream               // an answer of no stated length
	download             // an answer with a length. It outlasts its credential's expiry, or one that takes longer than a JWT lives could never end.
)

// A permit lets one flow of an allowed call go on for as long as the same call would be allowed, quota aside.
// The gate is asked before each piece, and now and then while none comes. A refusal resets the caller's connection.
//
// Nothing covers the wait for an answer, or its start. The upstream has the whole call by then, and
// may itself have revoked the key or ended the session, so the caller must hear how that went.
type permit struct {
	gate   Decider
	caller *conn
	flow   flow

	mu    sync.Mutex     // guards the rest
	call  *gate.OpenCall // nil once the permit has been released
	timer *time.Timer
}

// watchLapse must come before a call is passed on, since its session may be forgotten by the time that a download begins.
func (p *Proxy) watchLapse(x *exchange) *gate.Lapse {
	if x.lapse = nil; x.answer.HasSession {
		x.lapse = p.gate.WatchLapse(&x.request.Call, &x.answer)
	}
	return x.lapse
}

// permit needs a call that owns its bytes.
func (p *Proxy) permit(caller *conn, x *exchange, f flow) *permit {
	t := &permit{gate: p.gate, caller: caller, flow: f, call: x.answer.Open(&x.request.Call)}
	t.call.OutlastsExpiry, t.call.Lapse = f == download, x.lapse
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(recheckEvery, t.tick)
	return t
}

// release must come before the call's memory is reused. It may be repeated, and the permit may be nil.
func (t *permit) release() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.call = nil
	t.timer.Stop()
	t.caller.outward.CompareAndSwap(t, nil)
}

// widen has the call judged from now on for the methods that its body names too.
func (t *permit) widen(methods *reply.MethodFinder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.call != nil {
		t.call.SetURI([]byte(methods.AddTo(string(t.call.URI))))
	}
}

func (t *permit) tick() {
	t.mu.Lock()
	if t.call != nil && t.flow != inward {
		t.caller.outward.Store(t)
	}
	t.mu.Unlock()
	if t.await() == nil {
		t.timer.Reset(recheckEvery) // if it has just been released, the next tick is the last
	}
}

// await returns nil once the next piece may pass.
func (t *permit) await() error {
	for waited := time.Duration(0); waited < longestDoubt && t.caller.open.Err() == nil; waited += doubtPause {
		reason, released := t.ask()
		if released {
			return errWithdrawn
		}
		if reason == policy.Allowed {
			return nil
		}
		if !isUndecided(reason) {
			break
		}
		time.Sleep(doubtPause)
	}
	t.caller.abort()
	return errWithdrawn
}

func (t *permit) ask() (reason policy.Reason, released bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.call == nil || t.call.Preflight {
		return policy.Allowed, t.call == nil
	}
	a := spareAnswers.Get().(*gate.Answer)
	defer spareAnswers.Put(a)
	return t.gate.Recheck(t.call, a), false
}

func isUndecided(reason policy.Reason) bool { return reason.Decision() == "retry" }

func flowOf(length int64) flow {
	if length < 0 {
		return stream
	}
	return download
}

// Write sends no more of a long answer than its permit lets by.
func (c *conn) Write(p []byte) (int, error) {
	if t := c.outward.Load(); t != nil {
		if err := t.await(); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(p)
}
