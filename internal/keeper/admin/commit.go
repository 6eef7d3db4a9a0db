package admin

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
)

// A throttle bounds the work that one kind of write has in the log, as store.Cost counts it. So writes
// slow down with this keeper, whatever the estimates say. Twice as much again may be awaiting its turn.
type throttle struct {
	started, inLog *semaphore.Weighted
	size           time.Duration
	paced          bool // its writes take turns with those of every other keeper
}

func newThrottle(size time.Duration, paced bool) throttle {
	return throttle{semaphore.NewWeighted(int64(3 * size)), semaphore.NewWeighted(int64(size)), size, paced}
}

// A write is a command on its way to the log.
type write struct {
	queued, done chan struct{}
	result       store.Result
	err          error
}

// outcome returns the result once a majority of regions know that the command is committed.
// A refusal and a repeated answer wait for that too.
func (w *write) outcome() (store.Result, error) {
	<-w.done
	return w.result, w.err
}

// commit puts a command in the log, and returns its outcome.
func (s *Service) commit(ctx context.Context, t throttle, c *nodev1.Command) (store.Result, error) {
	return s.commitCosting(ctx, t, c, store.Cost(c))
}

func (s *Service) commitCosting(ctx context.Context, t throttle, c *nodev1.Command, cost time.Duration) (store.Result, error) {
	w, err := s.start(ctx, t, c, cost, nil)
	if err != nil {
		return store.Result{}, err
	}
	return w.outcome()
}

// start sends a command on its way, as soon as its throttle has room. It stays behind the write
// given, if any.
func (s *Service) start(ctx context.Context, t throttle, c *nodev1.Command, cost time.Duration, behind *write) (*write, error) {
	c.Author = s.author(ctx)
	payload, err := proto.Marshal(c)
	if err != nil {
		return nil, invalid("%w", err)
	} else if len(payload) > replog.MaxPayload {
		return nil, invalid("too large: %d bytes, and at most %d can be committed at once; send it in parts", len(payload), replog.MaxPayload)
	}

	wait := patience
	if t == s.bulk {
		wait *= 4
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	if t.started.Acquire(ctx, int64(min(cost, 3*t.size))) != nil {
		cancel()
		return nil, s.errBusy()
	}
	w := &write{queued: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		defer t.started.Release(int64(min(cost, 3*t.size)))
		defer cancel()
		w.result, w.err = s.send(ctx, t, payload, cost, behind, sync.OnceFunc(func() { close(w.queued) }))
	}()
	return w, nil
}

// send waits for all that a write must, and calls queued once it has its place in the log, or never will.
func (s *Service) send(ctx context.Context, t throttle, payload []byte, cost time.Duration, behind *write, queued func()) (store.Result, error) {
	defer queued()
	if t.paced {
		if err := s.awaitTurn(ctx, cost); err != nil {
			return store.Result{}, err
		}
	}
	if behind != nil {
		<-behind.queued
	}
	weight := int64(min(cost, t.size))
	if t.inLog.Acquire(ctx, weight) != nil {
		return store.Result{}, s.errBusy()
	}
	defer t.inLog.Release(weight)
	pending, err := s.Log.Submit(payload)
	if queued(); err != nil {
		return store.Result{}, s.errBusy()
	}
	return s.settle(pending.Wait(ctx))
}

func (s *Service) author(ctx context.Context) *nodev1.Author {
	who := callerOf(ctx)
	return &nodev1.Author{Actor: who.actor, Time: time.Duration(s.Clock.Now().Wall).Milliseconds(), Token: who.token, Tenant: who.tenant}
}

var refusalCodes = map[store.RefusalKind]connect.Code{
	store.Invalid:   connect.CodeInvalidArgument,
	store.Conflict:  connect.CodeAlreadyExists,
	store.Forbidden: connect.CodePermissionDenied,
	store.Missing:   connect.CodeNotFound,
	store.Busy:      connect.CodeUnavailable,
}

func (s *Service) settle(outcome replog.Outcome, err error) (store.Result, error) {
	r, ok := outcome.Value.(store.Result)
	if err != nil || !ok {
		return store.Result{}, s.errUnknown()
	}
	if r.Refusal != nil {
		return store.Result{}, connect.NewError(refusalCodes[r.Refusal.Kind], r.Refusal)
	}
	for known := s.acknowledged.Load(); known < r.Version && !s.acknowledged.CompareAndSwap(known, r.Version); {
		known = s.acknowledged.Load()
	}
	return r, nil
}

func (s *Service) errBusy() error {
	return failure(connect.CodeUnavailable, "%s has too many changes waiting: send this one again with the same id, to any keeper", s.Keeper.Name)
}

func (s *Service) errUnknown() error {
	return failure(connect.CodeUnavailable, "the outcome is unknown, because %s did not hear from a majority of regions in time: "+
		"it is safe to send the request again with the same id, to any keeper", s.Keeper.Name)
}
