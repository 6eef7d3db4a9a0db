package admin

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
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

// paces holds each tenant's tokens to a rate. Otherwise one tenant could book all of the cluster's time.
type paces struct{ byTenant sync.Map }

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
	pace, _ := p.byTenant.LoadOrStore(tenant, rate.NewLimiter(rate.Limit(tenantRate), int(tenantBurst)))
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if pace.(*rate.Limiter).WaitN(ctx, int(cost)) != nil {
		return failure(connect.CodeUnavailable, "tenant %q is writing too fast: send this again in a moment, with the same id", tenant)
	}
	return nil
}
