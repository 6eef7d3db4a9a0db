package admin

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// Every keeper and every gate applies each command in turn, and revocations and leases wait behind
// it. So no command may cost much, and all keepers together must leave those nodes time to spare.
// Each has a small allowance that it spends without asking, and books the rest in the log.
const (
	maxCost = 500 * time.Millisecond // of one edit
	// bookingFactor is the time booked for each unit of cost. The rest is left for sessions and
	// quota, and for estimates that fall short.
	bookingFactor = 2
	// joiningFactor slows costly commands while a keeper catches up, since only so much log can be kept for it.
	joiningFactor = 4
	// allowance is what all keepers together may spend without booking, at once and in each second.
	allowance = 150 * time.Millisecond
)

func newAllowance() *rate.Limiter { return rate.NewLimiter(rate.Limit(allowance), int(allowance)) }

// awaitTurn returns when a command of some cost may go into the log.
func (s *Service) awaitTurn(ctx context.Context, cost time.Duration) error {
	log := s.Log.Status()
	if s.allowance.AllowN(time.Now(), int(cost)*len(log.Members)) {
		return nil
	}
	if log.AwaitsJoiner {
		cost *= joiningFactor
	}
	booking, err := proto.Marshal(&nodev1.Command{Author: s.author(ctx), Kind: &nodev1.Command_Book{Book: int64(cost * bookingFactor)}})
	if err != nil {
		return invalid("%w", err)
	}
	turn, err := s.settle(s.Log.Propose(ctx, booking))
	if err != nil {
		return err
	}
	if !clock.Sleep(ctx, turn.Wait) {
		return s.errBusy()
	}
	return nil
}
