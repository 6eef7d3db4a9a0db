// Package client asks Tollgate's gates for decisions.
//
// A Client keeps a batch stream open to each of its gates. It sends a call at once, along with
// any others that are already waiting, and never holds one back to fill a batch. It presents the
// highest version that it has been told, so the policy that it sees never goes backward, and it
// turns to the next gate when one is down, silent, stale or overloaded.
//
//	c, err := client.New(client.Config{Gates: []client.Gate{{GRPC: "127.0.0.1:7481"}}})
//	...
//	http.ListenAndServe(":8080", c.Middleware(api, nil))
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/api/batch"
)

// Config describes a Client.
type Config struct {
	Gates []Gate // in order of preference: the nearest first

	// TLS is nil for gates that listen in the clear, as gates do by default. Set it for gates with public_tls, so that
	// keys do not cross the network in the clear. Neither its gain nor its cost was measured. See
	// journal/decisions/off-by-default.md and SECURITY.md.
	TLS *tls.Config

	// MaxWait is how long a gate may wait for a version or a session that has not reached it.
	// The default, 500 ms, covers a change made in another region. Negative means no wait.
	MaxWait time.Duration

	// Timeout is how long after that a silent gate is given up for the next. The default is 1 s, or 1.25 s with no MaxWait.
	// A gate is also silent while it holds a call, so the two together must be longer than any limit's waitMs.
	Timeout time.Duration

	// Affinity spreads calls evenly over the gates that are not backups, so that Gates is no order of preference.
	// No gate is better for a tenant than another. It is off because calls then share fewer batches, and the first
	// gate may be the nearest. Turn it on if one client has more calls than one gate can decide.
	Affinity bool

	// RetryEmptyFor is how long Check may go on retrying a call that is told share_empty, each time after
	// its UnitsAfter. Units are then on their way from other regions, so a burst gets what the limit has left.
	// It is off because each retry holds the call for up to a second. Set it if your callers would rather wait than get
	// a 429, and you cannot give the limit a waitMs, which is quicker. See journal/decisions/held-calls.md.
	RetryEmptyFor time.Duration

	// KeyHeader names a header, such as X-Api-Key, in which Middleware also looks for the key.
	// Callers that send keys that way then need not change. That gain was not measured. It is off because the name is
	// your API's own, so set it if your API has such a header. See journal/decisions/off-by-default.md and
	// docs/checks.md, and journal/bugs/x4-second-key.md for a hole that it had.
	KeyHeader string

	// KeepAuthorization has Middleware pass on an Authorization header of another scheme, beside a key in KeyHeader. Set it if
	// your API signs its calls there. It is off because no gate checks that header, so a revoked key could work in it.
	// See journal/bugs/ev16b-unchecked-key-reaches-the-api.md.
	KeepAuthorization bool

	// AllowPreflights has Middleware pass on a browser's CORS preflight, which has no key, without asking a gate.
	// Pages of other origins can then call the API. That gain was not measured. It is off because anybody can send one,
	// unchecked. Set it if browsers call your API, and your handler answers a preflight with the CORS headers and does
	// nothing else. See journal/decisions/off-by-default.md and "CORS preflights" in docs/checks.md.
	AllowPreflights bool

	// Log is told of settlements that fail in the background. The default is slog's.
	Log *slog.Logger
}

// Gate holds the addresses of one gate.
type Gate struct {
	GRPC string // host:port

	// Backup keeps the gate for calls that no other can answer, such as a gate of another region.
	Backup bool

	// Deprecated: HTTP is not used, since sessions are started and ended over the stream.
	HTTP string
}

// A Client is safe for concurrent use. Share one, so that its calls share batches.
type Client struct {
	cfg     Config
	gates   []*gate
	backups []*gate
	turns   atomic.Uint32 // counts calls, if they are spread
	version atomic.Uint64
	alive   context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	settling atomic.Int32   // settlements in the background
	seldom   rate.Sometimes // for complaints about those
}

// ErrUnreachable means that no gate gave an answer. The call must not go through.
var ErrUnreachable = errors.New("tollgate: no gate answered")

// New returns a client, which connects in the background. Close it when done.
func New(cfg Config) (*Client, error) {
	if !slices.ContainsFunc(cfg.Gates, func(g Gate) bool { return !g.Backup }) {
		return nil, errors.New("tollgate: Config.Gates lists no gate, or only backups")
	}
	cfg.MaxWait = cmp.Or(cfg.MaxWait, 500*time.Millisecond)
	cfg.Timeout = cmp.Or(cfg.Timeout, max(time.Second, longestHold-max(cfg.MaxWait, 0)))
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{cfg: cfg, alive: ctx, stop: stop, seldom: rate.Sometimes{Interval: 10 * time.Second}}
	for _, addresses := range cfg.Gates {
		g := &gate{Gate: addresses, tried: make(chan struct{}), abandon: func(ticket string) { c.SettleLater(ticket, Outcome{}) }}
		if g.Backup {
			c.backups = append(c.backups, g)
		} else {
			c.gates = append(c.gates, g)
		}
		c.running.Go(func() { g.connect(ctx, &c.cfg) })
	}
	return c, nil
}

// Close ends the client's connections, once its settlements are in or 5 s have passed. Other calls in flight fail.
// Shut your server down first.
func (c *Client) Close() {
	c.flush()
	c.stop()
	c.running.Wait()
}

// Call is one API call to decide.
type Call struct {
	Key        string // or a JWT; without "Bearer "
	Method     string
	URI        string // the path and query, as they were received
	Host       string // for rules
	IP         netip.Addr
	Session    string // a session's token, if any
	MinVersion uint64 // the caller's own version token, if any

	// BadCredential is for a caller that sent a credential with no key in it, such as an empty header or another scheme.
	// It gets key_unknown. A call with neither this nor a Key is decided as the anonymous tenant, if there is one.
	BadCredential bool

	// Facts for rules and limits, believed only by gates that are configured to.
	Amount *int64
	Cost   *int64           // what it spends of limits with costFromCall, and adds to usage's units: from 1 to 2³¹−1
	Meters map[string]int64 // the same for limits that name a meter
	Attrs  map[string]string

	Traceparent string // of the caller's span, as in W3C Trace Context
}

// Answer is a gate's decision.
type Answer struct {
	Reason     batch.Reason
	Version    uint64         // zero for a bad request or a retry
	Tenant     string         // for an allow
	SessionID  string         // for an allow that had a session
	Ticket     string         // for an allow that is to be settled: see Settle. Keep it from the caller.
	RetryAfter time.Duration  // in whole seconds
	UnitsAfter time.Duration  // for share_empty: when units should have come, which may be sooner
	Windows    []batch.Window // for an allow, those charged; for a limit, those that refused
	DecisionID string         // for a 401, a 403 or a 429: `tollgate why` explains it
	Detail     string         // for a bad request, if the gate does not believe a fact that the call needs: a sentence that says so

	// For an allow, from gates that have tell_key set.
	KeyID  string
	Scopes []string

	change *sessionAnswer // set if the call was to start or end a session
}

// Allowed reports whether the call may go through.
func (a Answer) Allowed() bool { return a.Reason == batch.Allowed }

// Version returns the highest version that the client has been told: its token.
func (c *Client) Version() uint64 { return c.version.Load() }

// Observe raises the client's token, to the version of a change just made, say. Give it only
// versions that you trust: one from the far future would make every later call wait and fail.
func (c *Client) Observe(version uint64) {
	for old := c.Version(); old < version && !c.version.CompareAndSwap(old, version); {
		old = c.Version()
	}
}

// Check decides a call. A refusal is an Answer; an error means that there is none.
// A call whose gate fails is sent to the next, so it may be charged to its limits twice.
func (c *Client) Check(ctx context.Context, call Call) (Answer, error) {
	for deadline := time.Now().Add(c.cfg.RetryEmptyFor); ; {
		a, err := c.checkOnce(ctx, &call)
		pause := cmp.Or(a.UnitsAfter, max(a.RetryAfter, time.Second))
		if a.Reason != batch.ShareEmpty || pause > time.Until(deadline) || !sleep(ctx, pause) {
			return a, err
		}
	}
}

// sleep waits for d, and reports whether it did. It does not begin a wait that ctx would cut short.
func sleep(ctx context.Context, d time.Duration) bool {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= d {
		return false
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *Client) checkOnce(ctx context.Context, call *Call) (Answer, error) {
	token := c.Version()
	a, err := c.check(ctx, call, token)
	if a.Reason == batch.VersionLost && token > call.MinVersion {
		// It may be our own token that a restore has lost. That is no fault of this caller's.
		return c.check(ctx, call, c.Version())
	}
	return a, err
}

// check tries each gate once at most, those that have lately refused last.
func (c *Client) check(ctx context.Context, call *Call, token uint64) (last Answer, err error) {
	wire := call.wire()
	wire.MaxWait = c.cfg.MaxWait
	if !fits(wire) {
		return Answer{Reason: batch.BadRequest}, nil
	}
	var faults error
	for g := range c.inOrder() {
		a, err := g.check(ctx, wire, call.MinVersion, token)
		c.Observe(a.Version)
		switch {
		case ctx.Err() != nil && err != nil:
			return Answer{}, ctx.Err()
		case err != nil:
			faults = errors.Join(faults, err)
		case unfit(a.Reason, token >= call.MinVersion):
			g.rest()
			last = a
		case a.Reason.Decision() == "retry":
			last = a
		default:
			return a, nil
		}
	}
	if last.Reason == 0 {
		return last, errors.Join(ErrUnreachable, faults)
	}
	return last, nil
}

// unfit reports whether a reason is about the whole gate, so that later calls should avoid it for a while. Any other reason
// to retry can be one caller's alone, as a forged token or one tenant's quota is. Only that call goes on to the next gate.
func unfit(r batch.Reason, ownToken bool) bool {
	return r == batch.Stale || r == batch.VersionAhead && ownToken
}

// inOrder yields the gates in the order in which to try them. Those that have lately refused come last.
func (c *Client) inOrder() iter.Seq[*gate] {
	return func(yield func(*gate) bool) {
		var resting []*gate
		for g := range c.preferred() {
			if g.resting() {
				resting = append(resting, g)
			} else if !yield(g) {
				return
			}
		}
		slices.Values(resting)(yield)
	}
}

func (c *Client) preferred() iter.Seq[*gate] {
	return func(yield func(*gate) bool) {
		first := 0
		if c.cfg.Affinity {
			first = int(c.turns.Add(1) % uint32(len(c.gates)))
		}
		for i := range c.gates {
			if !yield(c.gates[(first+i)%len(c.gates)]) {
				return
			}
		}
		slices.Values(c.backups)(yield)
	}
}

// maxTraceparent is twice the usual length. A longer one is left out, since it must not change an answer.
const maxTraceparent = 110

func (call *Call) wire() *batch.Call {
	w := &batch.Call{
		Key: []byte(call.Key), Method: []byte(call.Method), URI: []byte(call.URI),
		Host: []byte(call.Host), IP: call.IP.WithZone(""), Session: []byte(call.Session), BadCredential: call.BadCredential,
		Meters: metersOf(call.Meters),
	}
	if len(call.Traceparent) <= maxTraceparent {
		w.Traceparent = []byte(call.Traceparent)
	}
	if call.Amount != nil {
		w.Amount, w.HasAmount = *call.Amount, true
	}
	if call.Cost != nil {
		w.Cost, w.HasCost = *call.Cost, true
	}
	for name, value := range call.Attrs {
		w.Attrs = append(w.Attrs, batch.Attr{Name: []byte(name), Value: []byte(value)})
	}
	return w
}

// maxURI is the longest that a gate takes. It would answer bad_request to a longer one, so that need not be sent.
const maxURI = 8192

// fits reports whether a call is safe to send. One huge call must not end the stream for the rest.
func fits(c *batch.Call) bool {
	return sizeOf(c) <= batch.MaxCall && len(c.Attrs) <= batch.MaxAttrs && len(c.URI) <= maxURI
}

// sizeOf returns no less than the bytes that a call takes in a message.
func sizeOf(c *batch.Call) int64 {
	n := 128 + len(c.Key) + len(c.Method) + len(c.URI) + len(c.Host) + len(c.Session) + len(c.Traceparent) // generous for tags and numbers
	for _, a := range c.Attrs {
		n += 16 + len(a.Name) + len(a.Value)
	}
	for _, m := range c.Meters {
		n += 24 + len(m.Name)
	}
	return int64(n + len(c.Ticket))
}
