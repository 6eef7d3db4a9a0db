// Package tollgate is a plugin for Traefik, which runs it from this source. It does the
// steps of traefik-dynamic.yaml that Traefik's own middlewares cannot.
package tollgate

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"
)

// Config is the middleware's settings.
type Config struct {
	Step    string   `json:"step"`
	Headers []string `json:"headers"` // names for tell, and patterns for withhold
	Limit   string   `json:"limit"`   // for linger and present-version

	PassTicket bool `json:"passTicket"` // for tell: the API gets the ticket
}

// CreateConfig returns the default settings.
func CreateConfig() *Config { return &Config{Step: "tell", Limit: "10s"} }

// New returns the middleware for one step.
func New(_ context.Context, next http.Handler, config *Config, _ string) (http.Handler, error) {
	limit, err := time.ParseDuration(config.Limit)
	if err != nil {
		return nil, err
	}
	s := &step{next: next, headers: config.Headers, limit: limit, passTicket: config.PassTicket}
	switch config.Step {
	case "prepare":
		return http.HandlerFunc(s.prepare), nil
	case "present-version":
		return http.HandlerFunc(s.presentVersion), nil
	case "withhold":
		s.withheld, err = regexp.Compile("(?i)^(" + strings.Join(config.Headers, "|") + ")$")
		return http.HandlerFunc(s.withhold), err
	case "linger":
		return http.HandlerFunc(s.linger), nil
	case "tell":
		return http.HandlerFunc(s.tell), nil
	case "find-empty-body":
		return http.HandlerFunc(s.findEmptyBody), nil
	case "no-body":
		return http.HandlerFunc(s.refuseBody), nil
	}
	return nil, fmt.Errorf("the plugin has no step %q", config.Step)
}

type step struct {
	next       http.Handler
	headers    []string
	withheld   *regexp.Regexp
	limit      time.Duration
	passTicket bool
}

// prepare drops trailers, which could claim a tenant, and keeps Connection from hiding a header from the gate.
func (s *step) prepare(w http.ResponseWriter, r *http.Request) {
	r = r.WithContext(r.Context()) // the server fills in the trailers of the original
	r.Trailer = nil
	if strings.Contains(strings.ToLower(r.Header.Get("Connection")), "upgrade") {
		r.Header.Set("Connection", "Upgrade")
	} else {
		r.Header.Del("Connection")
	}
	s.next.ServeHTTP(w, r)
}

// tell gives the client the headers of an allow that are meant for it. ForwardAuth has put them on the request.
func (s *step) tell(w http.ResponseWriter, r *http.Request) {
	noteAllow(r)
	if !s.passTicket {
		r.Header.Del("Tollgate-Ticket")
	}
	for _, name := range s.headers {
		for _, value := range r.Header.Values(name) {
			w.Header().Add(name, value)
		}
		r.Header.Del(name)
	}
	s.next.ServeHTTP(w, r)
}

// withhold removes headers by a pattern, which Traefik's own middleware cannot.
func (s *step) withhold(w http.ResponseWriter, r *http.Request) {
	for name := range r.Header {
		if s.withheld.MatchString(name) {
			delete(r.Header, name)
		}
	}
	s.next.ServeHTTP(w, r)
}
