// Package request reads a call out of HTTP headers, for every dialect that has them and whatever
// server parsed them. It allocates nothing, and guesses at nothing: a header that matters and is
// given twice is refused, unless it is a list.
package request

import (
	"bytes"
	"errors"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
)

// Trust says what a listener believes.
type Trust struct {
	Facts   bool           // Tollgate-Amount, Tollgate-Cost and Tollgate-Attr-*; otherwise they are policy.Claims
	Proxies []netip.Prefix // whose word on the address before them counts

	KeyHeader  string // in lower case: a header that may hold the key, in place of Authorization
	Preflights bool   // a browser's CORS preflight needs no key
}

// A Request gathers one call. It keeps views of the headers given to Add.
type Request struct {
	gate.Call
	Fault error // the first thing found wrong
	// Relayed is set by Direct if the peer is a trusted proxy, and by Forwarded if the last address may be one.
	Relayed bool
	// ClaimedIP is set by Direct if a private peer that is not trusted says that it relays the call for this public address.
	ClaimedIP []byte

	trust     *Trust
	seen      uint
	forwarded []byte
	joined    []byte    // behind an X-Forwarded-For of several lines
	described error     // what is wrong with a proxy's description of the call, which only Forwarded believes
	decoded   []byte    // behind a key that came as Basic
	cost      cost.Cost // room to read one in
}

type header int

const (
	authorization header = iota
	method
	uri
	forwardedFor
	session
	minVersion
	maxWait
	amount
	callCost
	host
	origin
	requestMethod
)

var names = [...]string{
	authorization: "authorization",
	method:        "x-forwarded-method",
	uri:           "x-forwarded-uri",
	forwardedFor:  "x-forwarded-for",
	session:       "tollgate-session",
	minVersion:    "tollgate-min-version",
	maxWait:       "tollgate-max-wait",
	amount:        "tollgate-amount",
	callCost:      "tollgate-cost",
	host:          "x-forwarded-host",
	origin:        "origin",
	requestMethod: "access-control-request-method",
}

// ofLength sorts the headers by the lengths of their names.
var ofLength = func() (all [32][]header) {
	for h, name := range names {
		all[len(name)] = append(all[len(name)], header(h))
	}
	return all
}()

const (
	attrPrefix  = "tollgate-attr-"
	traceparent = "traceparent"
)

var (
	errMinVersion = errors.New("the header Tollgate-Min-Version is not a version: send back a Tollgate-Version as it came")
	errMaxWait    = errors.New("the header Tollgate-Max-Wait is not a whole number of milliseconds")
	errAmount     = errors.New("the header Tollgate-Amount is empty")
	errForwarded  = errors.New("a check needs the headers X-Forwarded-Method, X-Forwarded-Uri and X-Forwarded-For")
	errTwoKeys    = errors.New("the call has two keys: send one, in one header")
	errRepeated   = func() (errs [len(names)]error) {
		for h, name := range names {
			errs[h] = errors.New("the header " + name + " is given more than once")
		}
		return errs
	}()
)

// Reset begins a new call.
func (r *Request) Reset(trust *Trust) {
	attrs, claimed, meters, claimedMeters := r.Attrs[:0], r.Claims.Attrs[:0], r.Meters[:0], r.Claims.Meters[:0]
	*r = Request{trust: trust, decoded: r.decoded, joined: r.joined[:0], cost: r.cost}
	r.Attrs, r.Claims.Attrs, r.Meters, r.Claims.Meters = attrs, claimed, meters, claimedMeters
}

// Add takes in one header line.
func (r *Request) Add(name, value []byte) {
	for _, h := range ofLength[min(len(name), len(ofLength)-1)] {
		if isNamed(name, names[h]) {
			r.add(h, value)
			return
		}
	}
	if isNamed(name, r.trust.KeyHeader) {
		r.setKey(value)
	} else if isNamed(name, traceparent) { // it bears on no answer, so it may be given twice
		r.Traceparent = gate.Sampled(value)
	} else if hasPrefix(name, attrPrefix) {
		r.addAttr(policy.Attr{Name: name[len(attrPrefix):], Value: value})
	}
}

func (r *Request) addAttr(attr policy.Attr) {
	attrs := &r.Claims.Attrs
	if r.trust.Facts {
		attrs = &r.Attrs
	}
	if len(*attrs) <= policy.MaxAttrs { // one more shows that there are too many
		*attrs = append(*attrs, attr)
	}
}

// claim takes in an amount or a cost that is not believed. However it is written, that alone does not refuse the call.
func (r *Request) claim(h header, value []byte) {
	c, repeated := &r.Claims, r.seen&(1<<h) != 0
	r.seen |= 1 << h
	switch {
	case h == amount:
		c.Amount, c.BadAmount = value, repeated || len(value) == 0
	case repeated:
		c.SetCost(r.costIn(nil)) // which is malformed
	default:
		c.SetCost(r.costIn(value))
	}
}

func (r *Request) costIn(value []byte) *cost.Cost {
	_ = r.cost.Parse(value) // which leaves it empty, and SetCost takes that for malformed
	return &r.cost
}

func (r *Request) add(h header, value []byte) {
	if (h == amount || h == callCost) && !r.trust.Facts {
		r.claim(h, value)
		return
	}
	if r.seen&(1<<h) != 0 {
		value = r.repeat(h, value)
	}
	r.seen |= 1 << h
	switch h {
	case authorization:
		r.setKey(apikey.InAuthorization(value, &r.decoded))
	case host:
		r.Host = soleHost(value)
	case method:
		r.Method = value
	case uri:
		r.URI = value
	case forwardedFor:
		r.forwarded = value
	case session:
		r.Session = value
	case minVersion:
		n, ok, exact := decimal(value)
		r.MinVersion = n
		r.require(ok && exact, errMinVersion)
	case maxWait:
		n, ok, _ := decimal(value)
		r.MaxWait = time.Duration(min(n, math.MaxUint32)) * time.Millisecond
		if n == 0 && len(value) > 0 {
			r.MaxWait = -1
		}
		r.require(ok, errMaxWait)
	case amount:
		r.Amount = value
		r.require(len(value) > 0, errAmount)
	case callCost:
		r.SetCost(r.costIn(value))
	}
}

// repeat takes in a further line of a header, and returns the header's whole value.
func (r *Request) repeat(h header, value []byte) []byte {
	switch h {
	case forwardedFor: // its lines are one list
		if len(r.joined) == 0 {
			r.joined = append(r.joined, r.forwarded...)
		}
		r.joined = append(append(r.joined, ','), value...)
		return r.joined
	case method, uri, host:
		r.described = errRepeated[h]
	case origin, requestMethod: // only their presence counts
	default:
		r.require(false, errRepeated[h])
	}
	return value
}

// soleHost returns the host of a list in which each proxy of a chain has repeated it. It leaves any other list
// whole, to be refused: a proxy copies the caller's own Host here, commas and all, and may route by any member.
// A space must follow each comma. nginx refuses a Host with one, but sends "a,a" to its default server and not to a.
func soleHost(list []byte) []byte {
	first, rest, more := bytes.Cut(list, []byte(", "))
	for first = bytes.Trim(first, " \t"); more; {
		var next []byte
		next, rest, more = bytes.Cut(rest, []byte(", "))
		if len(first) == 0 || !bytes.Equal(bytes.Trim(next, " \t"), first) {
			return list
		}
	}
	return first
}

// setKey refuses a second key, even an equal one: the API behind might read the one that was not checked.
func (r *Request) setKey(key []byte) {
	if len(key) > 0 {
		r.require(len(r.Key) == 0, errTwoKeys)
		r.Key = key
	} else {
		r.BadCredential = true
	}
}

// markPreflight notes whether the call is a CORS preflight that may pass. A browser sends those with no key.
func (r *Request) markPreflight() {
	const both = 1<<origin | 1<<requestMethod
	hasCredential := len(r.Key) > 0 || r.BadCredential
	r.Preflight = r.trust.Preflights && r.seen&both == both && !hasCredential && string(r.Method) == "OPTIONS"
	r.BadCredential = r.BadCredential || r.Preflight // it is nobody's call, and not the anonymous tenant's
}

// Forwarded completes a call that a proxy describes in X-Forwarded-* headers.
func (r *Request) Forwarded() {
	r.require(r.described == nil, r.described)
	r.require(len(r.Method) > 0 && len(r.URI) > 0 && len(r.forwarded) > 0, errForwarded)
	r.Locate()
	r.Relayed = len(r.trust.Proxies) > 0 && bytes.IndexByte(r.forwarded, ',') >= 0
	r.markPreflight()
}

// Locate sets the caller's address from a proxy's X-Forwarded-For. Without that header it is empty.
func (r *Request) Locate() { r.IP = r.trust.client(r.forwarded) }

// Direct completes a call whose request line and peer are known, whatever its headers claim.
func (r *Request) Direct(method, host, uri, peer []byte) {
	r.Method = method
	r.Host = host
	r.URI = uri
	peer, _, _ = bytes.Cut(peer, []byte("%")) // a link-local address's zone names an interface of ours, and not the caller
	r.IP = peer
	r.Relayed = r.trust.proxy(peer)
	r.markPreflight()
	if len(r.forwarded) > 0 && r.Relayed {
		r.IP = r.trust.client(r.forwarded)
	} else if len(r.forwarded) > 0 && !isPublic(peer) {
		r.ClaimedIP = lastPublic(r.forwarded)
	}
}

// sharedSpace is private in all but name: clouds and Kubernetes give its addresses to balancers and pods.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

func isPublic(address []byte) bool {
	addr, ok := policy.ParseAddress(address)
	return ok && addr.IsGlobalUnicast() && !addr.IsPrivate() && !sharedSpace.Contains(addr)
}

// lastPublic returns the last public address of a list, or nil.
func lastPublic(list []byte) []byte {
	for len(list) > 0 {
		comma := bytes.LastIndexByte(list, ',')
		if last := withoutPort(bytes.Trim(list[comma+1:], " \t")); isPublic(last) {
			return last
		}
		list = list[:max(comma, 0)]
	}
	return nil
}

func (r *Request) require(ok bool, fault error) {
	if !ok && r.Fault == nil {
		r.Fault = fault
	}
}

// client walks back along a list of addresses, for as long as each is a trusted proxy's.
// Whatever lies further left was written by a stranger, and is not even read.
func (t *Trust) client(list []byte) []byte {
	for {
		comma := bytes.LastIndexByte(list, ',')
		last := withoutPort(bytes.Trim(list[comma+1:], " \t"))
		if comma < 0 || !t.proxy(last) {
			return last
		}
		list = list[:comma]
	}
}

// withoutPort takes the address out of 192.0.2.1:80, [2001:db8::1]:80 or [2001:db8::1], as some
// load balancers write it. It leaves anything else as it is.
func withoutPort(text []byte) []byte {
	host := text
	if colon := bytes.LastIndexByte(text, ':'); colon > 0 && (text[colon-1] == ']' || bytes.IndexByte(text, ':') == colon) {
		if port, ok, _ := decimal(text[colon+1:]); !ok || port == 0 || port > math.MaxUint16 {
			return text
		}
		host = text[:colon]
	}
	if n := len(host); n > 2 && host[0] == '[' && host[n-1] == ']' {
		return host[1 : n-1]
	}
	return host
}

func (t *Trust) proxy(address []byte) bool {
	if len(t.Proxies) == 0 {
		return false
	}
	addr, ok := policy.ParseAddress(address)
	return ok && slices.ContainsFunc(t.Proxies, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// hasPrefix ignores the case of ASCII letters in b. The prefix is in lower case.
func hasPrefix(b []byte, prefix string) bool {
	if len(b) < len(prefix) {
		return false
	}
	if string(b[:len(prefix)]) == prefix { // as in HTTP/2
		return true
	}
	for i := range len(prefix) {
		if c := b[i]; c != prefix[i] && (c < 'A' || c > 'Z' || c+'a'-'A' != prefix[i]) {
			return false
		}
	}
	return true
}

// decimal reads digits, of which there may be none. Too many give the largest number, inexactly.
func decimal(digits []byte) (n uint64, ok, exact bool) {
	exact = true
	for _, c := range digits {
		d := uint64(c - '0')
		if d > 9 {
			return 0, false, false
		}
		if n > (math.MaxUint64-d)/10 {
			n, exact = math.MaxUint64, false
		} else {
			n = n*10 + d
		}
	}
	return n, true, exact
}
