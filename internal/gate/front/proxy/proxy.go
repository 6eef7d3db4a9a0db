// Package proxy puts a gate in front of an upstream, for those who have no proxy of their own.
//
// Its callers are strangers, so it never believes their facts, and the upstream sees no header
// of theirs that claims an identity or an address, nor their keys.
//
// A call takes one of two paths. The fast path (caller.go) takes one that is short, has come whole, and can be read
// in only one way. It writes the call anew (outbound.go) to a connection of its own (links.go), and relays any answer
// (relay.go). For every other call the connection is lent (loan.go) to net/http, which is the stock path (stock.go).
// The choice is made before the call is decided. What both paths decide, withhold and add is in this file.
//
// Some servers take a body that their handler did not read for the next call. They would run it undecided, and its answer
// would go to another caller. So a call with a body is the last on its connection to the upstream, unless it takes the fast
// path to one that is known not to do that (drains.go). If the body could be taken for a call (upload.go), it is the last
// all the same, and the upstream is told that nothing follows.
//
// A call that stays open is checked again for as long as it lasts (permit.go).
// One that has a ticket is settled when its answer ends, by the upstream's status and its Tollgate-Cost, which no caller sees.
package proxy

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/backlog"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/front/settle"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// maxHeaders bounds the lines of a call's head. Parsed, each takes about 100 bytes however short it is.
	maxHeaders = 100
	maxHead    = 32 << 10
	// A connection whose head is longer than largeHead is a stranger's until that call has been allowed.
	largeHead = 8 << 10

	// peerTimeout is how long a caller has for a handshake, for a head, and to finish a refused call and take the answer.
	peerTimeout = 10 * time.Second
	idleTimeout = 2 * time.Minute

	noAnswer = "The call was allowed, but the upstream did not answer."
)

// A Decider is a gate.
type Decider interface {
	Now() clock.Instant
	Check(*gate.Call, clock.Instant, *gate.Answer) (done bool)
	Wait(*gate.Call, *gate.Answer)
	Refuse(policy.Reason, error, *gate.Answer)
	Preview(*gate.Call, *gate.Answer) policy.Reason
	Recheck(*gate.OpenCall, *gate.Answer) policy.Reason
	WatchLapse(*gate.Call, *gate.Answer) *gate.Lapse
	settle.Settler
}

// A Proxy passes allowed calls to an upstream, and refuses the rest. A Server brings it the calls.
type Proxy struct {
	// KeepsAuthorization passes on an Authorization of a scheme that no gate checks.
	KeepsAuthorization bool
	// KeepsKey passes on the key or the JWT by which a call was allowed.
	KeepsKey bool
	// DrainsBodies is the operator's word that the upstream never takes an unread body for the next call.
	DrainsBodies bool

	gate      Decider
	backlog   *backlog.Backlog
	trust     request.Trust
	upstream  *url.URL
	links     *links            // of the fast path
	transport http.RoundTripper // of the stock path
	copier    copier
	courier   *settle.Courier
	log       *slog.Logger
	seldom    rate.Sometimes
}

// New returns a proxy for an upstream, whose URL has no path.
func New(g Decider, trust request.Trust, upstream *url.URL, log *slog.Logger) *Proxy {
	trust.Facts = false
	links := newLinks(upstream)
	return &Proxy{
		gate: g, backlog: backlog.New(2), // a call queues, and then its answer does
		trust: trust, upstream: upstream, links: links, transport: newTransport(links),
		copier: make(copier, maxLargePieces), courier: settle.NewCourier(g, log),
		log: log, seldom: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// A call is a request's head, whichever path read it.
type call struct {
	method, host, target []byte
	headers              []http1.Header
	body                 []byte // if it has come whole
	peer                 []byte // an address with no port
	secure               bool   // it came over TLS
	bare                 bool   // as reply.IsBare has it
	weight               int    // at its start, as memory.go has it
}

func (c *call) findMethods() *reply.MethodFinder {
	var types []string
	for _, h := range c.headers {
		if h.Is("content-type") {
			types = append(types, string(h.Value))
		}
	}
	return reply.FindMethods(string(c.method), types...)
}

// An exchange is the working space for one call.
type exchange struct {
	call
	request request.Request
	answer  gate.Answer
	public  batch.Answer
	lapse   *gate.Lapse // nil unless the call is passed on with a session
	bill    settle.Bill

	// Only the fast path uses these.
	parsed    http1.Request
	response  http1.ResponseHead
	writer    reply.Writer
	out       message
	told      message // the gate's headers for the caller
	toldNames []string
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// admit decides a call, counts its connection accordingly, and reports whether the call is allowed.
func (p *Proxy) admit(c *conn, x *exchange) bool {
	x.request.Reset(&p.trust)
	for _, h := range x.headers {
		x.request.Add(h.Name, h.Value)
	}
	x.request.Direct(x.method, x.host, x.target, x.peer)
	x.request.Preflight = x.request.Preflight && x.bare
	if methods := x.findMethods(); methods.Read(x.body, true) {
		x.request.URI = []byte(methods.AddTo(string(x.target)))
	}
	p.decide(c, x)
	x.answer.Public(&x.public)
	allowed := x.public.Reason == batch.Allowed
	if allowed && x.answer.IsAnonymous() {
		c.host(x.weight)
	} else if allowed && len(x.public.Tenant) > 0 { // a preflight is still a stranger's
		c.trust(x.public.Tenant, x.weight)
	} else if x.public.Reason.Status() == http.StatusUnauthorized {
		c.distrust()
	}
	// A stranger can time a thousand waits to end together, with more calls already read behind each.
	c.takeTurn()
	return allowed
}

// decide has the gate decide a call, unless it has no time to.
func (p *Proxy) decide(c *conn, x *exchange) {
	r, a := &x.request, &x.answer
	pressed := p.backlog.Pressed()
	if pressed && p.backlog.Sheds(r.Key, false) {
		due := make(chan struct{})
		p.backlog.Defer(func() { close(due) })
		<-due
		p.gate.Refuse(policy.Overloaded, nil, a)
		return
	}
	borrowsAddress, undecided := p.previewClaim(r)
	if r.Fault != nil {
		p.gate.Refuse(policy.BadRequest, r.Fault, a)
	} else if borrowsAddress {
		p.gate.Refuse(policy.BadRequest, errUntrustedBalancer, a)
	} else if !p.gate.Check(&r.Call, p.gate.Now(), a) {
		// A held burst can have more connections than strangers may.
		if lacksOnlyUnits := a.Reason == policy.Allowed; lacksOnlyUnits && !a.IsAnonymous() {
			c.trust([]byte(a.Tenant), x.weight)
		}
		p.gate.Wait(&r.Call, a)
	}
	if undecided && a.Reason == policy.Allowed { // the gate has caught up meanwhile
		if borrowsAddress, undecided = p.previewClaim(r); borrowsAddress {
			p.gate.Refuse(policy.BadRequest, errUntrustedBalancer, a)
		} else if undecided {
			p.gate.Refuse(policy.Overloaded, nil, a)
		}
	}
	if pressed {
		p.backlog.Decided(r.Key, &a.Verdict)
	}
}

// withholds reports whether a caller's header must not reach the upstream. The name is in canonical form.
func (p *Proxy) withholds(name string, value []byte) bool {
	if name == "Authorization" {
		var decoded []byte
		keeps := p.KeepsKey
		if len(apikey.InAuthorization(value, &decoded)) == 0 { // so the call passed by the key in another header
			keeps = p.KeepsAuthorization
		}
		return !keeps || apikey.Ambiguous(value)
	}
	if strings.EqualFold(name, p.trust.KeyHeader) {
		return !p.KeepsKey
	}
	return reply.Reserved(name) || reply.ClaimsAddress(name) || reply.IsLookalike(name, p.trust.KeyHeader)
}

var schemes = map[bool][]byte{false: []byte("http"), true: []byte("https")}

// vouch sets the headers that are the gate's own word to the upstream.
func (x *exchange) vouch(set func(name string, value []byte)) {
	set("X-Forwarded-For", x.request.IP)
	set("X-Forwarded-Host", x.host)
	if scheme := x.relaysWord("x-forwarded-proto"); len(scheme) > 0 {
		set("X-Forwarded-Proto", scheme)
	} else {
		set("X-Forwarded-Proto", schemes[x.secure])
	}
	if port := x.relaysWord("x-forwarded-port"); len(port) > 0 {
		set("X-Forwarded-Port", port)
	}
	for i, value := range reply.IdentityOf(&x.public) {
		if len(value) > 0 {
			set(reply.Identity[i], value)
		}
	}
}

// relaysWord returns how a call reached a trusted proxy, which may have ended TLS. Of a list, only the last is that
// proxy's own word. It is never asked for the host or the path, since the upstream must serve those that were decided.
func (x *exchange) relaysWord(name string) (last []byte) {
	if !x.request.Relayed {
		return nil
	}
	for _, h := range x.headers {
		if h.Is(name) {
			last = h.Value
		}
	}
	return bytes.TrimSpace(last[bytes.LastIndexByte(last, ',')+1:])
}

func (p *Proxy) complain(err error) {
	p.seldom.Do(func() { p.log.Warn("the upstream failed", "upstream", p.upstream.Host, "error", err) })
}
