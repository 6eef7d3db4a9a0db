// Package admin serves the admin API: gRPC, or JSON by plain POST. docs/api.md is its reference.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/census"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/replog"
)

const (
	maxRequest       = 16 << 20
	maxTenantRequest = 1 << 20
	// patience is how long a request waits for a majority of regions.
	patience = 4 * time.Second
)

// Config holds the parts of a keeper that the API uses.
type Config struct {
	Keeper  config.Keeper
	Store   *store.Store
	Log     *replog.Log
	Census  *census.Census
	Clock   *clock.Clock
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// A Service is one keeper's admin API.
type Service struct {
	Config
	oidc *provider // nil unless configured

	// The log's queue is first in, first out. So each kind of write has a throttle of its own,
	// and however many others are waiting, a revocation finds ahead of it only what those let through.
	revocations, massRevocations, edits, tenantEdits, bulk throttle

	allowance *rate.Limiter
	paces     paces
	// acknowledged is the highest version that this keeper has confirmed.
	acknowledged atomic.Uint64

	// These bound the work that takes long, so that it cannot crowd out the rest.
	scans, backups, validations *semaphore.Weighted

	requests *prometheus.HistogramVec
}

var _ tollgatev1connect.AdminServiceHandler = (*Service)(nil)

// New returns the service.
func New(cfg Config) *Service {
	return &Service{
		Config: cfg, oidc: newProvider(cfg.Keeper.AdminOIDC),
		revocations: newThrottle(100*time.Millisecond, false), massRevocations: newThrottle(40*time.Millisecond, false),
		edits: newThrottle(60*time.Millisecond, true), tenantEdits: newThrottle(30*time.Millisecond, true),
		bulk: newThrottle(170*time.Millisecond, true), allowance: newAllowance(),
		scans: semaphore.NewWeighted(2), backups: semaphore.NewWeighted(2),
		validations: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
		requests: promauto.With(cfg.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tollgate_admin_request_seconds", Help: "Admin requests that had a valid token, streams aside.",
			Buckets: []float64{.1, .2, .3, .4, .6, 1, 2, 4},
		}, []string{"method", "code"}),
	}
}

// Handler returns the service's handler, and the path to serve it under.
func (s *Service) Handler() (string, http.Handler) {
	path, api := s.reading(maxRequest)
	_, tenantAPI := s.reading(maxTenantRequest)
	refusals := connect.NewErrorWriter()
	// Callers are checked here, and not in an interceptor, so that a stranger's body is never read.
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := s.admit(r)
		most := who.largestRequest()
		if err == nil && r.ContentLength > most {
			err = invalid("too large: the request has %d bytes, and at most %d are read; send the changes in parts", r.ContentLength, most)
		}
		if err != nil {
			refusals.Write(w, r, err)
			return
		}
		switch r.Header.Get("Content-Type") {
		case "", "application/x-www-form-urlencoded": // as curl calls whatever it posts
			r.Header.Set("Content-Type", "application/json")
		}
		api := api
		if who.role == roleTenant { // an import, which is one body without end, is never a tenant's
			if who.decoded, err = s.paces.read(r.Context(), who.tenant); err != nil {
				refusals.Write(w, r, err)
				return
			}
			defer who.decoded()
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(tenantReadTime))
			api, r.Body = tenantAPI, http.MaxBytesReader(w, r.Body, most)
		}
		ctx := context.WithValue(context.WithValue(r.Context(), callerKey{}, who), bodyKey{}, r.Body)
		api.ServeHTTP(w, r.WithContext(ctx))
	})
}

// reading returns the API, for messages of at most so many bytes once they are uncompressed.
func (s *Service) reading(most int) (string, http.Handler) {
	return tollgatev1connect.NewAdminServiceHandler(s,
		connect.WithCodec(strictProto{}), connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithReadMaxBytes(most), connect.WithCompressMinBytes(maxRequest),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.measure), connect.UnaryInterceptorFunc(s.stopping), connect.UnaryInterceptorFunc(s.readmitting)))
}

type bodyKey struct{}

// stopReading wakes a stream's Receive, which heeds no context.
func stopReading(ctx context.Context) { ctx.Value(bodyKey{}).(io.Closer).Close() }

func (s *Service) measure(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		start, code := time.Now(), "ok"
		res, err := next(ctx, req)
		if err != nil {
			code = connect.CodeOf(err).String()
		}
		method := req.Spec().Procedure[len("/"+tollgatev1connect.AdminServiceName+"/"):]
		s.requests.WithLabelValues(method, code).Observe(time.Since(start).Seconds())
		return res, err
	}
}

// stopping has a request that a shutdown cuts short sent again. Connect would call it canceled,
// which clients take as final.
func (s *Service) stopping(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if errors.Is(err, context.Canceled) {
			err = failure(connect.CodeUnavailable, "%s is stopping: send the request again with the same id, to another keeper", s.Keeper.Name)
		}
		return res, err
	}
}

// isCurrent reports whether the state has every change that was acknowledged 2 s ago.
func (s *Service) isCurrent() bool {
	proven, _ := s.Log.Proven()
	return proven > 0 && s.Clock.Now().Mono-proven < lease.Length
}

// prove waits until the state has every change that has been acknowledged.
func (s *Service) prove(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s.Log.Prove(ctx) != nil {
		return failure(connect.CodeUnavailable, "%s cannot confirm that it is up to date: ask another keeper, or see `tollgate status`", s.Keeper.Name)
	}
	return nil
}

func failure(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return failure(connect.CodeInvalidArgument, format, args...)
}

// respond wraps an answer. An error without a code is this keeper's trouble, not the caller's.
func respond[T any](answer *T, err error) (*connect.Response[T], error) {
	if err == nil {
		return connect.NewResponse(answer), nil
	}
	if _, ok := errors.AsType[*connect.Error](err); !ok {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	return nil, err
}
