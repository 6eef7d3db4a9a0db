package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/envoyfile"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

func (c *cli) ratelimit() *cobra.Command {
	return noun("ratelimit", "Take the place of Envoy's rate limit service", c.ratelimitImport())
}

func (c *cli) ratelimitImport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Make limits from the YAML of envoyproxy/ratelimit",
		Long: `Make limits from the YAML of envoyproxy/ratelimit. Gates then answer ShouldRateLimit on their grpc port,
which takes no key: whoever can reach that port can spend these limits.

Each domain becomes a tenant, and each descriptor one of its limits. A descriptor with exact values has one count,
over all regions together. One that counts each value apart does so in each region.

Name all the files of a domain, or their folder: descriptors that they leave out are deleted. A limit keeps its count
unless its unit changes. If anything in the files cannot be kept, it is named by file and line, and nothing changes.`,
		Example: "  tollgate ratelimit import config/ --dry-run\n  tollgate ratelimit import edge.yaml mongo.yaml\n  tollgate ratelimit import config/ --prune --check",
		Args:    cobra.MinimumNArgs(1),
	}
	var options envoyfile.Options
	f := cmd.Flags()
	dry := f.Bool("dry-run", false, "show the difference, fail if the cluster would reject it, and change nothing")
	check := f.Bool("check", false, "like --dry-run, and exit with 3 if something would change")
	prune := f.Bool("prune", false, "also delete the descriptors of every domain that these files do not have")
	f.BoolVar(&options.Shadow, "shadow", false, "count and report, but never refuse, like the service's SHADOW_MODE")
	f.BoolVar(&options.CalendarMonths, "calendar-months", false, "a month is the calendar's, in UTC, and not 30 days, like USE_CALENDAR_MONTH_RATE_LIMIT")
	f.Var(decimal[uint32]{&options.WaitMs}, "wait-ms", "hold a call for up to so many `milliseconds` while a global limit's units come from other regions (at most 1000)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if options.WaitMs > policy.MaxWaitMs {
			return rejected(fmt.Errorf("--wait-ms: write at most %d", policy.MaxWaitMs))
		}
		domains, notes, err := readDomains(args, options)
		if err != nil {
			return rejected(err)
		}
		groups, err := c.compareDomains(cmd.Context(), domains, *prune)
		if err != nil {
			return rejected(err)
		}
		answer, err := c.printSteps(groups)
		if err != nil {
			return err
		}
		answer["global"], answer["regional"] = c.printScopes(domains)
		for _, note := range notes {
			fmt.Fprintln(os.Stderr, "note:", visible(note))
		}
		answer["notes"] = append([]string{}, notes...)
		return c.saveSteps(cmd.Context(), &applier{isImport: true, isDryRun: *dry || *check}, groups, *check, answer)
	}
	return cmd
}

func readDomains(roots []string, options envoyfile.Options) (domains []*envoyfile.Domain, notes []string, _ error) {
	var paths []string
	for _, root := range roots {
		found, err := manifest.Find(root)
		if err != nil {
			return nil, nil, err
		}
		paths = append(paths, found...)
	}
	return envoyfile.Read(paths, options)
}

// compareDomains returns a group of steps for each domain that differs. It leaves alone all that a tenant has but its limits for Envoy.
func (c *cli) compareDomains(ctx context.Context, domains []*envoyfile.Domain, prune bool) (groups [][]manifest.Step, err error) {
	var tenants manifest.Manifest
	wanted := map[string][]*tollgatev1.Limit{}
	for _, d := range domains {
		tenants.Tenants, wanted[d.Name] = append(tenants.Tenants, manifest.State{ID: d.Name}), d.Limits
	}
	var have *clusterState
	if prune || len(domains) > fewTenants {
		have, err = c.readAll(ctx)
	} else {
		have, err = c.readSome(ctx, tenants)
	}
	if err != nil {
		return nil, err
	}
	for _, d := range domains {
		have.tenant(d.Name)
	}
	for _, id := range slices.Sorted(maps.Keys(have.tenants)) {
		if wanted[id] == nil && !prune {
			continue
		}
		var old, next manifest.State
		if next.Limits = wanted[id]; have.tenant(id).Tenant == nil && next.Limits != nil {
			next.Tenant = &tollgatev1.Tenant{Id: id}
		}
		for _, l := range have.tenant(id).Limits {
			if l.Envoy != nil {
				old.Limits = append(old.Limits, l)
			} else if slices.ContainsFunc(next.Limits, func(imported *tollgatev1.Limit) bool { return imported.Name == l.Name }) {
				return nil, fmt.Errorf("tenant %s has a limit %s for calls with keys, and a descriptor needs that name: rename the limit", id, l.Name)
			}
		}
		if steps := manifest.Diff(old, next); len(steps) > 0 {
			groups = append(groups, steps)
		}
	}
	return groups, nil
}

// printScopes says where each limit is counted, unless the answer is to be JSON.
func (c *cli) printScopes(domains []*envoyfile.Domain) (global, regional []string) {
	global, regional = []string{}, []string{}
	for _, d := range domains {
		for _, l := range d.Limits {
			switch name := l.Tenant + "/" + l.Name; {
			case l.Envoy.Kind != descriptor.Counted:
			case l.Per == "":
				global = append(global, name)
			default:
				regional = append(regional, name)
			}
		}
	}
	show := func(heading string, names []string) {
		if len(names) > 0 && !c.json {
			fmt.Printf("%s\n%s\n", heading, indent("  ", strings.Join(names, "\n")))
		}
	}
	show("global, with one count over all regions together:", global)
	show("counted in each region, for each value apart:", regional)
	return global, regional
}

// keepDescriptor lets `limit put` change the rate of a limit that was imported. Without its descriptor, it would limit nothing.
func (c *cli) keepDescriptor(ctx context.Context, limit *tollgatev1.Limit) error {
	if !strings.HasPrefix(limit.Name, envoyfile.NamePrefix) {
		return nil
	}
	for old, err := range c.admin.Limits(ctx, limit.Tenant) {
		if err != nil {
			return err
		} else if old.Name == limit.Name && old.Envoy != nil {
			limit.Envoy, limit.Per, limit.Scope = old.Envoy, cmp.Or(limit.Per, old.Per), cmp.Or(limit.Scope, old.Scope)
		}
	}
	return nil
}
