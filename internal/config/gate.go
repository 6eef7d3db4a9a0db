package config

import (
	"cmp"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Gate is a gate's config.
type Gate struct {
	Name    string `yaml:"name"`
	TLS     TLS    `yaml:"tls"`
	Keepers []Peer `yaml:"keepers"` // in order of preference: its own region's, then the nearest

	// Data is a folder for a copy of the policy, and for quota and usage that the gate could not hand over when it
	// stopped. At full size a gate started in 3.0 to 3.9 s from a copy, and in 11.2 to 13.4 s without one. It is off
	// until a folder is named, since a gate can run without one. The copy took 1.16 GB. Give every gate one, as `tollgate
	// init`, the systemd unit and the Helm chart do. See journal/decisions/gate-copy.md.
	Data string `yaml:"data,omitempty"`

	// Front makes this a gate that holds no quota, and has its region's other gates charge its calls. It can then be added and killed at no cost
	// in units. It is off because every limited call takes a hop, and the region needs other gates. Turn it on, with a certificate
	// from `tollgate init --front`, for gates that an autoscaler runs. See docs/gates.md.
	Front bool `yaml:"front,omitempty"`

	// Where the other gates of its region reach it, to pass quota. By default it picks an address itself.
	Listen    string `yaml:"listen,omitempty"`
	Advertise string `yaml:"advertise,omitempty"` // if they must dial something other than Listen

	// Listeners. All but the first are optional.
	HTTP string `yaml:"http"` // checks, sessions, /readyz and /metrics

	// HTTPSocket serves the same on a Unix socket. At 150,000 checks a second, gates took 2.19 cores against 2.97 over
	// TCP on small data, and 2.75 against 3.96 with 2M keys. It is off because only a proxy on this machine can use it,
	// and whoever can enter its folder can. Set it when the gate runs beside the proxy. See "A Unix socket" in
	// journal/decisions/pacing.md.
	HTTPSocket string `yaml:"http_socket,omitempty"`

	// GRPC serves the batch stream, and Envoy's ext_authz. In a prototype, batches of 64 gave 912,000 checks a
	// CPU-second, and one gRPC call for each check gave 14,000 to 43,000. It is off until it has an address, which
	// `tollgate init` writes. Set it for the Go client or for Envoy. See journal/decisions/batch-stream.md.
	GRPC string `yaml:"grpc,omitempty"`

	// RateLimit has the settings of Envoy's rate limit service, which GRPC serves once a domain has been imported.
	RateLimit RateLimit `yaml:"ratelimit,omitempty"`

	// SPOE serves HAProxy in its own protocol, with which HAProxy and the gate take a third to half of the CPU that they do
	// over HTTP. It is off because no other proxy can use it; `tollgate dev` sets it. Set it if you run
	// HAProxy. See journal/decisions/spoe.md.
	SPOE string `yaml:"spoe,omitempty"`

	// Proxy has the gate check calls and pass them to the API itself, so that no other proxy is needed. At 6,000 calls a
	// second it took 132 to 150 µs of CPU a call, and an nginx that checked nothing 77 to 80. It is off because it needs
	// the address of your API. Set it if you have no proxy to ask the gate. See journal/decisions/fast-proxy.md, and
	// journal/bugs/s3-s4-reverse-proxy.md for what a flood can do to it.
	Proxy *Proxy `yaml:"proxy,omitempty"`

	// Debug serves Go's profiler, on loopback only, which shows where a gate's time and memory go. Neither its gain nor
	// its cost was measured. It is off because it asks for no token, so any user of the machine could profile the gate.
	// Set it when you need a profile. See journal/decisions/off-by-default.md and docs/config.md.
	Debug string `yaml:"debug,omitempty"`

	// PublicTLS encrypts every listener but debug, so that keys do not cross the network in the clear. Neither its gain
	// nor its cost was measured. It is off because it needs a certificate, and listeners on loopback need none. Set it if
	// the network between proxies and gates is not yours alone. See journal/decisions/off-by-default.md and SECURITY.md.
	// Behind Caddy it costs a handshake for each check (journal/bugs/c3-caddy-sends-checks-to-the-api.md).
	PublicTLS *KeyPair `yaml:"public_tls,omitempty"`

	// Plaintext lets the gate listen beyond loopback without PublicTLS, which saves a certificate and the work of TLS.
	// That gain was not measured. It is off because keys would cross the network in the clear. Set it only on a network
	// that is yours alone. See journal/decisions/off-by-default.md, SECURITY.md and docs/deploy.md.
	Plaintext bool `yaml:"plaintext,omitempty"`

	MaxConnections int `yaml:"max_connections,omitempty"` // for each listener

	// DrainDelay is the time from failing /readyz to closing the listeners, in which a load balancer can move its calls
	// away. That gain was not measured by itself. It is zero because it delays every stop, and the right value depends on
	// your load balancer; `tollgate init` writes 1 s, and the Helm chart 5 s. Set it to longer than your load balancer
	// takes to notice that a gate is not ready. See docs/gates.md for how a gate stops, and
	// docs/deploy.md.
	DrainDelay time.Duration `yaml:"drain_delay,omitempty"`

	// DecisionLog keeps a sample of decisions, allows as well as refusals. Neither its gain nor its cost was measured. It
	// is off until it has a destination and a share, and `tollgate why` explains a refusal without it. Set it when you
	// want a record of single calls. See journal/decisions/off-by-default.md and docs/checks.md, and
	// journal/decisions/why-and-undo.md for what replaced it in explaining refusals.
	DecisionLog *DecisionLog `yaml:"decision_log,omitempty"`

	// OTLP adds the gate's span to each sampled trace. That gain was not measured, and the cost was within the noise of a
	// busy machine: 102,000 and 105,000 checks a second with every call sampled, and 91,000 and 98,000 with no
	// traceparent. It is off because it needs a collector. Set it if your callers are traced. See
	// journal/decisions/opentelemetry.md.
	OTLP *OTLP `yaml:"otlp,omitempty"`

	// KeyHeader names a header, such as X-Api-Key, that may hold the key in place of Authorization, so that callers need
	// not change. That gain was not measured. It is off because the name is your API's own, and the proxy must also pass
	// that header to the gate and keep it from the API. Set it if your callers send keys that way. See
	// journal/decisions/off-by-default.md and docs/proxies.md, and journal/bugs/x4-second-key.md for a hole that it had.
	KeyHeader string `yaml:"key_header,omitempty"`

	// TellKey has an allow carry Tollgate-Key-Id and Tollgate-Scopes, so that the API need not look the key up. Neither
	// its gain nor its cost was measured. It is off because it adds two headers to every allow. Set it if your API must
	// know which key called, or its scopes. See journal/decisions/off-by-default.md and docs/checks.md.
	TellKey bool `yaml:"tell_key,omitempty"`

	// AllowPreflights allows a CORS preflight, which has no key, so that pages of other origins can call the API. That
	// gain was not measured. It is off because anybody can send one, and it runs no rule and spends no quota. Set it if
	// browsers call your API, and the API answers a preflight with the CORS headers and does nothing else. See
	// journal/decisions/off-by-default.md and "CORS preflights" in docs/checks.md.
	AllowPreflights bool `yaml:"allow_preflights,omitempty"`

	// TrustFacts has the gate believe Tollgate-Amount, Tollgate-Cost and Tollgate-Attr-*, for rules and limits. That gain was not
	// measured. It is off because a client that can send those headers could choose its own facts. Set it when rules need
	// facts, and clients cannot get those headers past your proxy. See journal/decisions/off-by-default.md and
	// docs/proxies.md, and journal/decisions/proxies.md for how nginx keeps them out.
	TrustFacts bool `yaml:"trust_facts,omitempty"`

	// TrustedProxies are networks to skip at the end of X-Forwarded-For, so that rules see the client's address and not a
	// load balancer's. That gain was not measured. It is empty because only you know those networks, and whoever is in
	// one can name any address. Set it when such a hop is in that header, and alike at every gate. See
	// journal/decisions/off-by-default.md and docs/proxies.md.
	TrustedProxies []netip.Prefix `yaml:"trusted_proxies,omitempty"`

	SessionsPerSecond int           `yaml:"sessions_per_second,omitempty"` // for each tenant
	MaxSessions       int           `yaml:"max_sessions,omitempty"`        // of all tenants, in the whole cluster
	CachedJWTs        int           `yaml:"cached_jwts,omitempty"`         // each takes about 400 bytes
	AllowBoundJWTs    bool          `yaml:"allow_bound_jwts,omitempty"`    // something else checks their certificates
	SubjectMemoryMiB  int           `yaml:"subject_memory_mib,omitempty"`  // for the counts of limits with per
	ClockTolerance    time.Duration `yaml:"clock_tolerance,omitempty"`
}

// Proxy makes a gate a reverse proxy.
type Proxy struct {
	Listen   string `yaml:"listen"`
	Upstream string `yaml:"upstream"` // a URL without a path

	// KeepAuthorization passes on an Authorization header of another scheme, beside a key in key_header, for an API that signs
	// its calls there. It is off because no gate checks that header. See journal/bugs/ev16b-unchecked-key-reaches-the-api.md.
	KeepAuthorization bool `yaml:"keep_authorization,omitempty"`
	// KeepKey passes on the key or the JWT by which a call was allowed, for an API that reads a JWT's claims. It is off because
	// an API that has no keys cannot leak them. See journal/decisions/off-by-default.md.
	KeepKey bool `yaml:"keep_key,omitempty"`
	// DrainsBodies lets calls with bodies share connections to an upstream that does not offer HTTP/2 over TLS, which cuts a POST's
	// CPU by over half. It is off because a server that takes an unread body for the next call would then mix callers' calls.
	// Turn it on unless yours does, as Python's http.server can. See journal/decisions/sharing-after-a-body.md.
	DrainsBodies bool `yaml:"drains_bodies,omitempty"`
}

// IsUpstream reports whether a gate can pass calls to a URL.
func IsUpstream(s string) bool {
	u, err := url.Parse(s)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.RequestURI() == "/"
}

var (
	headerName  = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)
	takenHeader = regexp.MustCompile(`(?i)^(authorization|host|origin|(x-forwarded|tollgate|access-control)-.*)$`)
)

func isKeyHeader(name string) bool {
	return headerName.MatchString(name) && !takenHeader.MatchString(name)
}

// DecisionLog has a gate append a sample of its decisions to a file, or send it to the collector, or both.
type DecisionLog struct {
	Path string `yaml:"path,omitempty"`

	// OTLP sends the sample to the collector, as well as to Path or in place of it. That gain was not measured. It is off
	// because it needs otlp.endpoint. Set it if your logs go to that collector. See journal/decisions/off-by-default.md
	// and docs/opentelemetry.md. journal/decisions/opentelemetry.md measures only spans.
	OTLP bool `yaml:"otlp,omitempty"`

	Sample float64 `yaml:"sample"` // the share that is written
}

// OTLP has a gate send spans to an OpenTelemetry collector.
type OTLP struct {
	Endpoint       string `yaml:"endpoint"` // a URL, to which /v1/traces and /v1/logs are added
	SpansPerSecond int    `yaml:"spans_per_second,omitempty"`
}

const (
	defaultSpansPerSecond    = 2000
	maxSpansPerSecond        = 100_000
	defaultSessionsPerSecond = 1000
	defaultCachedJWTs        = 1_000_000
	maxCachedJWTs            = 100_000_000
	defaultSubjectMemoryMiB  = 1024
	maxSubjectMemoryMiB      = 4096 // a segment of the largest table must fit in a message
	defaultMaxSessions       = 20_000_000
	defaultMaxConnections    = 16384
)

// LoadGate reads a gate's config, checks it and fills in the defaults.
func LoadGate(path string) (Gate, error) {
	var g Gate
	err := load(path, &g)
	return g, err
}

// WithDefaults returns g with a value for every setting that was left out.
func (g Gate) WithDefaults() Gate {
	g.SessionsPerSecond = cmp.Or(g.SessionsPerSecond, defaultSessionsPerSecond)
	g.CachedJWTs = cmp.Or(g.CachedJWTs, defaultCachedJWTs)
	g.SubjectMemoryMiB = cmp.Or(g.SubjectMemoryMiB, defaultSubjectMemoryMiB)
	g.MaxSessions = cmp.Or(g.MaxSessions, defaultMaxSessions)
	g.MaxConnections = cmp.Or(g.MaxConnections, defaultMaxConnections)
	if g.OTLP != nil {
		g.OTLP = &OTLP{g.OTLP.Endpoint, cmp.Or(g.OTLP.SpansPerSecond, defaultSpansPerSecond)}
	}
	g.ClockTolerance = cmp.Or(g.ClockTolerance, defaultClockTolerance)
	return g
}

// Credentials loads the gate's credentials.
func (g Gate) Credentials() (*pki.Credentials, error) {
	return g.TLS.Load(pki.Identity{Name: g.Name, Role: pki.Gate, Front: g.Front})
}

// Save writes g to a file.
func (g Gate) Save(path string) error { return save(path, g) }

func (g *Gate) complete(f *file) {
	*g = g.WithDefaults()
	if (pki.Identity{Name: g.Name, Role: pki.Gate}).Shared() {
		host, _ := os.Hostname() // without one, the name is refused below
		g.Name = nameAfterHost(pki.Region(g.Name), host)
	}
	f.name("name", g.Name)
	g.completeListeners(f)
	f.tls(&g.TLS)
	f.keepers(g.Keepers)
	if g.Data != "" {
		f.path("data", &g.Data, "name a folder")
	}
	for i, p := range g.TrustedProxies {
		f.require(p.IsValid(), "trusted_proxies", "write networks, as in 10.0.0.0/8")
		if p.Masked().Addr().Is4In6() { // a gate sees every IPv4 address as IPv4, so as it stands this would match none
			const mappedBits = 96
			g.TrustedProxies[i] = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-mappedBits)
		}
	}
	f.require(g.KeyHeader == "" || isKeyHeader(g.KeyHeader), "key_header", "name a header that means nothing else to a gate, as in X-Api-Key")
	f.require(g.SessionsPerSecond > 0, "sessions_per_second", "write a positive number")
	f.require(0 < g.CachedJWTs && g.CachedJWTs <= maxCachedJWTs, "cached_jwts", "write a number from 1 to 100000000")
	f.require(0 < g.SubjectMemoryMiB && g.SubjectMemoryMiB <= maxSubjectMemoryMiB, "subject_memory_mib", "write a number from 1 to 4096")
	f.require(g.MaxSessions > 0, "max_sessions", "write a positive number")
	f.clockTolerance(g.ClockTolerance)
	g.RateLimit.check(f)
	if o := g.OTLP; o != nil {
		u, err := url.Parse(o.Endpoint)
		f.require(err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "", "otlp.endpoint", "write a URL, as in http://127.0.0.1:4318")
		f.require(o.SpansPerSecond > 0 && o.SpansPerSecond <= maxSpansPerSecond, "otlp.spans_per_second", "write a number from 1 to 100000")
	}
	if l := g.DecisionLog; l != nil {
		if l.Path != "" || !l.OTLP {
			f.path("decision_log.path", &l.Path, "name a file")
		}
		f.require(!l.OTLP || g.OTLP != nil, "decision_log.otlp", "name the collector in otlp.endpoint")
		f.require(l.Sample > 0 && l.Sample <= 1, "decision_log.sample", "write a share above 0 and up to 1, as in 0.01")
	}
}

// nameAfterHost names a gate that shares its config with others. Of a long host name it keeps the end,
// which is where the machines of one group differ.
func nameAfterHost(region, host string) string {
	const longest = 32 // as pki.CheckName has it
	host, _, _ = strings.Cut(strings.ToLower(host), ".")
	return region + "/" + strings.TrimLeft(host[max(0, len(host)-longest):], "-_")
}

func (g *Gate) completeListeners(f *file) {
	optional := func(setting, address string) {
		if address != "" {
			f.address(setting, address)
		}
	}
	f.address("http", g.HTTP)
	if g.HTTPSocket != "" && g.HTTPSocket[0] != '@' { // which begins a name in Linux's abstract namespace
		f.path("http_socket", &g.HTTPSocket, "name a file")
	}
	optional("listen", g.Listen)
	optional("advertise", g.Advertise)
	optional("grpc", g.GRPC)
	optional("spoe", g.SPOE)
	optional("debug", g.Debug)
	if g.Proxy != nil {
		f.address("proxy.listen", g.Proxy.Listen)
		f.require(IsUpstream(g.Proxy.Upstream), "proxy.upstream", "write a URL without a path, as in http://127.0.0.1:3000")
	}
	f.keyPair("public_tls", g.PublicTLS)
	f.require(g.MaxConnections > 0, "max_connections", "write a positive number")
	f.require(g.DrainDelay >= 0, "drain_delay", "write a time, as in 5s")
}
