package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/lab/next"
	"github.com/tollgate/tollgate/lab/skew"
)

// The tenant that the next release's kind of change is tried on, and its key. No traffic uses them.
const (
	lockedTenant = "lab-locked"
	lockedKey    = "lab-locked-key"
)

const inventedProgram = "tollgate-next"

// isInvented reports whether the upgrade is to the release of package next. Otherwise it is from an earlier release to this one.
func (l *Lab) isInvented() bool { return l.opts.Next == l.file(inventedProgram) }

// prepareNext builds the next release, unless the options name one, so that no fault waits for the compiler.
func (l *Lab) prepareNext(ctx context.Context) error {
	if !l.opts.Upgrades || l.opts.Next != "" {
		return nil
	}
	root, err := skew.FindSource()
	if err != nil {
		return err
	}
	l.opts.Next = l.file(inventedProgram)
	return next.Build(ctx, root, l.opts.Next)
}

// replaceProgram stops a node cleanly. It runs the given program when it is next started.
func replaceProgram(binary string) func(*process) error {
	return func(p *process) error {
		p.binary = binary
		return p.stop()
	}
}

// rush does what an operator must not while some nodes run this release. It fails unless every keeper refuses.
func (l *Lab) rush(ctx context.Context) error {
	if err := l.putLockedTenant(ctx); err != nil { // or the change would be refused in any case
		return err
	}
	for _, k := range l.Keepers() {
		for what, err := range map[string]error{"raise the format": l.raiseFormat(ctx, k), "lock a tenant": l.lockTenant(ctx, k)} {
			if code := connect.CodeOf(err); code != connect.CodeFailedPrecondition && code != connect.CodeInvalidArgument {
				return fmt.Errorf("%s did not refuse to %s: %v", k.Name, what, err)
			}
		}
	}
	return nil
}

// finish ends an upgrade. It fails unless the next release's kind of change is refused before that, and takes effect at every gate after.
func (l *Lab) finish(ctx context.Context) error {
	first, last := l.Keepers()[0], l.Keepers()[len(l.Keepers())-1]
	if !l.isInvented() {
		return l.raiseFormatOnceReady(ctx, first)
	}
	if err := l.putLockedTenant(ctx); err != nil {
		return err
	}
	if err := l.lockTenant(ctx, first); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return fmt.Errorf("%s did not hold back the new kind of change: %v", first.Name, err)
	}
	if err := l.raiseFormatOnceReady(ctx, first); err != nil {
		return err
	}
	if err := l.lockTenant(ctx, last); err != nil {
		return err
	}
	for _, g := range l.Gates() {
		for g.reasonFor(ctx, lockedKey) != "tenant_suspended" {
			if !clock.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("%s never applied the new kind of change", g.Name)
			}
		}
	}
	return nil
}

func (c *Cluster) putLockedTenant(ctx context.Context) error {
	return c.apply(ctx, c.Keepers()[0], fmt.Sprintf(`{"putTenant": {"id": %q, "allowByDefault": true}}, {"putKey": {"id": %q, "tenant": %[1]q}}`,
		lockedTenant, policy.HashKey([]byte(lockedKey))))
}

// FinishIfUpgraded raises the format, if the nodes are of this release and have started on the disks of an earlier one.
func (l *Lab) FinishIfUpgraded(ctx context.Context) (finished bool, err error) {
	k := l.Keepers()[0]
	status, err := Ask(ctx, l.Admin(k).Status, new(tollgatev1.StatusRequest))
	if err != nil {
		return false, err
	}
	isOfThisRelease := func(s *tollgatev1.KeeperStatus) bool { return s.Release.GetFormat() == release.Format }
	if status.Format >= release.Format || !slices.ContainsFunc(status.Keepers, isOfThisRelease) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	return true, l.raiseFormatOnceReady(ctx, k)
}

func (l *Lab) raiseFormatOnceReady(ctx context.Context, k Keeper) error {
	for {
		if err := l.raiseFormat(ctx, k); err == nil || !clock.Sleep(ctx, time.Second) { // a node may still be starting
			return err
		}
	}
}

func (l *Lab) raiseFormat(ctx context.Context, k Keeper) error {
	format := uint32(release.Format)
	if l.isInvented() {
		format = next.Format
	}
	_, err := Ask(ctx, l.Admin(k).RaiseFormat, &tollgatev1.RaiseFormatRequest{Format: format})
	return err
}

func (c *Cluster) lockTenant(ctx context.Context, k Keeper) error {
	return c.apply(ctx, k, fmt.Sprintf(`{"lockTenant": {"id": %q}}`, lockedTenant))
}

// apply sends changes as JSON, since this program's messages lack the next release's.
func (c *Cluster) apply(ctx context.Context, k Keeper, changes string) error {
	return Retrying(ctx, func() error {
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, k.Admin+tollgatev1connect.AdminServiceApplyProcedure, strings.NewReader(`{"changes": [`+changes+`]}`))
		if err != nil {
			return err
		}
		resp, err := bearer(c.AdminToken).Do(req)
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		defer resp.Body.Close()
		var failure struct {
			Code    connect.Code
			Message string
		}
		if err := json.NewDecoder(resp.Body).Decode(&failure); err != nil || resp.StatusCode == http.StatusOK {
			return err
		}
		return connect.NewError(failure.Code, errors.New(failure.Message))
	})
}

// reasonFor checks a call with a key, and returns the reason for its refusal, if any.
func (g Gate) reasonFor(ctx context.Context, key string) string {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.HTTP+"/v1/check", nil)
	if err != nil {
		return ""
	}
	req.Header = http.Header{"Authorization": {"Bearer " + key}, "X-Forwarded-Method": {"GET"}, "X-Forwarded-Uri": {"/"}, "X-Forwarded-For": {"192.0.2.1"}}
	resp, err := direct.Do(req)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	return resp.Header.Get("Tollgate-Reason")
}
