package admin

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const maxRegionWeight = 100

// PutRegion sets a region's weight. The region need not have a node yet, so that its first gate can start at that weight.
func (s *Service) PutRegion(ctx context.Context, req *connect.Request[v1.PutRegionRequest]) (*connect.Response[v1.PutRegionResponse], error) {
	name := req.Msg.Name
	if err := checkRegionName(name); err != nil {
		return nil, err
	}
	if req.Msg.GetWeight() > maxRegionWeight {
		return nil, invalid("weight: is %d, and must be from 0 to %d", req.Msg.GetWeight(), maxRegionWeight)
	}
	saved, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_PutRegion{PutRegion: req.Msg}})
	if err == nil {
		s.awaitDeal(ctx)
	}
	regions := s.Store.Regions()
	r := &v1.PutRegionResponse{Version: saved.Version, Region: regions.Of(name)}
	_, post := s.Store.Book().Post(name)
	if hasHadBank := post.Tenure != 0; !hasHadBank && len(s.keepersIn(name)) == 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s has had no keeper or gate yet. If the name is a slip, retire it", name))
	}
	if !slices.ContainsFunc(s.activeRegions(), func(name string) bool { return regions.Of(name).Weight > 0 }) {
		r.Warnings = append(r.Warnings, "every region has weight 0, so limits are dealt evenly")
	}
	return respond(r, err)
}

func checkRegionName(name string) error {
	if pki.CheckName(name+"/gate") != nil {
		return invalid("name: %.64q is not a region's name: write it in lower case, as in us-east", name)
	}
	return nil
}

// regionNames lists the regions that have a keeper, have had a gate, or have been put.
func (s *Service) regionNames() []string {
	names := slices.Clone(s.Store.Book().Regions)
	for _, m := range s.Log.RecentStatus().Members {
		names = append(names, pki.Region(m.Name))
	}
	for _, r := range s.Store.Regions() {
		names = append(names, r.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Service) activeRegions() []string {
	return slices.DeleteFunc(s.regionNames(), s.Store.Regions().Retires)
}

func (s *Service) keepersIn(region string) (names []string) {
	for _, m := range s.Log.Status().Members {
		if pki.Region(m.Name) == region {
			names = append(names, m.Name)
		}
	}
	return names
}

// describeRegions adds the regions to a status. It drops the gates of retired ones, unless they are still running.
func (s *Service) describeRegions(r *v1.StatusResponse) {
	settings := s.Store.Regions()
	for _, name := range s.regionNames() {
		r.Regions = append(r.Regions, settings.Of(name))
	}
	r.Gates = slices.DeleteFunc(r.Gates, func(g *v1.GateStatus) bool { return g.LeaseMs == 0 && s.isRetired(g.Name) })
}

// isRetired reports whether a node's region has come to the end of its retirement.
func (s *Service) isRetired(node string) bool {
	return s.Store.Regions().Of(pki.Region(node)).State == store.RegionRetired
}

func (s *Service) isRetiredAndEmpty(share *v1.QuotaShare) bool {
	return share.Share+share.Spent == 0 && share.Gates == 0 && s.Store.Regions().Retires(share.Region)
}

// refuseIfRetired fails if a keeper would join a region that is retired.
func (s *Service) refuseIfRetired(ctx context.Context, keeper string) error {
	region := pki.Region(keeper)
	if err := s.prove(ctx); err != nil || !s.Store.Regions().Retires(region) {
		return err
	}
	return failure(connect.CodeFailedPrecondition, "%s is retired: to start a new region under its name, run `tollgate region put %[1]s --reuse-name` first", region)
}
