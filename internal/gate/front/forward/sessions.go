package forward

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/policy"
)

const defaultTTL = 15 * time.Minute

var errBody = errors.New(`the body must be empty, or JSON such as {"ttl_seconds": 900}`)

// readTTL takes the number quoted or not, as the admin API does. A body that says something else
// has probably misspelt it, and is not given the default.
func readTTL(body []byte) (_ time.Duration, ok bool) {
	if seconds, ok := plainTTL(body); ok {
		return time.Duration(seconds) * time.Second, true
	}
	var fields map[string]json.RawMessage
	if len(body) > 0 && json.Unmarshal(body, &fields) != nil {
		return 0, false
	} else if len(fields) == 0 {
		return defaultTTL, true
	}
	seconds, err := strconv.ParseFloat(strings.Trim(string(fields["ttl_seconds"]), `"`), 64)
	return time.Duration(uint32(seconds)) * time.Second, err == nil && float64(uint32(seconds)) == seconds
}

// plainTTL reads the body that nearly every client sends, and makes no garbage.
func plainTTL(body []byte) (seconds uint64, ok bool) {
	value, opened := bytes.CutPrefix(body, []byte(`{"ttl_seconds":`))
	value, closed := bytes.CutSuffix(value, []byte("}"))
	value = bytes.TrimPrefix(value, []byte(" "))
	if !opened || !closed || bytes.HasPrefix(value, []byte("0")) {
		return 0, false
	}
	seconds, err := strconv.ParseUint(string(value), 10, 32)
	return seconds, err == nil
}

// original returns the method and body that the client sent. A proxy that cannot send a body twice,
// such as Caddy, wraps them in the headers of a GET, so that it can try another gate.
func original(r *http1.Request) (method, body []byte) {
	if string(r.Method) != http.MethodGet {
		return r.Method, r.Body
	}
	for _, h := range r.Headers {
		if bytes.EqualFold(h.Name, []byte("X-Forwarded-Method")) {
			method = h.Value
		} else if bytes.EqualFold(h.Name, []byte("Tollgate-Forwarded-Body")) {
			body = h.Value
		}
	}
	return method, body
}

func (h *handler) sessions(e *http1.Exchange) {
	r, w := &e.Request, &e.Response
	method, body := original(r)
	start, end := string(method) == http.MethodPost, string(method) == http.MethodDelete
	h.read(r)
	h.request.Locate() // new JWTs take turns by address, so that one caller's flood holds up no other
	switch {
	case !start && !end:
		w.Status(http.StatusMethodNotAllowed)
		w.Header("Allow", []byte("POST, DELETE"))
		w.End(plainText, []byte("POST starts a session, and DELETE ends one.\n"))
	case h.shed(e):
	case h.request.Fault != nil:
		h.refuse(w, policy.BadRequest, h.request.Fault)
	case end:
		e.Later = h.changeSession(w, true, 0)
	default:
		if ttl, ok := readTTL(body); ok {
			e.Later = h.changeSession(w, false, ttl)
		} else {
			h.refuse(w, policy.BadRequest, errBody)
		}
	}
}

// A sessionRequest is a request to start or end a session, while it waits for the keepers.
type sessionRequest struct {
	*handler
	change   gate.SessionChange
	response *http1.Response
	done     func()
	body     []byte
}

func (h *handler) changeSession(w *http1.Response, end bool, ttl time.Duration) (later func(done func())) {
	if h.session == nil {
		h.session = &sessionRequest{handler: h}
	}
	s := h.session
	s.change.End = end
	s.change.TTL = ttl
	s.response = w
	return func(done func()) {
		s.done = done
		if !h.gate.ChangeSession(&h.request.Call, &s.change, s) {
			s.ReceiveSessions(nil)
		}
	}
}

// ReceiveSessions answers the request, whose change is the only one that it can be given.
func (s *sessionRequest) ReceiveSessions([]*gate.SessionChange) {
	a, w := &s.change.Answer, s.response
	switch {
	case a.Reason != policy.Allowed:
		s.write(w, a)
	case s.change.End:
		s.begin(w, http.StatusNoContent, a)
		w.End("", nil)
	default:
		body := hex.AppendEncode(append(s.body[:0], `{"id":"`...), a.SessionID[:]) // nothing here needs escaping
		body = s.change.AppendToken(append(body, `","token":"`...))
		body = strconv.AppendUint(append(body, `","version":"`...), a.Version, 10)
		body = time.UnixMilli(a.SessionExpiry).UTC().AppendFormat(append(body, `","expires_at":"`...), time.RFC3339Nano)
		s.body = append(body, "\"}\n"...)
		s.begin(w, http.StatusCreated, a)
		w.Header("Cache-Control", []byte("no-store"))
		w.End("application/json", s.body)
	}
	s.done()
}
