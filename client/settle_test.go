package client

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
)

// ticketing returns a client of a gate that gives every call a ticket, and answers so many settlements with 503.
func ticketing(t *testing.T, refusals int) (_ *Client, settled *[]string) {
	settled = new([]string)
	g := scripted(t, func(call *batch.Call) batch.Answer {
		if call.Action != batch.Settle {
			return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme"), Ticket: []byte("ticket")}
		} else if refusals--; refusals >= 0 {
			return batch.Answer{Reason: batch.QuotaUnavailable}
		}
		spent := call.WholeCost()
		*settled = append(*settled, fmt.Sprintf("%s %d %s", call.Ticket, call.Status, spent.Append(nil)))
		return batch.Answer{Reason: batch.Allowed}
	})
	return &Client{cfg: Config{Log: slog.New(slog.DiscardHandler)}, gates: []*gate{g}, alive: t.Context(), stop: func() {}}, settled
}

func TestTheMiddlewareSettlesHoweverAHandlerEnds(t *testing.T) {
	type handler = func(w http.ResponseWriter, r *http.Request, hangUp func())
	for name, c := range map[string]struct {
		want string
		handler
	}{
		"in silence": {"200 ", func(http.ResponseWriter, *http.Request, func()) {}},
		"with a header, and then a trailer": {"201 7, tokens=5, cents=1", func(w http.ResponseWriter, _ *http.Request, _ func()) {
			w.Header().Set("Tollgate-Cost", "7, cents=1, tokens=1")
			w.WriteHeader(http.StatusCreated)
			w.Header().Set(http.TrailerPrefix+"Tollgate-Cost", "tokens=5")
		}},
		"with calls, one of them malformed": {"200 0, tokens=3", func(w http.ResponseWriter, r *http.Request, _ func()) {
			a, _ := FromContext(r.Context())
			io.WriteString(w, a.Ticket)
			SetCost(r.Context(), 0)
			SetMeter(r.Context(), "tokens", 3)
			SetMeter(r.Context(), "cents", -1)
		}},
		"in a panic": {"500 ", func(http.ResponseWriter, *http.Request, func()) { panic("as the test means it to") }},
		"in a panic, once it has answered": {"200 ", func(w http.ResponseWriter, _ *http.Request, _ func()) {
			w.Write(nil)
			panic(http.ErrAbortHandler)
		}},
		"in a failure, once the caller has gone": {"0 4", func(w http.ResponseWriter, r *http.Request, hangUp func()) {
			hangUp()
			SetCost(r.Context(), 4)
			w.WriteHeader(http.StatusBadGateway)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, settled := ticketing(t, 3)
				ctx, hangUp := context.WithCancel(t.Context())
				defer hangUp()
				w, r, began := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), time.Now()
				r.Header.Set("Tollgate-Cost", "1")
				func() {
					defer func() { _ = recover() }()
					client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.handler(w, r, hangUp) }), nil).ServeHTTP(w, r)
				}()
				if got := w.Result(); time.Since(began) > 0 || w.Body.Len() > 0 || got.Header.Get("Tollgate-Cost")+got.Header.Get("Tollgate-Ticket")+got.Trailer.Get("Tollgate-Cost") != "" {
					t.Errorf("after %v the caller got %q, with %v and %v", time.Since(began), w.Body, got.Header, got.Trailer)
				}
				if client.Close(); len(*settled) != 1 || (*settled)[0] != "ticket "+c.want {
					t.Errorf("the gate got %q; want %q", *settled, c.want)
				}
			})
		})
	}
}

func TestAnAllowThatComesTooLateIsSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		abandoned := make(chan string, 1)
		g := scripted(t, func(*batch.Call) batch.Answer {
			time.Sleep(time.Second)
			return batch.Answer{Reason: batch.Allowed, Ticket: []byte("late")}
		})
		g.conn.Load().abandon = func(ticket string) { abandoned <- ticket }
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := (&Client{gates: []*gate{g}}).Check(ctx, Call{Key: "key"}); err == nil || <-abandoned != "late" {
			t.Errorf("the check ended with %v", err)
		}
	})
}
