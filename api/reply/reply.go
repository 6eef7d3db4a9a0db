// Package reply spells an answer in HTTP: its headers, and the body of a refusal. Every front
// uses it, and so does the client's middleware, so a caller cannot tell which one it has met.
package reply

import (
	"strconv"

	"github.com/tollgate/tollgate/api/batch"
)

// The headers that tell an upstream who is calling.
const (
	Tenant    = "Tollgate-Tenant"
	SessionID = "Tollgate-Session-Id"
	KeyID     = "Tollgate-Key-Id"
	Scopes    = "Tollgate-Scopes"
)

// The headers of a settlement, beside cost.Header. An allow's ticket is for whoever settles, and never for the caller,
// so Headers leaves it out.
const (
	Ticket = "Tollgate-Ticket"
	Status = "Tollgate-Status"
)

// Identity lists the headers that say who is calling.
var Identity = [...]string{Tenant, SessionID, KeyID, Scopes}

// IdentityOf returns their values in an answer, in the same order. A header whose value is empty is not sent.
func IdentityOf(a *batch.Answer) [len(Identity)][]byte {
	return [...][]byte{a.Tenant, a.SessionID, a.KeyID, a.Scopes}
}

// A Writer spells answers. Reuse one, and it allocates nothing.
type Writer struct {
	// ForPages lets a page of any origin read a refusal. The API, which would add its own CORS headers, never
	// sees a refused call. Set it where preflights are allowed.
	ForPages bool

	buf []byte
}

// Headers calls set for each header of an answer given at now, in Unix seconds.
// A value is good only during the call.
func (w *Writer) Headers(a *batch.Answer, now int64, set func(name string, value []byte)) {
	put := func(name string, value []byte) {
		w.buf = value[:0]
		if len(value) > 0 {
			set(name, value)
		}
	}
	put("Tollgate-Decision", append(w.buf, a.Reason.Decision()...))
	put("Tollgate-Reason", append(w.buf, a.Reason.String()...))
	switch a.Reason.Status() {
	case 400, 410, 503:
	case 401:
		put("WWW-Authenticate", append(w.buf, "Bearer"...))
		fallthrough
	default:
		put("Tollgate-Version", strconv.AppendUint(w.buf, a.Version, 10))
	}
	put("Tollgate-Decision-Id", append(w.buf, a.DecisionID...))
	if a.RetryAfter > 0 {
		put("Retry-After", strconv.AppendUint(w.buf, uint64(a.RetryAfter), 10))
	}
	if a.RetryAfterMs > 0 {
		put("Tollgate-Retry-After-Ms", strconv.AppendUint(w.buf, uint64(a.RetryAfterMs), 10))
	}
	if a.Reason == batch.Allowed {
		for i, value := range IdentityOf(a) {
			if len(value) > 0 {
				set(Identity[i], value)
			}
		}
		put("Tollgate-Window", appendStarts(w.buf, a.Windows))
	} else if w.ForPages {
		put("Access-Control-Allow-Origin", append(w.buf, '*'))
		put("Access-Control-Expose-Headers", append(w.buf, '*'))
	}
	put(rateLimitPolicy, appendPolicies(w.buf, a.Windows))
	put(rateLimit, appendRemaining(w.buf, a, now))
}

const rateLimit, rateLimitPolicy = "RateLimit", "RateLimit-Policy"

// Accumulates reports whether a header of an answer goes beside the upstream's own, and not in its place.
// The upstream may have a tighter limit than any of ours.
func Accumulates(name string) bool { return name == rateLimit || name == rateLimitPolicy }

// appendStarts writes api=1800000000,burst=1800000042.
func appendStarts(b []byte, windows []batch.Window) []byte {
	for i, w := range windows {
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendInt(append(append(b, w.Name...), '='), w.Start, 10)
	}
	return b
}

// appendPolicies writes "api";q=500000;w=60. A limit with no window has no w.
func appendPolicies(b []byte, windows []batch.Window) []byte {
	for i, w := range windows {
		b = strconv.AppendUint(append(appendItem(b, i, w.Name), ";q="...), w.Limit, 10)
		if w.Open {
			b = append(b, `;qu="concurrent-requests"`...)
		} else if w.Seconds > 0 {
			b = strconv.AppendUint(append(b, ";w="...), uint64(w.Seconds), 10)
		}
	}
	return b
}

// appendRemaining writes "api";r=1234;t=18;a=1234;w=18. Draft 12 renamed r and t to a and w, and
// readers of every draft pass over the parameters that they do not know.
func appendRemaining(b []byte, a *batch.Answer, now int64) []byte {
	for i, w := range a.Windows {
		left := max(0, w.Start+int64(w.Seconds)-now)
		if w.NextRefill != 0 {
			left = int64(w.NextRefill)
		}
		if a.Reason == batch.ShareEmpty || a.Reason == batch.LimitReached && a.RetryAfter > 0 { // a transfer, or a bucket's refill, may come before the window ends
			left = min(left, int64(a.RetryAfter))
		}
		b = strconv.AppendUint(append(appendItem(b, i, w.Name), ";r="...), w.Remaining, 10)
		if w.Open || w.Seconds == 0 { // no time brings more
			b = strconv.AppendUint(append(b, ";a="...), w.Remaining, 10)
			continue
		}
		b = strconv.AppendInt(append(b, ";t="...), left, 10)
		b = strconv.AppendUint(append(b, ";a="...), w.Remaining, 10)
		b = strconv.AppendInt(append(b, ";w="...), left, 10)
	}
	return b
}

// appendItem begins a member of a structured list. A limit's name has nothing to escape.
func appendItem(b []byte, i int, name []byte) []byte {
	if i > 0 {
		b = append(b, ", "...)
	}
	return append(append(append(b, '"'), name...), '"')
}
