package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/status"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// gateSilentMs is how long a gate may go without asking for a proof before it counts as silent. It asks ten times a second.
const gateSilentMs = 5000

// RaiseFormat ends an upgrade, if every node knows the new format.
//
// A node may go back to an older release just after it was counted. That costs the cluster the node, and
// no right answer: a keeper stops at the entry that raises the format, and a gate refuses the feed there.
func (s *Service) RaiseFormat(ctx context.Context, req *connect.Request[v1.RaiseFormatRequest]) (*connect.Response[v1.RaiseFormatResponse], error) {
	format := req.Msg.Format
	if format == 0 {
		return nil, invalid("format: say which format to raise the cluster to; this keeper knows up to %d", release.Format)
	}
	if format > s.Store.Format() {
		cluster := s.Cluster.Status(ctx)
		obstacles := obstaclesTo(format, cluster, req.Msg.IgnoreSilent)
		if !req.Msg.IgnoreSilent {
			if err := s.read(func(v *store.View) { obstacles = append(obstacles, s.forgottenGates(v, cluster)...) }); err != nil {
				return nil, err
			}
		}
		if len(obstacles) > 0 {
			return nil, failure(connect.CodeFailedPrecondition, "not every node is known to have format %d:\n  %s", format, strings.Join(obstacles, "\n  "))
		}
	}
	r, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_RaiseFormat{RaiseFormat: format}})
	return respond(&v1.RaiseFormatResponse{Version: r.Version, Format: s.Store.Format()}, err)
}

// obstaclesTo says in words which nodes keep the cluster from a format.
func obstaclesTo(format uint32, cluster *v1.StatusResponse, ignoreSilent bool) (obstacles []string) {
	older := func(name string, r *v1.Release) {
		obstacles = append(obstacles, fmt.Sprintf("%s runs release %s, which knows up to format %d", name, r.GetName(), r.GetFormat()))
	}
	for _, k := range cluster.Keepers {
		switch silent := k.Standing == "unreachable"; {
		case silent && ignoreSilent:
		case silent: // whatever it ran, nobody can tell what its gates run
			obstacles = append(obstacles, k.Name+" does not answer")
		case k.Release.GetFormat() < format:
			older(k.Name, k.Release)
		}
	}
	for _, g := range cluster.Gates {
		switch silent := g.HeardMs > gateSilentMs; {
		case g.Release.GetFormat() >= format || silent && ignoreSilent:
		case silent:
			older(g.Name+", which has fallen silent,", g.Release)
		default:
			older(g.Name, g.Release)
		}
	}
	return obstacles
}

// forgottenGates says in words which gates the log has lately had as running, though no keeper remembers them.
// An upgrade restarts every keeper, so none remembers a gate that has been silent throughout.
func (s *Service) forgottenGates(v *store.View, cluster *v1.StatusResponse) (obstacles []string) {
	for _, start := range v.UsageGates() {
		lastHeard := max(start.Began, start.Leased, start.Through) // the log is told of leases only while a gate makes no claims
		silence := time.Duration(v.Head.Position.GetTime()-lastHeard) * time.Millisecond
		mayRun := !start.Done && !start.Ended && !start.Answered
		isRemembered := slices.ContainsFunc(cluster.Gates, func(g *v1.GateStatus) bool { return g.Name == start.Name })
		if isRecent := silence < status.Remembered && !s.isRetired(start.Name); mayRun && isRecent && !isRemembered {
			obstacles = append(obstacles, start.Name+" has fallen silent, and no keeper knows its release")
		}
	}
	return slices.Compact(obstacles)
}

// checkFormat refuses a command that uses what the cluster's format lacks.
func (s *Service) checkFormat(ctx context.Context, c *nodev1.Command) error {
	if s.Store.Format() == release.Format || known.CheckIn(s.Store.Format(), c) == nil {
		return nil
	}
	if err := s.prove(ctx); err != nil { // the format may have been raised a moment ago, in another region
		return err
	}
	if err := known.CheckIn(s.Store.Format(), c); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return nil
}
