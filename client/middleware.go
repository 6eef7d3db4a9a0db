package client

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
)

// Middleware lets only allowed calls reach next, and answers the rest as a gate would. If no gate
// answers, it refuses.
//
// It takes the key, the session and the version token from the request's headers, and the address
// from its connection. It believes nothing else that a caller says: describe, if not nil, may add
// facts, or the address that a proxy of yours reports. Only if it changes the address does next get
// X-Forwarded-Proto and the other headers in which a proxy says where a call came from.
//
// It decides a call once, from its head, and never touches its body. If the call's key or session stops working after the
// answer has begun, it cancels the request's context, with ErrWithdrawn. For a WebSocket, see Guard.
//
// It settles a call that has a ticket when the handler returns or panics, by the answer's status and its cost: see SetCost.
func (c *Client) Middleware(next http.Handler, describe func(*http.Request, *Call)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call Call
		r = r.WithContext(r.Context()) // the only copy, which is changed in place
		if r.MultipartForm == nil {
			defer removeUploads(r)
		}
		a, detail, relayed := c.decide(r, describe, &call)
		public := &batch.Answer{
			Reason: a.Reason, Version: a.Version, Tenant: []byte(a.Tenant), SessionID: []byte(a.SessionID),
			RetryAfter: uint32(a.RetryAfter / time.Second), RetryAfterMs: uint32(a.UnitsAfter.Milliseconds()), Windows: a.Windows,
			DecisionID: []byte(a.DecisionID), KeyID: []byte(a.KeyID), Scopes: reply.AppendScopes(nil, a.Scopes),
		}
		if !a.Allowed() {
			reply.Writer{ForPages: c.cfg.AllowPreflights}.Refuse(w, public, time.Now().Unix(), detail)
			return
		}
		end, ctx := c.newEnding(r.Context(), a.Ticket)
		a.Ticket = "" // so that a handler cannot show it to the caller
		now, panicked := time.Now(), true
		if a.Tenant != "" { // a preflight is nobody's, and no gate has decided it
			reply.Tell(w.Header(), public, now.Unix())
			ctx = context.WithValue(ctx, answerKey{}, a)
		}
		restore := keepLimits(w.Header(), public, now)
		defer func(h http.Header) { restore(); end.end(h, panicked) }(w.Header())
		w = end.watch(w, restore)
		*r = *r.WithContext(ctx)
		r.Header = r.Header.Clone()
		r.Trailer = nil // trailers come after the decision, and could name a false tenant
		reply.SetIdentity(r.Header, public)
		for i, names := range r.Header["Connection"] { // a reverse proxy drops the headers that this names
			isOurs := func(name string) bool { return reply.Reserved(strings.TrimSpace(name)) }
			r.Header["Connection"][i] = strings.Join(slices.DeleteFunc(strings.Split(names, ","), isOurs), ",")
		}
		reply.DropLookalikes(r.Header, c.cfg.KeyHeader)
		if r.Header.Get(c.cfg.KeyHeader) != "" && !c.cfg.KeepAuthorization {
			r.Header.Del("Authorization")
		}
		if !relayed {
			reply.DropClaims(r.Header)
		}
		if upgrade := r.Header.Values("Upgrade"); len(upgrade) != 1 || !strings.EqualFold(upgrade[0], "websocket") {
			r.Header.Del("Upgrade") // a handler that took an upgrade to h2c would serve further calls, unchecked
		}
		if call.Key == "" { // so there is nothing to revoke
			next.ServeHTTP(w, r)
		} else {
			credential{client: c, key: call.Key, session: call.Session, version: a.Version}.serve(next, w, r)
		}
		panicked = false
	})
}

// removeUploads does for a copy of a request what net/http does only for the original.
func removeUploads(r *http.Request) {
	if r.MultipartForm != nil {
		_ = r.MultipartForm.RemoveAll() // the call is over, so there is nobody to tell
	}
}

type answerKey struct{}

// FromContext returns the answer that let a request through Middleware. A CORS preflight has none.
func FromContext(ctx context.Context) (Answer, bool) {
	a, ok := ctx.Value(answerKey{}).(Answer)
	return a, ok
}

// decide fills in the call, and also reports whether describe found the call to have come through a proxy.
func (c *Client) decide(r *http.Request, describe func(*http.Request, *Call), call *Call) (_ Answer, detail string, relayed bool) {
	if *call, detail = c.readCall(r); detail != "" {
		return Answer{Reason: batch.BadRequest}, detail, false
	}
	if hasCredential := call.Key != "" || call.BadCredential; c.cfg.AllowPreflights && !hasCredential && isPreflight(r) {
		return Answer{Reason: batch.Allowed}, "", false
	}
	read := *call
	carrySession(r, call)
	if carried := *call; describe != nil {
		describe(r, call)
		if call.Key != read.Key {
			keepSent(r, &carried)
			takeBack(call, &read, &carried)
			carrySession(r, call)
		}
	}
	keepSent(r, call)
	a, err := c.Check(r.Context(), *call)
	if err != nil {
		return Answer{Reason: batch.Stale, RetryAfter: time.Second}, "No gate answered.", false
	}
	return a, a.Detail, call.IP != read.IP
}

// sent is what a middleware presented, before it removed our headers.
type sent struct {
	key, session string
	minVersion   uint64
}

// sentKey names in a context what was sent with one API key.
type sentKey struct{ key string }

// carrySession gives a call the session and the version token that a middleware further out took from the headers.
// A call with another key is another call, and gets neither.
func carrySession(r *http.Request, call *Call) {
	if outer, ok := r.Context().Value(sentKey{call.Key}).(sent); ok {
		call.Session, call.MinVersion = cmp.Or(call.Session, outer.session), max(call.MinVersion, outer.minVersion)
	}
}

// keepSent changes r in place, to keep a call's session and version token for the next middleware.
func keepSent(r *http.Request, call *Call) {
	if call.Session != "" || call.MinVersion != 0 {
		*r = *r.WithContext(context.WithValue(r.Context(), sentKey{call.Key}, sent{call.Key, call.Session, call.MinVersion}))
	}
}

// takeBack undoes carrySession, once describe has named another key. What describe itself set stays.
func takeBack(call, read, carried *Call) {
	if call.Session == carried.Session {
		call.Session = read.Session
	}
	if call.MinVersion == carried.MinVersion {
		call.MinVersion = read.MinVersion
	}
}

func isPreflight(r *http.Request) bool {
	asks := r.Header.Get("Origin") != "" && r.Header.Get("Access-Control-Request-Method") != ""
	return r.Method == http.MethodOptions && asks && reply.IsBare(r)
}

func (c *Client) readCall(r *http.Request) (call Call, fault string) {
	header := func(name string) string {
		if len(r.Header.Values(name)) > 1 {
			fault = "the header " + name + " is given more than once"
		}
		return r.Header.Get(name)
	}
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	call = Call{Method: r.Method, Host: r.Host, URI: r.RequestURI, IP: peer.Addr(), Session: header("Tollgate-Session")}
	call.Key = string(apikey.InAuthorization([]byte(header("Authorization")), new([]byte)))
	if key := header(c.cfg.KeyHeader); key != "" {
		if call.Key != "" {
			fault = "the call has two keys: send one, in one header"
		}
		call.Key = key
	}
	call.BadCredential = call.Key == "" && len(r.Header.Values("Authorization"))+len(r.Header.Values(c.cfg.KeyHeader)) > 0
	// Gates refuse these two as well.
	if r.Method == http.MethodConnect {
		fault = "the method CONNECT is never allowed, since its tunnel could carry calls that no gate sees"
	}
	if bracketed, _, _ := strings.Cut(r.Host, "]"); strings.HasPrefix(bracketed, "[") {
		if addr, err := netip.ParseAddr(bracketed[1:]); err != nil || !addr.Is6() {
			fault = "the host has brackets, and is not an IPv6 address"
		}
	}
	call.Traceparent = r.Header.Get("Traceparent")
	if token := header("Tollgate-Min-Version"); token != "" {
		var err error
		if call.MinVersion, err = strconv.ParseUint(token, 10, 64); err != nil {
			fault = "the header Tollgate-Min-Version is not a version: send back a Tollgate-Version as it came"
		}
	}
	return call, fault
}
