package cluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// changeRegion runs `tollgate region` against the leader, even if that is in the region.
func (l *Lab) changeRegion(ctx context.Context, f Fault) error {
	args := []string{"region", "put", f.Target, "--weight", cmp.Or(f.Peer, fmt.Sprint(f.Weight))} // a command line has it in the peer's place
	if f.Verb == Retire {
		args = []string{"region", "retire", f.Target, "--yes"}
		for _, p := range l.processes {
			if pki.Region(p.Name) == f.Target {
				p.mayLeave.Store(true)
			}
		}
	}
	leader, err := l.Leader(ctx)
	if err != nil {
		return err
	}
	asked := l.Keepers()[slices.IndexFunc(l.Keepers(), func(k Keeper) bool { return k.Name == leader })]
	cmd := exec.CommandContext(ctx, l.opts.Binary, args...)
	cmd.Env = append(os.Environ(), "TOLLGATE_ADMIN="+asked.Admin, "TOLLGATE_TOKEN="+l.AdminToken)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// ActiveKeepers returns every keeper, but for those whose regions are known to have been retired.
func (c *Cluster) ActiveKeepers(ctx context.Context) []Keeper {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, status, _ := c.anyCurrent(ctx) // with no answer, none is known to be
	return slices.DeleteFunc(c.Keepers(), func(k Keeper) bool { return isRetired(status, k.Name) })
}

func isRetired(status *tollgatev1.StatusResponse, node string) bool {
	return slices.ContainsFunc(status.GetRegions(), func(r *tollgatev1.Region) bool { return r.Name == pki.Region(node) && r.RetiredAt != nil })
}

// leftAsTold reports whether a node has ended by itself because an operator took it out of the cluster.
func (p *process) leftAsTold(r *run) bool {
	if !p.mayLeave.Load() {
		return false
	}
	if p.role == pki.Keeper {
		return strings.Contains(p.Tail(1), "was removed from the cluster")
	}
	return r.ProcessState.Success() && strings.Contains(p.Tail(200), "this region is retired")
}
