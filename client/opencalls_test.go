package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestHungGatesHideNoRevocationFromAnOpenCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := func(*batch.Call) batch.Answer { <-t.Context().Done(); return batch.Answer{Reason: batch.Stale} }
		knows := func(*batch.Call) batch.Answer { return batch.Answer{Reason: batch.KeyRevoked} }
		open, began := credential{client: &Client{gates: []*gate{scripted(t, hung), scripted(t, hung), scripted(t, knows)}}}, time.Now()
		if got := open.ask(); got != withdrawn || time.Since(began) != 2*askNextAfter {
			t.Errorf("got %v after %v", got, time.Since(began))
		}
	})
}

// verifying returns a client whose gate allows every call, and then says of its credential what a function does.
func verifying(t *testing.T, says func(*batch.Call) batch.Reason) *Client {
	return &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
		if call.Action == batch.Verify {
			return batch.Answer{Reason: says(call)}
		}
		return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme")}
	})}}
}

func TestWhatCancelsACallsContext(t *testing.T) {
	const never = time.Minute
	awaited := func(http.ResponseWriter) {}
	stream := func(w http.ResponseWriter) { io.WriteString(w, "event") }
	download := func(w http.ResponseWriter) { w.Header().Set("Content-Length", "9"); stream(w) }
	socket := func(w http.ResponseWriter) { http.NewResponseController(w).Hijack() }
	for name, c := range map[string]struct {
		says    batch.Reason
		begin   func(http.ResponseWriter)
		lasts   time.Duration
		aborted bool
	}{
		"a good key":                   {batch.Allowed, stream, never, false},
		"a revocation, for a stream":   {batch.KeyRevoked, stream, verifyEvery, true},
		"a revocation, for a download": {batch.KeyRevoked, download, verifyEvery, false},
		"a revocation, for a socket":   {batch.KeyRevoked, socket, verifyEvery, false},
		"a revocation, with no answer": {batch.KeyRevoked, awaited, never, false},
		"the end of a session":         {batch.SessionInvalid, stream, verifyEvery, true},
		"a forgotten session":          {batch.SessionInvalid, download, never, false},
		"a suspension":                 {batch.TenantSuspended, stream, verifyEvery, true},
		"expiry, for a stream":         {batch.KeyExpired, stream, verifyEvery, true},
		"expiry, for a download":       {batch.KeyExpired, download, never, false},
		"a gate that is cut off":       {batch.Stale, stream, longestDoubt + verifyEvery, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := verifying(t, func(call *batch.Call) batch.Reason {
				if c.says == batch.SessionInvalid && len(call.Session) == 0 {
					return batch.Allowed
				}
				return c.says
			})
			r, began := keyed("GET", nil), time.Now()
			r.Header.Set("Tollgate-Session", "session")
			defer func() {
				if aborted := recover() == http.ErrAbortHandler; time.Since(began) != c.lasts || aborted != c.aborted {
					t.Errorf("%s: it lasted %v, want %v; aborted: %v", name, time.Since(began), c.lasts, aborted)
				}
			}()
			client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if c.begin(w); !sleep(r.Context(), never) && context.Cause(r.Context()) != ErrWithdrawn {
					t.Errorf("%s: the cause is %v", name, context.Cause(r.Context()))
				}
			}), nil).ServeHTTP(pipedWriter{ResponseRecorder: httptest.NewRecorder()}, r)
		})
	}
}

func TestAGuardOutlastsItsHandlerUntilItIsReleased(t *testing.T) {
	for _, c := range []struct {
		revoked          string
		released, closes bool
	}{{"key", false, true}, {"inner", false, true}, {"other", false, false}, {"key", true, false}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			says := func(call *batch.Call) batch.Reason {
				if string(call.Key) == c.revoked && time.Since(began) > time.Minute {
					return batch.KeyRevoked
				}
				return batch.Allowed
			}
			caller, served := net.Pipe()
			var release func()
			inner := verifying(t, says).Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				release = Guard(r.Context(), func() { served.Close() })
			}), func(_ *http.Request, call *Call) { call.Key = "inner" })
			verifying(t, says).Middleware(inner, nil).ServeHTTP(httptest.NewRecorder(), keyed("GET", nil))
			defer release()
			if time.Sleep(time.Second); c.released {
				release()
			}
			caller.SetDeadline(began.Add(time.Minute + 2*verifyEvery))
			if _, err := caller.Read(make([]byte, 1)); (err == io.EOF) != c.closes || time.Since(began) < time.Minute {
				t.Errorf("%+v: after %v, a read got %v", c, time.Since(began), err)
			}
		})
	}
}

func TestAHandlerGetsTheBodyAndTheConnectionAsTheServerHasThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, revoked := revocable(t)
		revoked.Store(true)
		_, served := net.Pipe()
		body := strings.NewReader("amount=1")
		sent := keyed("POST", body)
		client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Minute)
			if conn, _, _ := http.NewResponseController(w).Hijack(); conn != served || r.Body != sent.Body || body.Len() == 0 {
				t.Errorf("the handler got a %T, and a %T with %d bytes", conn, r.Body, body.Len())
			}
		}), nil).ServeHTTP(pipedWriter{httptest.NewRecorder(), served}, sent)
	})
}

func TestAnIdleCallIsNotVerifiedWhileNothingChanges(t *testing.T) {
	if knownbug.Shows(t, "TQ6", "was sent to a gate") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const calls = 20
		var sent atomic.Int64
		client := verifying(t, func(*batch.Call) batch.Reason { sent.Add(1); return batch.Allowed })
		var all sync.WaitGroup
		for i := range calls {
			time.Sleep(time.Millisecond) // a scripted gate takes one call at a time
			all.Go(func() {
				defer credential{client: client, key: strconv.Itoa(i), version: 1}.watch(func() {})()
				time.Sleep(10 * time.Second)
			})
		}
		if all.Wait(); sent.Load() > 5*calls {
			t.Errorf("in 10 s each credential was sent to a gate %d times", sent.Load()/calls)
		}
	})
}
