package proxy

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

const withJSON = " HTTP/1.1\r\nHost: g\r\nContent-Length: 12\r\n\r\n{\"amount\":1}"

// hasBeenAsked has a site ask its upstream about HTTP/2 at once, and not beside the first call.
func (s *site) hasBeenAsked() {
	d := &s.links.drainage
	if d.asked.Store(new(time.Now())); s.links.tls != nil && s.links.offersHTTP2() {
		d.offered.Store(d.asked.Load())
	}
}

// Every other handler leaves its body unread.
func TestCallsWithBodiesComeToShareAConnectionToAnAPIThatDrainsThem(t *testing.T) {
	api := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "0" {
			io.Copy(io.Discard, r.Body)
		}
		io.WriteString(w, r.Method+" "+r.URL.Path)
	}
	for name, s := range map[string]*site{
		"it offers HTTP/2":     newSite(t, true, api),
		"the operator says so": newSite(t, false, api, func(p *Proxy) { p.DrainsBodies = true }),
	} {
		c := s.dial()
		for i, shared, end := 0, 0, time.Now().Add(time.Minute); shared < 20; i++ { // a stall may cost a connection, or a trip by the stock path
			before, call := s.apiConnections.Load(), fmt.Sprint("POST /", i)
			if status, got := c.ask(fmt.Sprint(call, "?", i%2, withJSON)); got != call || time.Now().After(end) {
				t.Fatalf("%s: call %d got %d %q, and %d have shared a connection", name, i, status, got, shared)
			} else if s.apiConnections.Load() == before {
				shared++
			}
		}
	}
}

func TestNoCallFollowsABodyToAnyOtherAPI(t *testing.T) {
	var undecided atomic.Int32
	inHTTP1 := newSite(t, true, careless(&undecided))
	inHTTP1.api.TLS.NextProtos = []string{"http/1.1"}
	for _, s := range []*site{inHTTP1, newSite(t, false, careless(&undecided))} {
		s.hasBeenAsked()
		for range 5 {
			for path, call := range map[string]string{"/first": "POST /first" + withJSON, "/other": get("/other")} {
				if status, got := s.dial().ask(call); got != path {
					t.Fatalf("%s got %d %q", path, status, got)
				}
			}
		}
	}
}

func TestACallWithABodyIsNotRepeatedOnASharedConnection(t *testing.T) {
	var runs atomic.Int32
	s := newSite(t, true, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/drop" {
			runs.Add(1)
			panic(http.ErrAbortHandler)
		}
	})
	s.hasBeenAsked()
	c := s.dial()
	c.ask("POST /" + withJSON)
	if status, _ := c.ask("POST /drop" + withJSON); status != http.StatusBadGateway || runs.Load() != 1 {
		t.Errorf("the API ran it %d times, and the caller got %d", runs.Load(), status)
	}
}
