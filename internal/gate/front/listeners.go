package front

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate/front/envoy"
	"github.com/tollgate/tollgate/internal/gate/front/forward"
	"github.com/tollgate/tollgate/internal/gate/front/health"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/gate/front/pace"
	"github.com/tollgate/tollgate/internal/gate/front/proxy"
	"github.com/tollgate/tollgate/internal/gate/front/ratelimit"
	"github.com/tollgate/tollgate/internal/gate/front/reflection"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/front/rpc"
	"github.com/tollgate/tollgate/internal/gate/front/spoe"
	"github.com/tollgate/tollgate/internal/gate/front/stream"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

// An endpoint is a listener and the server behind it.
type endpoint struct {
	setting  string // its name in the config
	listener net.Listener
	server
}

type server struct {
	serve func(net.Listener) error
	stop  func(context.Context) // gently, until the context ends
}

// open listens on every configured address, or on none.
func (f *front) open() (endpoints []endpoint, err error) {
	secure := f.gate.Certificates().Public()
	add := func(setting, address string, build func() server) {
		if address == "" || err != nil {
			return
		}
		e := endpoint{setting: setting, server: build()}
		if e.listener, err = f.listen(setting, address); err == nil {
			endpoints = append(endpoints, e)
		}
	}
	trust := request.Trust{Facts: f.cfg.TrustFacts, Proxies: f.cfg.TrustedProxies, KeyHeader: strings.ToLower(f.cfg.KeyHeader), Preflights: f.cfg.AllowPreflights}
	checks := func(secure *tls.Config) server {
		s := http1.New(forward.New(f.gate, trust, f.metrics(), f.readiness), f.cfg.MaxConnections, secure)
		return server{s.Serve, s.Shutdown}
	}
	add("http", f.cfg.HTTP, func() server { return checks(speaking(secure, "http/1.1")) })
	add("http_socket", f.cfg.HTTPSocket, func() server { return checks(nil) })
	add("grpc", f.cfg.GRPC, func() server {
		methods := map[string]rpc.Method{
			batch.Method:       stream.Method(f.gate, trust.Facts),
			batch.OwnersMethod: rpc.Unary(func(c *rpc.Call, _ []byte) { c.Answer(nil) }, nil), // no gate owns any tenant
			envoy.Name:         envoy.Method(f.gate, trust),
			envoy.LogName:      envoy.LogMethod(f.courier, trust.Facts),
			ratelimit.Name:     ratelimit.Method(f.gate, f.cfg.RateLimit),
			health.CheckName:   f.readiness.Check(),
			health.WatchName:   f.readiness.Watch(),
		}
		s := rpc.New(reflection.With(methods))
		return f.guard(server{s.Serve, s.Shutdown}, pace.Conn, nil, speaking(secure, "h2"))
	})
	add("spoe", f.cfg.SPOE, func() server {
		s := spoe.New(f.gate, trust, f.readiness)
		return f.guard(server{s.Serve, s.Shutdown}, pace.Conn, nil, speaking(secure))
	})
	add("debug", f.cfg.Debug, func() server { return f.guard(overHTTP(newHTTP(f.debug())), socket.Quiet, nil, nil) })
	if p := f.cfg.Proxy; p != nil && err == nil {
		var upstream *url.URL
		upstream, err = url.Parse(p.Upstream)
		add("proxy", p.Listen, func() server {
			port := proxy.NewPort(f.cfg.MaxConnections, proxy.NewTurns().Take)
			passer := proxy.New(f.gate, trust, upstream, f.log)
			passer.KeepsAuthorization, passer.KeepsKey, passer.DrainsBodies = p.KeepAuthorization, p.KeepKey, p.DrainsBodies
			// Not HTTP/2, in which each connection of a stranger's could keep 250 handlers waiting to send their refusals.
			s := proxy.NewServer(passer, port, speaking(secure, "http/1.1"))
			return f.guard(server{s.Serve, s.Shutdown}, socket.Quiet, port.MakeRoom, nil)
		})
	}
	if err != nil {
		for _, e := range endpoints {
			e.listener.Close()
		}
		return nil, err
	}
	return endpoints, nil
}

func speaking(secure *tls.Config, protocols ...string) *tls.Config {
	secure = secure.Clone()
	if secure != nil {
		secure.NextProtos = protocols
	}
	return secure
}

// guard bounds the connections of a server that cannot, and gives it TLS if there is any.
func (f *front) guard(s server, wrap func(net.Conn) net.Conn, makeRoom func(), secure *tls.Config) server {
	return server{func(l net.Listener) error {
		socket.AwaitFirstBytes(l)
		l = (&bounded{Listener: l, most: int64(f.cfg.MaxConnections), wrap: wrap, makeRoom: makeRoom})
		if secure != nil {
			l = tls.NewListener(l, secure)
		}
		return s.serve(l)
	}, s.stop}
}

// listen judges an address by what it bound, since a name may resolve to anything.
func (f *front) listen(setting, address string) (net.Listener, error) {
	if setting == "http_socket" {
		l, err := listenUnix(address)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", setting, err)
		}
		return l, nil
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	switch local := l.Addr().(*net.TCPAddr).IP.IsLoopback(); {
	case setting == "debug" && !local:
		err = fmt.Errorf("debug: %s is not on loopback, and pprof asks for no password: use 127.0.0.1", address)
	case local || f.cfg.Plaintext || f.cfg.PublicTLS != nil:
		return l, nil
	default:
		err = fmt.Errorf("%s: keys would reach %s in the clear: set public_tls, or `plaintext: true` if the network is private", setting, address)
	}
	l.Close()
	return nil, err
}

func newHTTP(h http.Handler) *http.Server {
	return &http.Server{
		Handler:           h,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, 0), // strangers' failed handshakes
	}
}

func overHTTP(s *http.Server) server {
	return server{s.Serve, func(ctx context.Context) {
		_ = s.Shutdown(ctx)
		s.Close()
	}}
}

func (f *front) metrics() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(f.gate, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

func (f *front) debug() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(f.metrics(), promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
