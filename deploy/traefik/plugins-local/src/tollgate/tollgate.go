// Package tollgate is a plugin for Traefik, which runs it from this source. It does the
// steps of traefik-dynamic.yaml that Traefik's own middlewares cannot.
package tollgate

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// Config is the middleware's settings.
type Config struct {
	Step    string   `json:"step"`
	Headers []string `json:"headers"` // for tell
	Limit   string   `json:"limit"`   // for time-limit, no-slow-body, linger and present-version
}

// CreateConfig returns the default settings.
func CreateConfig() *Config { return &Config{Step: "tell", Limit: "10m"} }

// New returns the middleware for one step.
func New(_ context.Context, next http.Handler, config *Config, _ string) (http.Handler, error) {
	limit, err := time.ParseDuration(config.Limit)
	if err != nil {
		return nil, err
	}
	s := &step{next: next, headers: config.Headers, limit: limit}
	switch config.Step {
	case "prepare":
		return http.HandlerFunc(s.prepare), nil
	case "present-version":
		return http.HandlerFunc(s.presentVersion), nil
	case "finish-upload":
		return http.HandlerFunc(s.finishUpload), nil
	case "linger":
		return http.HandlerFunc(s.linger), nil
	case "no-slow-body":
		return http.HandlerFunc(s.refuseSlowBody), nil
	case "no-unsized":
		return http.HandlerFunc(s.refuseUnsized), nil
	case "tell":
		return http.HandlerFunc(s.tell), nil
	case "tell-again":
		return http.HandlerFunc(s.tellAgain), nil
	case "find-empty-body":
		return http.HandlerFunc(s.findEmptyBody), nil
	case "no-body":
		return http.HandlerFunc(s.refuseBody), nil
	case "time-limit":
		return http.HandlerFunc(s.limitTime), nil
	}
	return nil, fmt.Errorf("the plugin has no step %q", config.Step)
}

type step struct {
	next    http.Handler
	headers []string
	limit   time.Duration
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
	told := http.Header{}
	for _, name := range s.headers {
		for _, value := range r.Header.Values(name) {
			w.Header().Add(name, value)
			told.Add(name, value)
		}
		r.Header.Del(name)
	}
	s.next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), toldKey, told)))
}

const toldKey contextKey = "tollgate-told"

// tellAgain follows Traefik's retry, whose answer has headers of its own. The API's RateLimit would replace ours.
func (s *step) tellAgain(w http.ResponseWriter, r *http.Request) {
	if told, ok := r.Context().Value(toldKey).(http.Header); ok {
		for name := range told {
			w.Header().Del(name)
			for _, value := range told.Values(name) {
				w.Header().Add(name, value)
			}
		}
	}
	s.next.ServeHTTP(w, r)
}

// findEmptyBody turns a chunked body that is empty into none. Traefik's retry would answer 500 to it.
func (s *step) findEmptyBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 {
		body := bufio.NewReader(r.Body)
		r.Body = io.NopCloser(body)
		if _, err := body.Peek(1); err == io.EOF {
			r.ContentLength = 0
			r.TransferEncoding = nil
		} else if err != nil {
			http.Error(w, "The body could not be read.", http.StatusBadRequest)
			return
		}
	}
	s.next.ServeHTTP(w, r)
}

// refuseBody must come after findEmptyBody.
func (s *step) refuseBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		http.Error(w, "A preflight may have no body.", http.StatusRequestEntityTooLarge)
		return
	}
	s.next.ServeHTTP(w, r)
}

func (s *step) limitTime(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), s.limit)
	defer cancel()
	s.next.ServeHTTP(w, r.WithContext(ctx))
}
