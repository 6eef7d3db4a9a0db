package reply

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/api/batch"
)

// Refuse sends an answer other than an allow.
func Refuse(w http.ResponseWriter, a *batch.Answer, now int64, detail string) {
	new(Writer).Refuse(w, a, now, detail)
}

// Refuse sends an answer other than an allow. If a handler further out has said who may read it, that stands.
func (w Writer) Refuse(out http.ResponseWriter, a *batch.Answer, now int64, detail string) {
	w.ForPages = w.ForPages && out.Header().Get("Access-Control-Allow-Origin") == ""
	w.tell(out.Header(), a, now)
	out.Header().Set("Content-Type", ProblemType)
	out.WriteHeader(a.Reason.Status())
	_, _ = out.Write(w.Problem(a, detail))
}

// Tell sets the headers that the caller is to see.
func Tell(h http.Header, a *batch.Answer, now int64) { new(Writer).tell(h, a, now) }

func (w *Writer) tell(h http.Header, a *batch.Answer, now int64) {
	w.Headers(a, now, func(name string, value []byte) {
		if Accumulates(name) {
			h.Add(name, string(value))
		} else if !Identifies(name) {
			h.Set(name, string(value))
		}
	})
}

// IsBare reports whether a call has no body and asks for no upgrade. A browser's preflight has neither, and
// only such a call may reach an upstream with no key.
func IsBare(r *http.Request) bool { return r.ContentLength == 0 && r.Header["Upgrade"] == nil }

// SetIdentity makes the headers of an allowed call fit for an upstream to believe.
func SetIdentity(h http.Header, a *batch.Answer) {
	maps.DeleteFunc(h, func(name string, _ []string) bool { return Reserved(name) })
	if apikey.Ambiguous([]byte(h.Get("Authorization"))) {
		h.Del("Authorization")
	}
	for i, value := range IdentityOf(a) {
		if len(value) > 0 {
			h.Set(Identity[i], string(value))
		}
	}
}

// DropLookalikes removes every header that an upstream could take for the key's header, though no gate did. That name may be empty.
func DropLookalikes(h http.Header, keyHeader string) {
	maps.DeleteFunc(h, func(name string, _ []string) bool { return IsLookalike(name, keyHeader) })
}

// IsLookalike reports whether a name is another spelling of the key's header, such as X.Api.Key for X-Api-Key.
func IsLookalike(name, keyHeader string) bool {
	return len(name) == len(keyHeader) && !strings.EqualFold(name, keyHeader) && Fold(name) == Fold(keyHeader)
}

// Identifies reports whether a header of an answer is for the upstream, not for the caller.
func Identifies(name string) bool { return slices.Contains(Identity[:], name) }

// Reserved reports whether a caller's header must not reach an upstream: it could pass for one of
// ours, or make the upstream serve another method or path than the one that was decided.
func Reserved(name string) bool {
	if !mayBeginWith(name, "pstx") {
		return false
	}
	folded := appendFolded(make([]byte, 0, 64), name)
	switch string(folded) {
	case "x-http-method-override", "x-http-method", "x-method-override", "x-original-url", "x-original-uri", "x-rewrite-url",
		"x-forwarded-method", "x-forwarded-uri", "x-forwarded-prefix",
		"script-name", "path-info": // gunicorn takes these for the variables of WSGI
		return true
	}
	return bytes.HasPrefix(folded, []byte("tollgate-"))
}

// DropClaims removes every header for which ClaimsAddress holds.
func DropClaims(h http.Header) {
	maps.DeleteFunc(h, func(name string, _ []string) bool { return ClaimsAddress(name) })
}

// ClaimsAddress reports whether an upstream could take a caller's header for a proxy's word on where the call came from.
func ClaimsAddress(name string) bool {
	if !mayBeginWith(name, "ftx") {
		return false
	}
	folded := appendFolded(make([]byte, 0, 64), name)
	switch string(folded) {
	case "forwarded", "x-real-ip", "x-client-ip", "true-client-ip":
		return true
	}
	return bytes.HasPrefix(folded, []byte("x-forwarded-"))
}

// Fold spells a header's name as the most careless upstream would. CGI and its heirs cannot tell
// Tollgate_Tenant from Tollgate-Tenant, and some take any other sign for a hyphen too.
func Fold(name string) string { return string(appendFolded(make([]byte, 0, 64), name)) }

// mayBeginWith is false if a name, once folded, surely begins with none of some letters.
func mayBeginWith(name, letters string) bool {
	for i := 0; name != "" && i < len(letters); i++ {
		if name[0]|0x20 == letters[i] || name[0] >= utf8.RuneSelf {
			return true
		}
	}
	return false
}

// isFolded has the bytes that Fold leaves alone.
var isFolded = func() (is [256]bool) {
	for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789-" {
		is[c] = true
	}
	return is
}()

func appendFolded(b []byte, name string) []byte {
	same := 0
	for same < len(name) && isFolded[name[same]] { // in HTTP/2, that is nearly always all of it
		same++
	}
	b = append(b, name[:same]...)
	for _, r := range name[same:] {
		if 'a' <= r && r <= 'z' || r == '-' {
			b = append(b, byte(r))
		} else if unicode.IsLetter(r) || unicode.IsDigit(r) {
			b = utf8.AppendRune(b, unicode.ToLower(r))
		} else {
			b = append(b, '-')
		}
	}
	return b
}
