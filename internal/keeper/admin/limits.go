package admin

import (
	"context"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"

	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A request is read and decoded before anything else about it is known, so these bound that work.
// An admin is held only to a size, since an admin can do worse things than flood a keeper.
const (
	maxAdminRequest  = 16 << 20 // bytes, once uncompressed
	maxRevokeRequest = 2 << 20  // the most revocations that fit one edit, in indented JSON
	maxOtherRequest  = 1 << 20
	// maxValues bounds the fields and list members of a request. Two bytes can decode to a hundred.
	maxValues = 100_000

	// A caller may have readsPerCaller requests being read at once, each for readTime. A request
	// of at most smallRequest bytes is not counted, so that a revocation never waits to be read.
	readsPerCaller = 4
	readTime       = 10 * time.Second
	smallRequest   = 2 << 10

	// callsPerCaller bounds a caller's requests that are worked on at once, other than edits, which the queue bounds.
	callsPerCaller = 32

	// Requests that only wait hold memory too. A caller may have maxWaiting edits in progress, and as
	// many other requests. Fewer may be waiting to be read, since HTTP/2 buffers 512 KiB of each meanwhile.
	maxWaiting = 1024
	maxUnread  = 256
)

// pools share out the work that stays at this keeper, by principal.
type pools struct {
	reads *fair.Pool // the large requests that are being read and decoded
	edits *fair.Pool // the requests to Apply that are in progress
	calls *fair.Pool // all other requests that are in progress
	// unproven holds the requests that wait for a proof before their token can be believed or refused.
	unproven *fair.Pool
	// Tenants have places of their own for long work, so that operators never wait for them.
	operators, tenants workers
}

type workers struct{ scans, validations *fair.Pool }

func newPools() pools {
	const unlimited = math.MaxInt
	cores := max(procs.Most()/2, 1) // the other half is left to proofs
	return pools{
		reads: fair.NewPool(unlimited, readsPerCaller, maxUnread),
		edits: fair.NewPool(unlimited, maxWaiting, maxWaiting),
		calls: fair.NewPool(unlimited, callsPerCaller, maxWaiting),

		unproven: fair.NewPool(unlimited, maxWaiting, maxWaiting),
		operators: workers{
			scans: fair.NewPool(3, 2, unlimited), validations: fair.NewPool(cores, cores, unlimited),
		},
		tenants: workers{
			scans: fair.NewPool(2, 1, unlimited), validations: fair.NewPool(cores, 1, unlimited),
		},
	}
}

func (p pools) workersOf(who caller) workers {
	if who.role == roleTenant {
		return p.tenants
	}
	return p.operators
}

// awaitSlowWork waits for the caller's place in a pool of slow work, for up to slowTimeout.
func awaitSlowWork(ctx context.Context, pool *fair.Pool) (release func(), err error) {
	waiting, cancel := clock.WithTimeoutAwake(ctx, slowTimeout)
	defer cancel()
	return pool.Acquire(waiting, callerOf(ctx).principal())
}

// principal is the name under which a caller's use of the keeper is bounded. All of a tenant's tokens have the same one.
func (who caller) principal() string {
	if who.role == roleTenant {
		return "tenant:" + who.tenant
	}
	return who.actor
}

func (who caller) largestRequest() int64 {
	switch who.role {
	case roleAdmin:
		return maxAdminRequest
	case roleRevoke, roleOnCall:
		return maxRevokeRequest
	}
	return maxOtherRequest
}

// awaitCapacity returns when a request may be read. The caller must call doneReading once the request
// has been decoded, and finished once it is answered.
func (s *Service) awaitCapacity(r *http.Request, who caller) (doneReading, finished func(), err error) {
	p := s.pools
	ctx, cancel := clock.WithTimeoutAwake(r.Context(), majorityTimeout)
	defer cancel()
	inProgress := p.calls
	if r.URL.Path == rpc.AdminServiceApplyProcedure {
		inProgress = p.edits
	}
	if finished, err = inProgress.Acquire(ctx, who.principal()); err != nil {
		return nil, nil, errCrowded(who)
	}
	doneReading = func() {}
	if r.ContentLength < 0 || r.ContentLength > smallRequest || mayBeCompressed(r) {
		if doneReading, err = p.reads.Acquire(ctx, who.principal()); err != nil {
			finished()
			return nil, nil, errCrowded(who)
		}
		// Decoding is most of what a repeat costs, so the wait comes before it.
		if owed := s.repeats.owed(who.principal()); owed > 0 && !clock.Sleep(ctx, owed) {
			doneReading()
			finished()
			return nil, nil, errRepeats(who.principal())
		}
	}
	return doneReading, finished, nil
}

func mayBeCompressed(r *http.Request) bool {
	return r.Header.Get("Content-Encoding") != "" || r.Header.Get("Grpc-Encoding") != ""
}

func errCrowded(who caller) error {
	return failure(connect.CodeUnavailable, "%s is sending too many requests at once: send this again in a moment, with the same id", who.principal())
}
