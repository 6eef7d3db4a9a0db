package replay

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

// limitNamed may return nil.
func limitNamed(limits []*v1.Limit, name string) *v1.Limit {
	if i := slices.IndexFunc(limits, func(l *v1.Limit) bool { return l.Name == name }); i >= 0 {
		return limits[i]
	}
	return nil
}

// isWithin reports whether one limit surely allows no more than another. Nil stands for no limit.
func isWithin(l, bound *v1.Limit) bool {
	if bound == nil || bound.Shadow {
		return true
	} else if l == nil {
		return false
	}
	kindOf := func(l *v1.Limit) string {
		l = proto.CloneOf(l)
		l.Limit, l.Burst, l.WaitMs, l.Plan, l.Notify = 0, min(l.Burst, 1), 0, "", nil
		return manifest.DescribeLimit(l)
	}
	return kindOf(l) == kindOf(bound) && l.Limit <= bound.Limit && l.Burst <= bound.Burst
}

func isPlanWithin(p, bound *v1.Plan) bool {
	return !slices.ContainsFunc(bound.GetLimits(), func(b *v1.Limit) bool { return !isWithin(limitNamed(p.Limits, b.Name), b) })
}

// compareLimits takes the limit that is in force, which may be a plan's, and the tenant's own at the end of the trail.
func (r *restriction) compareLimits(present, last *v1.Limit, planHadChanged bool) {
	switch isOwn := present != nil && present.Plan == ""; {
	case last == nil && isOwn:
		r.addGap("limit %s/%s had been deleted, and may now hide a lower one of the tenant's plan: delete it again", present.Tenant, present.Name)
	case last != nil && planHadChanged && !isWithin(last, present):
		r.addGap("limit %s/%s had taken the place of its plan's, which had changed too: put it again, as %s", last.Tenant, last.Name, manifest.DescribeLimit(last))
	case isWithin(present, last):
	case isWithin(last, present):
		r.changes = append(r.changes, &v1.Change{Kind: &v1.Change_PutLimit{PutLimit: last}})
	default:
		r.addGap("limit %s/%s may now allow more: put it again, as %s", last.Tenant, last.Name, manifest.DescribeLimit(last))
	}
}

func (r *replayer) lowerPlans(ctx context.Context) error {
	if len(r.plans) == 0 {
		return nil
	}
	var changes []*v1.Change
	for info, err := range r.admin.Plans(ctx) {
		if err != nil {
			return err
		}
		switch last := r.plans[info.Plan.Id]; {
		case isPlanWithin(info.Plan, last):
		case isPlanWithin(last, info.Plan):
			changes = append(changes, &v1.Change{Kind: &v1.Change_PutPlan{PutPlan: last}})
		default:
			r.addGap("plan %s had been changed, and may now allow more: put it again", last.Id)
		}
	}
	return r.save(ctx, changes)
}
