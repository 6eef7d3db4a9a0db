package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	// partChanges is about how many changes make a part. Every node takes some 30 ms over so many, while revocations wait.
	// A tenant's move between plans counts once more for each account that it makes or retires.
	partChanges = 1000
	// partsAtOnce keeps the cluster busy, though each part waits for two trips through the log.
	partsAtOnce = 16
)

// An applier saves groups of steps. A group is never split, so each tenant changes at one version.
type applier struct {
	admin  *adminclient.Client
	readAt *uint64      // a version from before the steps were worked out
	saved  atomic.Int64 // steps

	isImport bool // what it saves is not for apply --prune to remove
	isDryRun bool
	unsaved  map[string]*tollgatev1.Change // in a dry run of parts: the puts of plans, by id, which tenants' parts would have found saved
	parents  map[string]*tollgatev1.Change // likewise, those of the tenants that may be parents

	mu       sync.Mutex // guards the rest
	version  uint64     // the highest
	parts    int
	warnings []string
}

// save saves all the groups in one request if it can, and otherwise in parts.
func (a *applier) save(ctx context.Context, groups [][]manifest.Step) error {
	changes := changesOf(groups)
	if policy.ValidateSize(changes) == nil {
		if err := a.send(ctx, changes); !isTooLarge(err) {
			return err
		}
	}
	if a.isDryRun {
		a.unsaved, a.parents = map[string]*tollgatev1.Change{}, map[string]*tollgatev1.Change{}
		for _, c := range changes {
			if plan := c.GetPutPlan(); plan != nil {
				a.unsaved[plan.Id] = c
			} else if t := c.GetPutTenant(); t != nil && t.GetParent() == "" {
				a.parents[t.Id] = &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: t.Id, KeepDefault: true, Parent: t.Parent}}}
			}
		}
		return a.saveInParts(ctx, groups)
	}
	fmt.Fprintf(os.Stderr, "%s are too many for one version: saving them in parts, with each tenant in one part\n", count(len(changes), "change"))
	defer reportProgress(func() string { return fmt.Sprintf("saved %d of %d changes", a.saved.Load(), len(changes)) })()
	err := a.saveInParts(ctx, groups)
	if w, ok := errors.AsType[*adminclient.WriteError](err); ok && a.saved.Load() > 0 { // it is no longer true that nothing changed
		return &adminclient.WriteError{Outcome: adminclient.Unknown, Err: fmt.Errorf("stopped with %d of %d changes saved: %w", a.saved.Load(), len(changes), w.Err)}
	}
	return err
}

func (a *applier) saveInParts(ctx context.Context, groups [][]manifest.Step) error {
	// A plan can be deleted only once its tenants have left it, which in a dry run they have not.
	if last := len(groups) - 1; last >= 0 && groups[last][0].Change.GetDeletePlan() != nil {
		if err := a.saveInParts(ctx, groups[:last]); err != nil || a.isDryRun {
			return err
		}
		return a.sendOrSplit(ctx, slices.Collect(slices.Chunk(groups[last], 1)))
	}
	// Tenants need their plans, and a new tenant must never be without the rules for all. Those groups come first.
	for len(groups) > 0 && groups[0][0].IsShared() {
		shared := groups[:1]
		if groups[0][0].Change.GetPutPlan() != nil { // no plan depends on another
			shared = slices.Collect(slices.Chunk(groups[0], 1))
		}
		if err := a.sendOrSplit(ctx, shared); err != nil {
			return err
		}
		groups = groups[1:]
	}
	for _, wave := range inWaves(joinAnonymous(groups)) {
		if err := a.sendTogether(ctx, wave); err != nil {
			return err
		}
	}
	return nil
}

// inWaves orders groups so that no parent has a parent at any time, and each exists before its children.
func inWaves(groups [][]manifest.Step) (waves [manifest.Waves][][]manifest.Step) {
	for _, group := range groups {
		wave := slices.MaxFunc(group, func(a, b manifest.Step) int { return int(a.Wave - b.Wave) }).Wave
		waves[wave] = append(waves[wave], group)
	}
	return waves
}

// sendTogether sends groups that do not depend on each other.
func (a *applier) sendTogether(ctx context.Context, groups [][]manifest.Step) error {
	// The parts that are on their way when one fails are left to finish, so that the count of what was saved is right.
	senders, failed := errgroup.WithContext(ctx)
	senders.SetLimit(partsAtOnce)
	for len(groups) > 0 && failed.Err() == nil {
		n := 0
		for steps := 0; n < len(groups) && steps < partChanges; n++ {
			steps += len(groups[n]) + groups[n][0].Accounts
		}
		part := groups[:n]
		groups = groups[n:]
		senders.Go(func() error { return a.sendOrSplit(ctx, part) })
	}
	if err := senders.Wait(); err != nil || len(groups) == 0 {
		return err
	}
	return &adminclient.WriteError{Outcome: adminclient.Rejected, Err: ctx.Err()}
}

// joinAnonymous makes one group of the tenants that stop and start being anonymous, since there must never be two, nor none in between.
func joinAnonymous(groups [][]manifest.Step) (joined [][]manifest.Step) {
	var movers []manifest.Step
	for _, group := range groups {
		if group[0].MovesAnonymous {
			movers = append(movers, group...)
		} else {
			joined = append(joined, group)
		}
	}
	if len(movers) == 0 {
		return joined
	}
	return slices.Insert(joined, 0, movers)
}

// sendOrSplit halves a part for as long as the keeper finds it too large, which only it can tell of rules.
func (a *applier) sendOrSplit(ctx context.Context, groups [][]manifest.Step) error {
	err := a.send(ctx, changesOf(groups))
	if !isTooLarge(err) || len(groups) == 1 {
		return blame(err, groups)
	}
	if err := a.sendOrSplit(ctx, groups[:len(groups)/2]); err != nil {
		return err
	}
	return a.sendOrSplit(ctx, groups[len(groups)/2:])
}

// blame names the step of a part that a refusal is about. Its position alone would mean nothing to the user.
func blame(err error, groups [][]manifest.Step) error {
	w, ok := errors.AsType[*adminclient.WriteError](err)
	if !ok {
		return err
	}
	// A refusal's outcome is unknown if an earlier try was not answered in time. It still names a change.
	_, after, found := strings.Cut(err.Error(), "changes[")
	if !found && w.Outcome != adminclient.Rejected {
		return err
	}
	steps, position := slices.Concat(groups...), 0
	if found {
		fmt.Sscanf(after, "%d", &position)
	}
	return &adminclient.WriteError{Outcome: w.Outcome, Err: fmt.Errorf("%s: %w", steps[min(position, len(steps)-1)].Name, w.Err)}
}

func (a *applier) send(ctx context.Context, changes []*tollgatev1.Change) error {
	submit := a.apply
	if a.isDryRun {
		submit = a.dryRun
	}
	answer, err := submit(ctx, changes)
	if err != nil {
		return err
	}
	const mostWarnings = 20
	a.saved.Add(int64(len(changes)))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.version, a.parts = max(a.version, answer.Version), a.parts+1
	if len(a.warnings) < mostWarnings {
		a.warnings = append(a.warnings, answer.Warnings...)
	}
	return nil
}

func (a *applier) apply(ctx context.Context, changes []*tollgatev1.Change) (*tollgatev1.ApplyResponse, error) {
	return a.admin.Apply(ctx, &tollgatev1.ApplyRequest{Id: strings.ToLower(rand.Text()), Changes: changes, IfUnchangedSince: a.readAt, FromFiles: !a.isImport})
}

func (a *applier) dryRun(ctx context.Context, changes []*tollgatev1.Change) (*tollgatev1.ApplyResponse, error) {
	needed := map[string]*tollgatev1.Change{}
	var parents []*tollgatev1.Change
	for _, c := range changes {
		// Any string in a rule may be a plan's id.
		for _, id := range append(strings.Split(c.GetPutRule().GetCedar(), `"`), c.GetPutTenant().GetPlan()) {
			if a.unsaved[id] != nil {
				needed[id] = a.unsaved[id]
			}
		}
		if parent := a.parents[c.GetPutTenant().GetParent()]; parent != nil && !slices.Contains(parents, parent) {
			parents = append(parents, parent)
		}
	}
	answer, err := adminclient.Call(ctx, a.admin, adminclient.API.DryRun, &tollgatev1.DryRunRequest{Changes: slices.AppendSeq(slices.Concat(changes, parents), maps.Values(needed))})
	if err != nil {
		return nil, &adminclient.WriteError{Outcome: adminclient.Rejected, Err: err}
	}
	return &tollgatev1.ApplyResponse{Warnings: answer.Warnings}, nil
}

func isTooLarge(err error) bool {
	return !adminclient.IsUnknown(err) && lastTryWasTooLarge(err)
}

func lastTryWasTooLarge(err error) bool {
	return err != nil && connect.CodeOf(err) == connect.CodeInvalidArgument && strings.Contains(err.Error(), "too large: ")
}

func changesOf(groups [][]manifest.Step) (changes []*tollgatev1.Change) {
	for _, step := range slices.Concat(groups...) {
		changes = append(changes, step.Change)
	}
	return changes
}

// reportProgress prints a line on standard error every two seconds, until it is stopped. Lines suit a CI job's log.
func reportProgress(line func() string) (stop func()) {
	ticker, stopped := time.NewTicker(2*time.Second), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				fmt.Fprintln(os.Stderr, line())
			case <-stopped:
				return
			}
		}
	}()
	return func() {
		ticker.Stop()
		stopped <- struct{}{}
	}
}
