package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

// explainQuota completes the explanation of a call that the rules allow, from how its limits stand at the gates.
// If the gates cannot be asked it says so, because the rest of the explanation is still worth having.
func (s *Service) explainQuota(ctx context.Context, req *v1.ExplainRequest, r *v1.ExplainResponse) {
	if r.Decision != policy.Allowed.Decision() || len(r.Limits) == 0 {
		return
	}
	if slices.ContainsFunc(r.Limits, func(l *v1.Limit) bool { return l.GetPer() != "" && !l.Shadow }) {
		r.Summary += " Limits with per were not tested: `tollgate quota --subject` shows what a subject has left."
	}
	quota, err := s.quota(ctx, r.Tenant.GetId(), nil)
	if err != nil {
		r.Summary += " Its limits were not tested, because this keeper could not ask the gates."
		return
	}
	for _, w := range quota.Windows {
		i := slices.IndexFunc(r.Limits, func(l *v1.Limit) bool { return policy.NameFor(r.Tenant.GetId(), l) == w.Name })
		if i < 0 || w.Per != "" {
			continue
		}
		r.Windows = append(r.Windows, w)
		if r.Limits[i].Shadow {
			continue
		} else if w.Open {
			r.Summary += fmt.Sprintf(" The limit %q allows %d calls at once in each region, and %d are open in all.", w.Name, w.Limit, w.Spent)
			continue
		}
		reason, sentence := judgeWindow(w, costTo(r.Limits[i], req))
		r.Summary += sentence + describeRefusalsWithRoom(w)
		if reason != policy.Allowed && r.Reason != policy.LimitReached.String() {
			r.Decision = reason.Decision()
			r.Reason = reason.String()
			r.Status = uint32(reason.Status())
		}
	}
	callerOf(ctx).hideRegions(r.Windows)
}

// costTo returns what a call would spend of a limit.
func costTo(l *v1.Limit, req *v1.ExplainRequest) int64 {
	own := req.GetCost()
	if l.Meter != "" {
		own = req.Meters[l.Meter]
	}
	if own != 0 && policy.TakesCallsCost(l) {
		return own
	}
	return int64(max(l.Cost, 1))
}

func describeRefusalsWithRoom(w *v1.QuotaWindow) string {
	if w.RefusedWithRoomToday == 0 {
		return ""
	}
	return fmt.Sprintf(" Today (UTC) the limit %q has refused calls while it had room (about %d).", w.Name, w.RefusedWithRoomToday)
}

// judgeWindow says what a limit would do to a call of some cost. A longer window's refusals may be from before
// the limit was raised, so only those of the present second show that calls are being refused now.
func judgeWindow(w *v1.QuotaWindow, cost int64) (_ policy.Reason, sentence string) {
	switch refused := w.Refused + w.RefusedWithRoom; {
	case w.Balance != nil && *w.Balance < cost && w.Forfeited-w.Granted < cost:
		return policy.LimitReached, fmt.Sprintf(" But the prepaid balance %q has %d units left, and the call costs %d.", w.Name, max(*w.Balance, 0), cost)
	case isSpent(w, cost) && isLong(w) && w.Forfeited >= cost:
		return policy.LimitReached, fmt.Sprintf(" But the limit %q has nothing left, because %d of its %d units were forfeited in a crash or a restore.",
			w.Name, w.Forfeited, w.Limit)
	case isSpent(w, cost) && !isSpent(w, 1):
		return policy.LimitReached, fmt.Sprintf(" But the limit %q has less left than the %d units that the call costs.", w.Name, cost)
	case isSpent(w, cost):
		return policy.LimitReached, fmt.Sprintf(" But the limit %q is spent.", w.Name)
	case w.Unreachable > 0 && w.Limit-w.Spent-w.Forfeited-w.Unreachable < cost:
		return policy.ShareEmpty, fmt.Sprintf(" But what is left of the limit %q is in a region that is silent.", w.Name)
	case refused > 0 && (w.Burst != 0 || w.WindowSeconds == 1):
		return policy.ShareEmpty, fmt.Sprintf(" But the limit %q is refusing calls, though some region has units left.", w.Name)
	case refused > 0 && w.Balance == nil:
		return policy.Allowed, fmt.Sprintf(" The limit %q has units left, but has refused calls in this window (%d in all).", w.Name, refused)
	}
	return policy.Allowed, ""
}

// isSpent reports whether a window has too little left for a call. Units of a short window that no gate reports may be on
// their way between two, so those count as gone only if calls are being refused. The log knows what a long window has lost.
func isSpent(w *v1.QuotaWindow, cost int64) bool {
	refusing := w.Refused+w.RefusedWithRoom > 0
	if w.Burst != 0 {
		silent := slices.ContainsFunc(w.Shares, func(s *v1.QuotaShare) bool { return s.SilentGates > 0 })
		return w.InBucket < cost && (!silent || refusing)
	}
	left := w.Reserve
	for _, share := range w.Shares {
		left += share.Share
	}
	return left < cost && (w.Limit-w.Spent < cost || refusing || isLong(w) && w.Forfeited > 0)
}

func isLong(w *v1.QuotaWindow) bool {
	return w.Balance != nil || w.Burst == 0 && book.Period(w.WindowSeconds).Duration() >= time.Hour
}
