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

	"github.com/tollgate/tollgate/internal/front/http1"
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
	if value = bytes.TrimPrefix(value, []byte(" ")); !opened || !closed || bytes.HasPrefix(value, []byte("0")) {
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

func (h *handler) sessions(r *http1.Request, w *http1.Response) (wait func()) {
	method, body := original(r)
	start, end := string(method) == http.MethodPost, string(method) == http.MethodDelete
	switch h.read(r); {
	case !start && !end:
		w.Status(http.StatusMethodNotAllowed)
		w.Header("Allow", []byte("POST, DELETE"))
		w.End(plainText, []byte("POST starts a session, and DELETE ends one.\n"))
	case r.Shed:
		h.refuse(w, policy.Overloaded, nil)
	case h.request.Fault != nil:
		h.refuse(w, policy.BadRequest, h.request.Fault)
	case end:
		return func() { h.endSession(w) }
	default:
		if ttl, ok := readTTL(body); ok {
			return func() { h.startSession(w, ttl) }
		}
		h.refuse(w, policy.BadRequest, errBody)
	}
	return nil
}

func (h *handler) startSession(w *http1.Response, ttl time.Duration) {
	s := h.gate.StartSession(&h.request.Call, ttl, &h.check.Answer)
	if h.check.Answer.Reason != policy.Allowed {
		h.write(w)
		return
	}
	body := hex.AppendEncode(append(make([]byte, 0, 256), `{"id":"`...), s.ID[:]) // nothing here needs escaping
	body = append(append(body, `","token":"`...), s.Token...)
	body = strconv.AppendUint(append(body, `","version":"`...), h.check.Answer.Version, 10)
	body = s.Expires.AppendFormat(append(body, `","expires_at":"`...), time.RFC3339Nano)
	h.begin(w, http.StatusCreated)
	w.Header("Cache-Control", []byte("no-store"))
	w.End("application/json", append(body, "\"}\n"...))
}

func (h *handler) endSession(w *http1.Response) {
	if h.gate.EndSession(&h.request.Call, &h.check.Answer); h.check.Answer.Reason != policy.Allowed {
		h.write(w)
		return
	}
	h.begin(w, http.StatusNoContent)
	w.End("", nil)
}
