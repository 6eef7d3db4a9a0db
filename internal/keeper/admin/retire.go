package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A region is retired in four steps. Each is in the log, and may be repeated, so any keeper can take the next.
//
//  1. It gives up its vote. That comes first since only the log can say, of two retirements at once, that three voters are left.
//  2. It is marked as retiring. Its gates hear that with their next proofs, hand over their units and their usage, and stop.
//  3. Once they have, or have been silent for too long, it is marked as retired, with a list of the usage that never came.
//  4. The leader removes its keepers, which have been standbys.

// How long after its retirement began a region is given up.
const (
	silentRegionWait = 15 * time.Second // if none of its nodes is heard
	liveKeeperWait   = time.Minute      // if only a keeper is, which may have its gates' last counts for its next turn
	liveGateWait     = 10 * time.Minute // if a gate is, which may have a long drain_delay
)

// RetireRegion takes whichever steps it can, and says what the next waits for.
func (s *Service) RetireRegion(ctx context.Context, req *connect.Request[v1.RetireRegionRequest]) (*connect.Response[v1.RetireRegionResponse], error) {
	name, r := req.Msg.Name, new(v1.RetireRegionResponse)
	region := func() *v1.Region { return s.Store.Regions().Of(name) }
	if err := s.vetRetirement(ctx, name); err != nil {
		return nil, err
	}
	if req.Msg.DryRun {
		r.Region, r.Warnings = region(), s.warnOfRetirement(ctx, name)
		return respond(r, nil)
	}
	err := s.takeVote(ctx, name)
	if err == nil && region().State == store.RegionActive {
		_, err = s.commit(ctx, retirementStep(&v1.Region{Name: name, State: store.RegionRetiring}))
	}
	if err == nil && region().State == store.RegionRetiring {
		r.WaitingFor, err = s.finishRetirement(ctx, region())
	}
	keepers := s.keepersIn(name)
	isOwn := pki.Region(s.Keeper.Name) == name // so this keeper cannot stay to see itself removed
	if r.WaitingFor == "" && len(keepers) > 0 && !isOwn {
		r.WaitingFor = "the removal of " + strings.Join(keepers, ", ")
	}
	r.Region = region()
	r.ForfeitedQuota = r.Region.State == store.RegionRetired && s.hasUnits(name)
	return respond(r, err)
}

// hasUnits reports whether a region may have units that it has not handed over.
func (s *Service) hasUnits(region string) bool {
	_, post := s.Store.Book().Post(region)
	return post.HasUnits()
}

func retirementStep(r *v1.Region) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_RetireRegion{RetireRegion: r}}
}

func (s *Service) vetRetirement(ctx context.Context, name string) error {
	if err := checkRegionName(name); err != nil {
		return err
	}
	if err := s.prove(ctx); err != nil {
		return err
	}
	if !slices.Contains(s.regionNames(), name) {
		return failure(connect.CodeNotFound, "there is no region %s: choose from %s", name, strings.Join(s.activeRegions(), ", "))
	}
	// A voter that has only missed a few reports is not down.
	patience, cancel := clock.WithTimeoutAwake(ctx, time.Second)
	defer cancel()
	for {
		err := s.Log.MayDemote(name)
		if err == nil {
			return nil
		} else if errors.Is(err, replica.ErrTooFewVoters) || !clock.Sleep(patience, 100*time.Millisecond) {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
}

func (s *Service) warnOfRetirement(ctx context.Context, name string) (warnings []string) {
	cluster := s.Cluster.Status(ctx)
	if _, gateHeard := heardIn(cluster, name); !gateHeard && s.hasUnits(name) && !s.Store.Regions().Retires(name) {
		warnings = append(warnings, "no gate of "+name+" answers, so its unreported usage will be missing from bills, and its part of each open window will be forfeited. If it can be brought back, do that first")
	}
	voters := slices.DeleteFunc(cluster.Keepers, func(k *v1.KeeperStatus) bool { return !k.Voter || k.Region == name })
	if s.votes(name) {
		warnings = append(warnings, fmt.Sprintf("%d voters will be left, of which %d may be down at a time", len(voters), (len(voters)-1)/2))
	}
	return warnings
}

func (s *Service) votes(region string) bool {
	return slices.ContainsFunc(s.Log.Status().Members, func(m replica.MemberStatus) bool { return m.Voter && pki.Region(m.Name) == region })
}

func (s *Service) takeVote(ctx context.Context, region string) error {
	if !s.votes(region) {
		return nil
	}
	return s.changeLog(ctx, "take the vote of region "+region, func(ctx context.Context, _ uint64) error { return s.Log.Demote(ctx, region) })
}

// finishRetirement marks a region as retired, unless it may yet hand something over.
func (s *Service) finishRetirement(ctx context.Context, region *v1.Region) (waitingFor string, err error) {
	var awaited, lost []string
	if err := s.Store.View(func(v *store.View) error { awaited, lost = s.Archive.OwedBy(v, region.Name); return nil }); err != nil {
		return "", err
	}
	if s.hasUnits(region.Name) {
		waitingFor = "its gates to stop and hand over their units"
	} else if len(awaited) > 0 {
		waitingFor = "its last counts of usage"
	}
	if waitingFor != "" && s.isWorthWaitingFor(ctx, region) {
		return waitingFor, nil
	}
	missing := abridged(slices.Concat(awaited, lost))
	_, err = s.commit(ctx, retirementStep(&v1.Region{Name: region.Name, State: store.RegionRetired, MissingUsage: missing}))
	return "", err
}

// abridged bounds a list of missing counts.
func abridged(missing []string) []string {
	const mostNamed = 64
	if more := len(missing) - mostNamed; more > 0 {
		return append(missing[:mostNamed], fmt.Sprintf("the last counts of %d more gates", more))
	}
	return missing
}

func (s *Service) isWorthWaitingFor(ctx context.Context, region *v1.Region) bool {
	waited := time.UnixMilli(s.Store.Position().GetTime()).Sub(region.RetiredAt.AsTime()).Abs() // the log's time may have been put back
	if waited < silentRegionWait {
		return true
	}
	keeperHeard, gateHeard := heardIn(s.Cluster.Status(ctx), region.Name)
	_, post := s.Store.Book().Post(region.Name)
	isDepositing := keeperHeard && post.Line == 0 && post.HasUnits() // which takes a second for every few thousand limits
	return keeperHeard && waited < liveKeeperWait || (gateHeard || isDepositing) && waited < liveGateWait
}

func heardIn(cluster *v1.StatusResponse, region string) (keeper, gate bool) {
	isHeard := func(in string, heardMs int64) bool { return in == region && heardMs >= 0 && heardMs <= gateSilentMs }
	return slices.ContainsFunc(cluster.Keepers, func(k *v1.KeeperStatus) bool { return isHeard(k.Region, k.HeardMs) }),
		slices.ContainsFunc(cluster.Gates, func(g *v1.GateStatus) bool { return isHeard(g.Region, g.HeardMs) })
}

// RemoveRetiredKeepers takes the last step of each retirement while this keeper leads, until ctx ends.
// It lets a whole pause go by first, so that a keeper of that region can answer the operator who asked it.
func (s *Service) RemoveRetiredKeepers(ctx context.Context) {
	const pause = time.Second
	for due := []string(nil); clock.AwaitBeat(ctx, pause); {
		var retired []string
		if status := s.Log.RecentStatus(); status.Leader == s.Keeper.Name && s.isCurrent() {
			for _, m := range status.Members {
				if s.isRetired(m.Name) && !m.Voter {
					retired = append(retired, m.Name)
				}
			}
		}
		for _, name := range retired {
			if slices.Contains(due, name) {
				attempt, cancel := clock.WithTimeoutAwake(ctx, majorityTimeout)
				_ = s.Log.Remove(attempt, name, nil) // it is tried again while the keeper is listed
				cancel()
			}
		}
		due = retired
	}
}
