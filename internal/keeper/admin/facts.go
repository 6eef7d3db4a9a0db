package admin

import (
	"context"
	"slices"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// warnOfIgnoredFacts warns, once, if an edit has a rule or a limit that needs facts, and some gate does not believe them.
func (s *Service) warnOfIgnoredFacts(ctx context.Context, changes []*v1.Change, found *policy.Findings) {
	for i, c := range changes {
		if !found.Rules[i].ReadsOptional && !slices.ContainsFunc(limitsPut(c), policy.NeedsFacts) {
			continue
		}
		if who := s.whoIgnoresFacts(callerOf(ctx).role != roleTenant); who != "" {
			found.Warn("changes[%d]: this needs a call's amount, cost or attributes, and %s. That takes trust_facts in a gate's config, and the gate's own proxy never does. "+
				"Until then, a call whose answer or charge turns on such a fact gets 400 there, and shadows do not see it", i, who)
		}
		return
	}
}

// whoIgnoresFacts returns a clause that says so, or nothing if every gate believes them.
func (s *Service) whoIgnoresFacts(mayName bool) string {
	gates := s.Cluster.LastHeard()
	switch i := slices.IndexFunc(gates, (*v1.GateStatus).GetIgnoresFacts); {
	case len(gates) == 0:
		return "no gate is known to believe those"
	case i < 0:
		return ""
	case mayName:
		return gates[i].Name + " has a listener that does not believe those"
	}
	return "not every listener believes those"
}
