package gate

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// answerShadows fills in a survey that asks what a tenant's shadow rules have counted here.
func (g *Gate) answerShadows(s *nodev1.Survey) {
	if s.Shadows == nil {
		return
	}
	s.ShadowRules = g.mirror.view.Load().Policy.ShadowReport(s.Shadows.Tenant, s.Shadows.Id)
	for _, r := range s.ShadowRules {
		if r.CompleteSince.AsTime().Before(g.tallies.started) { // the rule came from the copy on disk
			r.CompleteSince = timestamppb.New(g.tallies.started)
		}
	}
}
