package admin

import (
	"context"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

// writtenRules returns the positions of the rules that an edit's author wrote. One that arrives with a weight
// was read from a cluster, as for a replay. So call this before the edit is weighed.
func writtenRules(edit *nodev1.Edit) (positions []int) {
	for i, c := range edit.Changes {
		if r := c.GetPutRule(); r != nil && r.Weight == 0 && edit.Undoes == 0 {
			positions = append(positions, i)
		}
	}
	return positions
}

// refuseNewRoutes refuses a new forbid in a router's syntax. One that was saved before only gets a warning, since the rest of it may be at work.
func (s *Service) refuseNewRoutes(ctx context.Context, c *nodev1.Command, written []int, found policy.Findings) error {
	return s.vetOnProvenState(ctx, c, func(changes []*v1.Change) (refusal error) {
		if !slices.ContainsFunc(written, func(i int) bool { return found.Rules[i].Misses != nil }) {
			return nil
		}
		if err := s.read(func(v *store.View) {
			for _, i := range written {
				if r, misses := changes[i].GetPutRule(), found.Rules[i].Misses; misses != nil && v.Rule(r.Tenant, r.Id).GetCedar() != r.Cedar {
					refusal = invalid("changes[%d].putRule: cedar: %w", i, misses)
					return
				}
			}
		}); err != nil {
			return err
		}
		return refusal
	})
}
