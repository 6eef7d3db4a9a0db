package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

// errDrift only sets the exit status. The difference has been printed.
var errDrift = errors.New("the cluster differs from the files")

func (c *cli) apply() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply -f DIR",
		Short: "Make plans, tenants, rules and limits match files",
		Long: `Make plans, tenants, rules and limits match files. A YAML file describes one tenant:

  tenant: acme                # or "*", for the rules that apply to every tenant
  plan: pro                   # if this is left out, the tenant's plan stays as it is
  home: eu-west               # likewise; tenant put --help says what a home costs
  parent: platform            # likewise; its calls also pay that tenant's limits
  allow_by_default: true
  anonymous: false            # true for the one tenant that calls with no key are decided as
  rules:
    no-deletes: forbid (principal, action == Action::"DELETE", resource);
  shadow_rules:               # counted, and not enforced
    big: forbid (principal, action, resource) when { context has amount && context.amount > 100000 };
  limits:
    api: {limit: 600, window: 1m}
    refunds: {limit: 100, window: 1h, method: POST, path_prefix: /v1/refunds, cost: 1, wait_ms: 0, shadow: false}
    captures: {limit: 10, window: 1s, methods: [POST, PUT], path: /v1/charges/*/capture}
    each-key: {limit: 25, window: 1s, per: key, scope: region}
    tokens: {limit: 1000000, window: month, cost_from_call: true}
    chat: {limit: 90000, window: 1m, cost: 2000, cost_from_answer: true, free_on: [5xx, 429]}
    at-once: {limit: 20, window: open, hold_seconds: 300}
    credits: {window: forever, meter: tokens}   # files never grant or take credits

or else some plans and issuers:

  plans:
    pro:
      home: us-east           # for tenants that have none of their own
      limits:
        api: {limit: 100, window: 1s, burst: 300}
        monthly: {limit: 5000000, window: month}
  issuers:
    main: {issuer: "https://login.example", audience: api, tenant_claim: org, tenants: ["*"], jwks_url: "https://login.example/jwks.json"}

Rules and limits that a file leaves out are deleted. Tenants, plans and issuers with no file are left
alone, and so are keys, suspensions and the rules that a tenant wrote with its own token.
With a tenant's token, it is the operator's rules that are left alone.

With --prune, name all of your files. It deletes each plan, issuer, rule and limit that apply was the last to put,
and that no file has now. Such a tenant stays, but stops allowing by default and being anonymous.

It is all one change, unless that would be too large. Then the plans and the rules for all are saved
first, and the tenants follow in parts. If that stops, running it again finishes it.
It stops if somebody edits a tenant, a plan or an issuer that it is about to change.`,
		Example: "  tollgate apply -f policy/ --dry-run\n  tollgate apply -f policy/\n  tollgate apply -f policy/ --prune --check",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().StringP("file", "f", "", "a YAML file, or a folder of them")
	dry := cmd.Flags().Bool("dry-run", false, "show the difference, fail if the cluster would reject it, and change nothing")
	check := cmd.Flags().Bool("check", false, "like --dry-run, and exit with 3 if something would change")
	prune := cmd.Flags().Bool("prune", false, "also remove what files made, if no file has it any more")
	cmd.MarkFlagRequired("file")
	c.stopEnforcingFlag(cmd, "let a tenant's new shadow limit take the place of one that its plan enforces")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		groups, err := c.readAndCompare(cmd.Context(), *dir, *prune)
		if err != nil {
			return err
		}
		answer, err := c.printSteps(groups)
		if err != nil {
			return err
		}
		return c.saveSteps(cmd.Context(), &applier{isDryRun: *dry || *check}, groups, *check, answer)
	}
	return cmd
}

// printSteps prints a difference. For JSON it returns that, as the beginning of the answer.
func (c *cli) printSteps(groups [][]manifest.Step) (object, error) {
	shown, out := []json.RawMessage{}, bufio.NewWriter(os.Stdout)
	for _, step := range slices.Concat(groups...) {
		if c.json {
			shown = append(shown, asJSON(step.Change))
		} else {
			printStep(out, step)
		}
	}
	return object{"changes": shown}, out.Flush()
}

// saveSteps saves a difference, and prints the outcome.
func (c *cli) saveSteps(ctx context.Context, a *applier, groups [][]manifest.Step, failsOnDrift bool, answer object) error {
	steps := slices.Concat(groups...)
	if len(steps) == 0 {
		return c.print(answer, "nothing to change")
	}
	a.admin, a.readAt = c.admin, c.readAt
	if err := a.save(ctx, groups); err != nil {
		return err
	} else if a.isDryRun {
		c.warn(answer, a.warnings)
		if err := c.print(answer, "dry run: %s not made", count(len(steps), "change")); err != nil || !failsOnDrift {
			return err
		}
		return errDrift
	}
	what := count(len(steps), "change")
	c.warnings = a.warnings
	if a.parts > 1 {
		what, answer["parts"] = what+" in "+count(a.parts, "part"), a.parts
	}
	return c.printSaved(a.version, what, answer)
}

func (c *cli) readAndCompare(ctx context.Context, dir string, prune bool) ([][]manifest.Step, error) {
	paths, err := manifest.Find(dir)
	if err != nil {
		return nil, err
	}
	var files atomic.Int64
	defer reportProgress(func() string { return fmt.Sprintf("read %d of %d files", files.Load(), len(paths)) })()
	if len(paths) <= fewTenants && !prune {
		wanted, err := manifest.Read(paths, &files)
		if err != nil {
			return nil, err
		}
		have, err := c.readSome(ctx, wanted)
		if err != nil {
			return nil, err
		}
		return c.differences(have, wanted)
	}
	var wanted manifest.Manifest
	var have *clusterState
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() (err error) { wanted, err = manifest.Skim(paths, &files); return err })
	both.Go(func() (err error) {
		if have, err = c.readAll(ctx); err == nil && prune {
			have.filed, err = adminclient.Collect(c.admin.Filed(ctx))
		}
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	return c.differences(have, wanted)
}

func printStep(out io.Writer, s manifest.Step) {
	fmt.Fprintln(out, pick(s.Old == "", "add", pick(s.New == "", "delete", "change")), visible(s.Name))
	if s.Old != "" {
		fmt.Fprintln(out, indent("  - ", s.Old))
	}
	if s.New != "" {
		fmt.Fprintln(out, indent("  + ", s.New))
	}
}
