package keeper

import (
	"context"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/link"
	"github.com/tollgate/tollgate/internal/pki"
)

const willLane link.Lane = "will"

// bequeath keeps another keeper of the region as this one's heir, for as long as it has gates.
func (q *quota) bequeath(ctx context.Context) error {
	tick := time.NewTicker(escrow.TickEvery)
	defer tick.Stop()
	for ; ctx.Err() == nil; clock.Sleep(ctx, 5*escrow.TickEvery) {
		if q.gates.Load() == 0 {
			continue
		}
		for _, m := range q.members() {
			if m.Name != q.cfg.Name && pki.Region(m.Name) == pki.Region(q.cfg.Name) {
				q.consult(ctx, m, tick.C)
			}
		}
	}
	return nil
}

// consult asks one keeper for its consent at every tick, until it gives none.
func (q *quota) consult(ctx context.Context, heir *nodev1.Member, tick <-chan time.Time) {
	conn, err := link.Dial(ctx, q.creds, heir.Name, heir.Address, willLane)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for range tick {
		will, consent := q.holder.Will(q.clock.Now()), new(nodev1.Consent)
		if will == nil || conn.Send(will) != nil || conn.Recv(consent) != nil || consent.Heir == 0 {
			return
		}
		q.holder.Consent(consent, q.clock.Now())
	}
}

func (q *quota) witness(_ context.Context, conn *link.Conn) {
	for will := new(nodev1.Will); conn.Recv(will) == nil; {
		conn.Send(q.holder.Witness(will, q.clock.Now())) // a failure closes conn
	}
}
