package main

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) audit() *cobra.Command {
	var tenant, actor, since string
	var most int
	cmd := &cobra.Command{
		Use:     "audit",
		Short:   "Show who changed what, newest first",
		Example: "  tollgate audit --tenant acme\n  tollgate audit --since 10m\n  tollgate audit --since 4182 -n 0\n  tollgate audit --actor token:ci -n 0 --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			isRecent, err := parseSince(since, time.Now())
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("since") && !cmd.Flags().Changed("last") {
				most = 0
			}
			header := []any{"VERSION", "TIME", "ACTOR", "CHANGE", "TENANTS", "OF"}
			maxChanges := uint32(inColumn + 1)
			if c.json {
				maxChanges = 0
			}
			trail := c.admin.Audit(cmd.Context(), tenant, actor, maxChanges)
			return printList(c, while(isRecent, trail), most, header, func(r *tollgatev1.AuditRecord) []any {
				if i := slices.Index(r.Tenants, tenant); i > 0 { // the column must show the tenant that was asked for
					r.Tenants[0], r.Tenants[i] = tenant, r.Tenants[0]
				}
				return []any{r.Version, when(r.Time), r.Actor, r.Summary, few(r.Tenants), few(subjects(r.Changes))}
			})
		},
	}
	c.tenantFlag(cmd, &tenant, "only changes that touch this tenant")
	cmd.Flags().StringVar(&actor, "actor", "", "only changes by root, token:NAME or oidc:SUBJECT")
	cmd.Flags().StringVar(&since, "since", "0", "only changes after "+sinceForms)
	cmd.Flags().IntVarP(&most, "last", "n", 50, "how many to show, or 0 for all, which is the default with --since")
	return cmd
}

const sinceForms = "a version such as 4182, a time ago such as 10m or 7d, or a date such as 2030-01-31 or 2030-01-31T12:00:00Z"

// parseSince returns the test of whether a record is recent enough.
func parseSince(s string, now time.Time) (func(*tollgatev1.AuditRecord) bool, error) {
	if version, err := strconv.ParseUint(s, 10, 64); err == nil {
		return func(r *tollgatev1.AuditRecord) bool { return r.Version > version }, nil
	}
	var from time.Time
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.Parse(layout, s); err == nil {
			from = t
		}
	}
	if days, err := strconv.ParseUint(strings.TrimSuffix(s, "d"), 10, 16); err == nil {
		from = now.AddDate(0, 0, -int(days))
	} else if ago, err := time.ParseDuration(s); err == nil && ago >= 0 {
		from = now.Add(-ago)
	}
	if from.IsZero() {
		return nil, errors.New("--since is " + sinceForms)
	}
	return func(r *tollgatev1.AuditRecord) bool { return !r.Time.AsTime().Before(from) }, nil
}

// while ends the trail at the first record that fails a test.
func while(test func(*tollgatev1.AuditRecord) bool, trail adminclient.List[*tollgatev1.AuditRecord]) adminclient.List[*tollgatev1.AuditRecord] {
	return func(yield func(*tollgatev1.AuditRecord, error) bool) {
		trail(func(r *tollgatev1.AuditRecord, err error) bool {
			return (err != nil || test(r)) && yield(r, err)
		})
	}
}

func subjects(changes []*tollgatev1.Change) (names []string) {
	for _, c := range changes {
		if name := cmp.Or(c.GetPutKey().GetId(), c.GetRevokeKey().GetId(), c.GetExpireKey().GetId(),
			c.GetPutRule().GetId(), c.GetDeleteRule().GetId(), c.GetPutLimit().GetName(), c.GetDeleteLimit().GetName(),
			c.GetPutPlan().GetId(), c.GetDeletePlan().GetId(), c.GetReserveScope().GetScope(), c.GetReleaseScope().GetScope()); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// inColumn is how many names fit a column.
const inColumn = 2

// few shortens a list to fit a column. --json has all of it.
func few(names []string) string {
	if len(names) > inColumn {
		return strings.Join(names[:inColumn], " ") + " …"
	}
	return cmp.Or(strings.Join(names, " "), "-")
}
