package admin

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// What one tenant's tokens may write at one keeper, as store.Cost counts.
const (
	tenantRate    = 64 * time.Millisecond  // a second
	tenantBurst   = 160 * time.Millisecond // a thousand keys, or 150 KiB of rules
	leastCost     = 2 * time.Millisecond
	leastByteCost = time.Microsecond // what is written is also kept
)

// A request can take forty times its size once it is decoded, which comes before its cost is known.
const (
	tenantReads    = 4 // at once
	tenantReadTime = 10 * time.Second
)

// paces holds each tenant's tokens to a rate. Otherwise one tenant could book all of the cluster's time.
type paces struct{ byTenant sync.Map }

type pace struct {
	writes *rate.Limiter
	reads  *semaphore.Weighted
}

func (p *paces) of(tenant string) pace {
	found, _ := p.byTenant.LoadOrStore(tenant, pace{rate.NewLimiter(rate.Limit(tenantRate), int(tenantBurst)), semaphore.NewWeighted(tenantReads)})
	return found.(pace)
}

// read returns when a tenant's request may be read. Call done once it is decoded; again does no harm.
func (p *paces) read(ctx context.Context, tenant string) (done func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reads := p.of(tenant).reads
	if reads.Acquire(ctx, 1) != nil {
		return nil, failure(connect.CodeUnavailable, "tenant %q is sending too many requests at once: send this again in a moment, with the same id", tenant)
	}
	return sync.OnceFunc(func() { reads.Release(1) }), nil
}

// await returns when the command's author may write it.
func (p *paces) await(ctx context.Context, c *nodev1.Command, cost time.Duration) error {
	tenant := c.Author.GetTenant()
	if tenant == "" {
		return nil
	}
	cost = max(cost, leastCost, time.Duration(proto.Size(c))*leastByteCost)
	if cost > tenantBurst {
		return invalid("too large: a tenant's token may change at most 1,000 keys or 150 KiB of rules at once, and less of rules that are slow to compile; send them in parts")
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if p.of(tenant).writes.WaitN(ctx, int(cost)) != nil {
		return failure(connect.CodeUnavailable, "tenant %q is writing too fast: send this again in a moment, with the same id", tenant)
	}
	return nil
}
