// Package admin serves the admin API: gRPC, or JSON by plain POST. docs/api.md is its reference.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/archive"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/keeper/jwks"
	"github.com/tollgate/tollgate/internal/keeper/status"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// majorityTimeout is how long a request waits for a majority of regions.
	majorityTimeout = 4 * time.Second
	// slowTimeout is how long it waits behind work that is known to be slow, such as scans, surveys and large writes.
	slowTimeout = 4 * majorityTimeout
)

// Config holds the parts of a keeper that the API uses.
type Config struct {
	Keeper  config.Keeper
	Store   *store.Store
	Log     *replog.Log
	Cluster *status.Tracker
	Archive *archive.Archive
	Banks   Banks
	// FetchKeys fetches an issuer's key set.
	FetchKeys func(ctx context.Context, url string) (jwks.Answer, error)
	Clock     *clock.Clock
	Metrics   prometheus.Registerer
	Logger    *slog.Logger
}

// A Service is one keeper's admin API.
type Service struct {
	Config
	oidc    *oidcProvider // nil unless configured
	surveys *fair.Pool    // a place for each survey of the gates that is under way
	idKey   idKey
	keySets *jwks.Follower

	queue   *fair.Queue // every write passes through it
	pools   pools
	repeats repeatLimiter
	refused refusalTally
	backups *semaphore.Weighted // a place for each backup that is being sent

	// editing counts the edits that have passed giveWayToLog, and are not yet answered.
	editing atomic.Int64
	// acknowledged is the highest version with which this keeper has answered a write. It only rises.
	acknowledged atomic.Uint64

	requests *prometheus.HistogramVec
}

var _ tollgatev1connect.AdminServiceHandler = (*Service)(nil)

// New returns the service. Call it before the log runs.
func New(cfg Config) *Service {
	queue := fair.NewQueue(func() int { return len(cfg.Log.RecentStatus().Members) })
	cfg.Store.SetMeter(func(tenant string, logged time.Time, took time.Duration, revokes bool) {
		if queue.Applied(tenant, logged, took); revokes {
			queue.AppliedRevocation(logged, took)
		}
	})
	s := &Service{
		Config: cfg, surveys: fair.NewPool(maxSurveys, 1, 4), oidc: newOIDCProvider(cfg.Keeper.AdminOIDC),
		queue: queue, pools: newPools(), backups: semaphore.NewWeighted(2),
		requests: promauto.With(cfg.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tollgate_admin_request_seconds", Help: "Admin requests that had a valid token, streams aside.",
			Buckets: []float64{.1, .2, .3, .4, .6, 1, 2, 4},
		}, []string{"method", "code"}),
	}
	s.keySets = s.newFollower()
	return s
}

// Handler returns the service's handler, and the path to serve it under.
func (s *Service) Handler() (string, http.Handler) {
	return "/" + tollgatev1connect.AdminServiceName + "/", s.handler(s.authorize)
}

// handler serves the callers that authorize lets in.
func (s *Service) handler(authorize func(*http.Request) (caller, error)) http.Handler {
	apis := map[int64]http.Handler{} // by the size of the largest request, which Connect fixes for each handler
	for _, most := range []int64{maxAdminRequest, maxRevokeRequest, maxOtherRequest} {
		apis[most] = s.apiUpTo(most)
	}
	refusals := connect.NewErrorWriter()
	// Callers are checked here, and not in an interceptor, so that a stranger's body is never read.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := authorize(r)
		s.noteRefusal(who, r.URL.Path, r.RemoteAddr, err)
		most := who.largestRequest()
		if err == nil && r.ContentLength > most {
			err = invalid("too large: the request has %d bytes, and at most %d are read; send the changes in parts", r.ContentLength, most)
		}
		if err != nil {
			refusals.Write(w, r, s.withholdName(who, err))
			return
		}
		switch r.Header.Get("Content-Type") {
		case "", "application/x-www-form-urlencoded": // which is what curl says of anything that it posts
			r.Header.Set("Content-Type", "application/json")
		}
		who.doneReading = func() {}
		if who.role != roleAdmin { // an import has no bound on its size or its time, and only an admin may send one
			var finished func()
			if who.doneReading, finished, err = s.awaitCapacity(r, who); err != nil {
				refusals.Write(w, r, s.withholdName(who, err))
				return
			}
			defer finished()
			defer who.doneReading()
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTime))
			r.Body = http.MaxBytesReader(w, r.Body, most)
		}
		ctx := context.WithValue(context.WithValue(r.Context(), callerKey{}, who), bodyKey{}, r.Body)
		ctx = context.WithValue(ctx, controlKey{}, http.NewResponseController(w))
		apis[most].ServeHTTP(w, r.WithContext(ctx))
	})
}

// apiUpTo returns the API, for messages of at most so many bytes once they are uncompressed.
func (s *Service) apiUpTo(most int64) http.Handler {
	var codecs []connect.HandlerOption
	for _, codec := range []connect.Codec{strictProto{}, strictJSON("json"), strictJSON("json; charset=utf-8")} {
		if most < maxAdminRequest {
			codec = countingCodec{codec}
		}
		codecs = append(codecs, connect.WithCodec(codec))
	}
	_, api := tollgatev1connect.NewAdminServiceHandler(s, connect.WithHandlerOptions(codecs...),
		connect.WithReadMaxBytes(int(most)), connect.WithCompressMinBytes(maxAdminRequest),
		connect.WithInterceptors(
			connect.UnaryInterceptorFunc(s.measure),
			connect.UnaryInterceptorFunc(s.notingRefusals),
			connect.UnaryInterceptorFunc(s.withholdingName),
			connect.UnaryInterceptorFunc(s.retryAfterShutdown),
			connect.UnaryInterceptorFunc(s.reauthorizing),
		))
	return api
}

// bodyKey finds a request's body in its context.
type bodyKey struct{}

// controlKey finds a request's http.ResponseController in its context.
type controlKey struct{}

// stopReading closes the request's body. That is the only way to wake a stream's Receive, which ignores its context.
func stopReading(ctx context.Context) { ctx.Value(bodyKey{}).(io.Closer).Close() }

// measure is the interceptor that times each request.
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

// retryAfterShutdown tells a client to send again a request that a shutdown cut short. Connect would call it canceled,
// which clients take as final.
func (s *Service) retryAfterShutdown(next connect.UnaryFunc) connect.UnaryFunc {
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
	if err := s.refuseIfCatchingUp(); err != nil {
		return err
	}
	ctx, cancel := clock.WithTimeoutAwake(ctx, majorityTimeout)
	defer cancel()
	if s.Log.Prove(ctx) != nil {
		return failure(connect.CodeUnavailable, "%s cannot confirm that it is up to date: ask another keeper, or see `tollgate status`", s.Keeper.Name)
	}
	return s.refuseReplacedRoot(ctx)
}

// refuseIfCatchingUp sends a caller to the other keepers, if they can serve it and this one cannot yet.
func (s *Service) refuseIfCatchingUp() error {
	if s.Log.RecentStatus().Standing != nodev1.Standing_STANDING_CURRENT && s.Log.Status().CatchingUp { // once it has caught up, it takes no lock
		return failure(connect.CodeUnavailable, "%s has just started, and is catching up: send the request to another keeper", s.Keeper.Name)
	}
	return nil
}

// read is for a short read of the store that cannot itself fail.
func (s *Service) read(use func(*store.View)) error {
	err := s.Store.View(func(v *store.View) error {
		use(v)
		return nil
	})
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func errNoTenant(tenant string) error {
	return failure(connect.CodeNotFound, "there is no tenant %q: see `tollgate tenant list`", tenant)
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
