package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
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
	most := uint32(50)
	cmd := &cobra.Command{
		Use:     "audit",
		Short:   "Show who changed what, newest first",
		Example: "  tollgate audit --tenant acme\n  tollgate audit --since 10m\n  tollgate audit --since 4182 -n 0\n  tollgate audit --actor token:ci -n 0 --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			recent, err := parseSince(since, time.Now())
			if err != nil {
				return err
			}
			if mayBeUnixTime(since) {
				c.warn(object{}, []string{fmt.Sprintf("--since %s is taken for a version, and not a Unix time: write v%[1]s if you mean that", since)})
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
			return printList(c, recent.of(trail), int(most), header, func(r *tollgatev1.AuditRecord) []any {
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
	cmd.Flags().VarP(decimal[uint32]{&most}, "last", "n", "how many to show, or 0 for all, which is the default with --since")
	return cmd
}

const sinceForms = "a version such as 4182 or v4182, a time ago such as 10m or 7d, or a date such as 2030-01-31 or 2030-01-31T12:00:00Z"

// A cutoff is where --since ends the trail: at a version, or else at a time.
type cutoff struct {
	version uint64
	time    time.Time
}

// mayBeUnixTime is no reason to refuse a number, since a busy cluster can spend years at such versions.
var mayBeUnixTime = regexp.MustCompile(`^1\d{9}(\d{3})?$`).MatchString

func parseSince(s string, now time.Time) (cutoff, error) {
	if day, err := time.Parse("20060102", s); err == nil && day.Year() >= 2000 && day.Before(now.AddDate(0, 0, 1)) {
		return cutoff{}, fmt.Errorf("--since %s may be a date or a version: write %s or v%[1]s", s, day.Format(time.DateOnly))
	}
	if version, err := strconv.ParseUint(strings.TrimPrefix(s, "v"), 10, 64); err == nil {
		return cutoff{version: version}, nil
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
		return cutoff{}, errors.New("--since is " + sinceForms)
	}
	return cutoff{time: from}, nil
}

// The trail is in the order of versions, and an old record can come before recent ones. So the search ends by LatestTime.
// Among records of format 8, which lack that, it ends once oldInARow are each too old by more than longestSave.
const (
	longestSave = time.Minute
	oldInARow   = 100
)

// of returns the records of a trail that are recent enough.
func (c cutoff) of(trail adminclient.List[*tollgatev1.AuditRecord]) adminclient.List[*tollgatev1.AuditRecord] {
	return func(yield func(*tollgatev1.AuditRecord, error) bool) {
		old := 0
		trail(func(r *tollgatev1.AuditRecord, err error) bool {
			if err != nil {
				return yield(r, err)
			} else if r.Version <= c.version {
				return false
			}
			early := c.time.Sub(r.Time.AsTime())
			if r.LatestTime != nil && r.LatestTime.AsTime().Before(c.time.Add(-longestSave)) { // the margin is for records of format 8 behind it
				return false
			} else if old++; early <= longestSave || r.LatestTime != nil {
				old = 0
			}
			return old < oldInARow && (early > 0 || yield(r, nil))
		})
	}
}

func subjects(changes []*tollgatev1.Change) (names []string) {
	for _, c := range changes {
		if name := cmp.Or(c.GetPutKey().GetId(), c.GetRevokeKey().GetId(), c.GetExpireKey().GetId(),
			c.GetPutRule().GetId(), c.GetDeleteRule().GetId(), c.GetPutLimit().GetName(), c.GetDeleteLimit().GetName(),
			c.GetGrantUnits().GetId(), c.GetCancelGrant().GetId(),
			c.GetPutIssuer().GetId(), c.GetDeleteIssuer().GetId(), c.GetRevokeJwt().GetJti(), c.GetRevokeJwt().GetSubject(),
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
