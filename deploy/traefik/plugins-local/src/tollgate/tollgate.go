// Package tollgate is a plugin for Traefik, which runs it from this source. Traefik's ForwardAuth puts the
// headers of a gate's allow on the request. This moves those that are meant for the client to the response.
package tollgate

import (
	"context"
	"net/http"
)

// Config is the middleware's settings.
type Config struct {
	Headers []string `json:"headers"`
}

// CreateConfig returns the default settings.
func CreateConfig() *Config { return &Config{} }

// New returns the middleware.
func New(_ context.Context, next http.Handler, config *Config, _ string) (http.Handler, error) {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, name := range config.Headers {
			for _, value := range r.Header.Values(name) {
				w.Header().Add(name, value)
			}
			r.Header.Del(name)
		}
		next.ServeHTTP(w, r)
	}), nil
}
