package config

import "slices"

// RateLimit says how a gate answers Envoy's rate limit filter.
//
// The headers are off, as they are in envoyproxy/ratelimit, because Envoy can write its own from the statuses. Their cost was
// not measured. Set those that you had turned on in that service. See journal/decisions/ratelimit.md.
type RateLimit struct {
	// Disabled keeps a gate from answering even when domains have been imported. The service takes no key, so set it on
	// a gate whose grpc port others than your proxies can reach.
	Disabled bool `yaml:"disabled,omitempty"`

	// Each of these is empty, or names three headers: for the limit, what remains of it, and the seconds until it is reset.
	ResponseHeaders []string `yaml:"response_headers,omitempty"` // for the client
	RequestHeaders  []string `yaml:"request_headers,omitempty"`  // for the API

	// UnitHeaders gives the client the limit and what remains for each unit, as in RateLimit-Remaining-Minutes.
	UnitHeaders bool `yaml:"unit_headers,omitempty"`
}

func (r RateLimit) check(f *file) {
	check := func(setting string, names []string) {
		areNames := !slices.ContainsFunc(names, func(name string) bool { return !headerName.MatchString(name) })
		f.require(len(names) == 0 || len(names) == 3 && areNames, setting, "name three headers, as in [RateLimit-Limit, RateLimit-Remaining, RateLimit-Reset]")
	}
	check("ratelimit.response_headers", r.ResponseHeaders)
	check("ratelimit.request_headers", r.RequestHeaders)
}
