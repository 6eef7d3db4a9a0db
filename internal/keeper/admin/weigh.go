package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// What a rule costs is known only once it is compiled, and what deleting one costs only once it is
// read. What a rotation costs is known only after a walk through its tenant's rules. So those edits are
// checked before they queue, where any other is checked after.

// fewRuleBytes is how much text is compiled within some milliseconds, whatever it says.
const fewRuleBytes = 16 << 10

func isOfRule(c *v1.Change) bool { return c.GetPutRule() != nil || c.GetDeleteRule() != nil }

func isRotation(c *v1.Change) bool { return c.GetPutKey().GetReplaces() != "" }

// weigh sets a write's cost. If it is an edit of rules, it also validates it and gives each rule its weight.
func (s *Service) weigh(ctx context.Context, w *write) (found policy.Findings, err error) {
	who, changes := callerOf(ctx), w.command.GetEdit().Changes
	if !slices.ContainsFunc(changes, isOfRule) && (who.role != roleTenant || !slices.ContainsFunc(changes, isRotation)) {
		return found, s.setCost(w, who)
	}
	if who.role != roleTenant {
		return s.weighRules(ctx, w, maxCost)
	}
	byBytes := time.Duration(proto.Size(w.command)) * tenantByteCost
	if byBytes > fair.TenantBurst {
		return found, errTenantTooLarge()
	}
	w.prepaid = true
	arrived := time.Now()
	refusal := s.queue.Prepay(ctx, who.tenant, func() time.Duration {
		found, err = s.weighRules(ctx, w, fair.TenantBurst)
		return min(max(w.cost, found.Work, byBytes), fair.TenantBurst)
	})
	switch {
	case errors.Is(err, policy.ErrTooMuchWork):
		return found, errTenantTooLarge()
	case errors.Is(refusal, fair.ErrTooFast):
		// A flood that is refused at once comes again at once, and decoding it can take all of a small
		// keeper's time. So the answer waits, and holds no changes in memory meanwhile.
		clear(changes)
		clock.Sleep(ctx, majorityTimeout-time.Since(arrived))
		return found, errTooFast(who)
	case refusal != nil:
		return found, s.errBusy()
	}
	return found, err
}

// weighRules compiles an edit's rules until they come to more than most. Compiling shares half of the
// cores, and a large edit gives way on those too.
func (s *Service) weighRules(ctx context.Context, w *write, most time.Duration) (found policy.Findings, err error) {
	who, changes := callerOf(ctx), w.command.GetEdit().Changes
	work := func() error {
		if found, err = policy.Review(changes, most); errors.Is(err, policy.ErrTooMuchWork) {
			return invalid("too large: %w; send them in parts", err)
		} else if err != nil {
			return invalid("%w", err)
		}
		for i, report := range found.Rules {
			changes[i].GetPutRule().Weight = uint32(report.Weight)
			changes[i].GetPutRule().ReadsPlan = report.ReadsPlan
		}
		return s.setCost(w, who)
	}
	large := proto.Size(w.command) > fewRuleBytes
	if large || who.role == roleTenant {
		release, err := awaitSlowWork(ctx, s.pools.workersOf(who).validations)
		if err != nil {
			return found, s.errBusy()
		}
		defer release()
	}
	if large {
		err = atLowPriority(who.niceness(), work)
	} else {
		err = work()
	}
	return found, err
}

// niceness says how far the compiling of a caller's large edits gives way. A tenant's thread gets about a ninth of what
// another would of a busy core; with less, the collector would wait long to stop it. An operator's gets half.
// If they were equal, several tenants' edits would be compiled and pass for each part of an operator's.
func (who caller) niceness() int {
	if who.role == roleTenant {
		return 10
	}
	return 3
}

// weighOnProvenState is weigh, but lets the state refuse an edit only once it is known not to be a repeat. A keeper
// that lags may lack the receipt, and its refusal would tell the caller that nothing had changed.
func (s *Service) weighOnProvenState(ctx context.Context, w *write) (policy.Findings, error) {
	found, err := s.weigh(ctx, w)
	if !w.overState || w.command.GetEdit().Id == "" || connect.CodeOf(err) == connect.CodeUnavailable {
		return found, err
	}
	if err := s.prove(ctx); err != nil {
		return found, err
	}
	var repeat bool
	if err := s.read(func(v *store.View) { repeat = v.IsRepeat(w.command) }); err != nil {
		return found, err
	} else if repeat {
		return s.weigh(ctx, w)
	}
	return found, err
}

func (s *Service) setCost(w *write, who caller) (err error) {
	w.cost, err = s.cost(w.command)
	most := maxCost
	if who.role == roleTenant {
		most = fair.TenantBurst
	}
	w.overState = (err != nil || who.role == roleTenant) && w.cost > most && store.Cost(w.command) <= most
	return err
}

// cost refuses an edit that would hold up everything else for too long.
func (s *Service) cost(c *nodev1.Command) (time.Duration, error) {
	cost, overrun := store.Cost(c), time.Duration(0)
	if err := s.Store.View(func(v *store.View) error {
		if cost += v.StateCost(c, maxCost); cost <= maxCost {
			overrun = v.Overrun(c)
		}
		return nil
	}); err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, err)
	}
	if cost > maxCost {
		return cost, invalid("too large: every node would take %v or more over these changes, and one request may take %v; send them in parts",
			cost.Round(time.Millisecond), maxCost)
	}
	return cost + min(overrun, maxOverrun), nil
}

// maxOverrun keeps the turn of one edit well short of the time for which others wait for theirs.
const maxOverrun = time.Second

func errTenantTooLarge() error {
	return invalid("too large: a tenant's token may change at most 1,000 keys or 150 KiB of rules at once, and less of rules that weigh much; send them in parts")
}

func errTooFast(who caller) error {
	return failure(connect.CodeUnavailable, "tenant %q is writing too fast: send this again in a moment, with the same id", who.tenant)
}
