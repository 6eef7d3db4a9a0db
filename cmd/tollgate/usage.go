package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// periodLayouts say how each kind of period is written, by the word for it.
var periodLayouts = map[string]string{"hour": "2006-01-02T15", "day": time.DateOnly, "month": "2006-01"}

// errPartial ends a command that has printed usage which may be short.
var errPartial = errors.New("this is partial, and some counts may be missing")

const exitPartial = 3

func (c *cli) usage() *cobra.Command {
	var by, from, to string
	var all, asCSV, allowPartial, writeOff bool
	cmd := &cobra.Command{
		Use:   "usage TENANT",
		Short: "Count a tenant's allowed, denied and limited calls, or export every tenant's",
		Long: `Count a tenant's allowed, denied and limited calls in all regions, or with --all every tenant's.
Its units are what the allowed calls cost: the Tollgate-Cost of each, or else one.
Its meters are the sums of that header's named items, such as tokens=1200.

Periods follow the calendar in UTC. Hours are kept for two days, and days for 400. A call shows within
a minute or so. --from and --to take a month, a day or an hour, as in 2027-01, 2027-01-31 or
2027-01-31T09, and both are included.

If counts may be missing, as while a region is cut off, the command fails. With --partial it prints
what there is, and then exits with 3 if that may not be all.

If the counts are gone for good, an admin can give them up with --write-off, --all, --from and --to.
Bills for that time then succeed without them, and those for other hours go on waiting.
Bills do not wait for a retired region. One that may lack its counts says which, on standard error,
and exits with 3 until they are written off.
A bill also warns of each hour in which a gate crashed, and so lost up to 15 s of calls.`,
		Example:           "  tollgate usage acme\n  tollgate usage acme --by hour --json\n  tollgate usage --all --by month --from 2027-01 --to 2027-01 --csv > january.csv",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			query := &tollgatev1.ListUsageRequest{Tenant: optional(args), Period: tollgatev1.UsagePeriod(tollgatev1.UsagePeriod_value["USAGE_PERIOD_"+strings.ToUpper(by)])}
			switch {
			case all == (query.Tenant != ""):
				return errors.New("name a tenant, or give --all")
			case periodLayouts[by] == "":
				return errors.New("--by: write hour, day or month")
			case writeOff && (!all || from == "" || to == "" || asCSV || allowPartial):
				return errors.New("--write-off is for every tenant, and prints no rows: give it with just --all, --from and --to")
			case asCSV && c.json:
				return errors.New("give --csv or --json, not both")
			}
			if query.From, _, err = parsePeriod("--from", from); err != nil {
				return err
			}
			if _, query.To, err = parsePeriod("--to", to); err != nil {
				return err
			}
			if writeOff {
				return c.writeOffUsage(cmd.Context(), &tollgatev1.WriteOffUsageRequest{From: query.From, To: query.To})
			}
			query.AllowPartial = allowPartial
			var partial error
			missing := map[string]bool{}
			list := c.admin.Usage(cmd.Context(), query, func(page *tollgatev1.ListUsageResponse) {
				for _, counts := range page.Missing {
					missing["this may lack "+counts+", which a retirement gave up"] = true
				}
				for _, hour := range page.CrashHours {
					missing["this may lack the last 15 s of calls at a gate that crashed in the hour "+hour.AsTime().Format(periodLayouts["hour"])] = true
				}
				if len(page.SilentKeepers) > 0 {
					partial = fmt.Errorf("%w: there is no word from %s", errPartial, strings.Join(page.SilentKeepers, ", "))
				} else if page.Partial {
					partial = errPartial
				} else if len(page.Missing) > 0 && partial == nil {
					partial = fmt.Errorf("%w: an admin can accept the loss with --write-off", errPartial)
				}
			})
			if asCSV || c.json {
				err = exportUsage(list, asCSV)
			} else {
				err = printList(c, list, 0, []any{strings.ToUpper(by), "TENANT", "ALLOWED", "DENIED", "LIMITED", "UNITS", "METERS"}, func(u *tollgatev1.Usage) []any {
					return []any{u.Start.AsTime().Format(periodLayouts[by]), graphic(u.Tenant), u.Allowed, u.Denied, u.Limited, u.Units, cmp.Or(metersOf(u), "-")}
				})
			}
			if e, ok := errors.AsType[*connect.Error](err); ok && !allowPartial && strings.Contains(e.Message(), "partial answer") {
				err = fmt.Errorf("%w, with --partial", err)
			}
			c.warn(object{}, slices.Sorted(maps.Keys(missing)))
			return cmp.Or(err, partial)
		},
	}
	cmd.Flags().StringVar(&by, "by", "day", "the `period` of a row: hour, day or month")
	cmd.RegisterFlagCompletionFunc("by", cobra.FixedCompletions([]string{"hour", "day", "month"}, cobra.ShellCompDirectiveNoFileComp))
	cmd.Flags().StringVar(&from, "from", "", "the first `period` to show")
	cmd.Flags().StringVar(&to, "to", "", "the last `period` to show")
	cmd.Flags().BoolVar(&all, "all", false, "every tenant that made a call")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print comma-separated values, with a header")
	cmd.Flags().BoolVar(&allowPartial, "partial", false, "print what there is even if counts may be missing, and then exit with 3")
	cmd.Flags().BoolVar(&writeOff, "write-off", false, "give up the counts for which these periods' bills are waiting")
	return cmd
}

func (c *cli) writeOffUsage(ctx context.Context, request *tollgatev1.WriteOffUsageRequest) error {
	r, err := adminclient.Write(ctx, c.admin, adminclient.API.WriteOffUsage, request)
	if err != nil {
		return err
	}
	return c.print(object{"outcome": adminclient.Saved, "writtenOff": append([]string{}, r.WrittenOff...)},
		"saved: wrote off %s", cmp.Or(strings.Join(r.WrittenOff, "; "), "nothing, since nothing of that time is missing now"))
}

// parsePeriod reads a month, a day or an hour. It returns nothing for an empty text.
func parsePeriod(flag, text string) (start, end *timestamppb.Timestamp, err error) {
	for period, layout := range periodLayouts {
		if t, err := time.Parse(layout, text); err == nil {
			next := map[string]time.Time{"hour": t.Add(time.Hour), "day": t.AddDate(0, 0, 1), "month": t.AddDate(0, 1, 0)}
			return timestamppb.New(t), timestamppb.New(next[period]), nil
		}
	}
	if text != "" {
		err = fmt.Errorf("%s: write a month, a day or an hour in UTC, as in 2027-01, 2027-01-31 or 2027-01-31T09", flag)
	}
	return nil, nil, err
}

// exportUsage writes rows for a program to read. Counts are JSON numbers, unlike the API's, so that they can be added up as they are.
func exportUsage(list adminclient.List[*tollgatev1.Usage], asCSV bool) error {
	table := csv.NewWriter(os.Stdout)
	if asCSV {
		table.Write([]string{"tenant", "start", "end", "allowed", "denied", "limited", "units", "meters"})
	}
	for u, err := range list {
		if err != nil {
			return err
		} else if asCSV {
			for _, meter := range slices.Sorted(maps.Keys(u.Overcharged)) {
				fmt.Fprintf(os.Stderr, "%s: the period before %s was overcharged by %d %s\n", graphic(u.Tenant), when(u.Start), u.Overcharged[meter], graphic(cmp.Or(meter, "units")))
			}
			err = table.Write([]string{textCell(u.Tenant), when(u.Start), when(u.End), fmt.Sprint(u.Allowed), fmt.Sprint(u.Denied), fmt.Sprint(u.Limited), fmt.Sprint(u.Units), textCell(metersOf(u))})
		} else {
			meters := map[string]uint64{} // and never null
			maps.Copy(meters, u.Meters)
			row := object{"tenant": u.Tenant, "start": when(u.Start), "end": when(u.End), "allowed": u.Allowed, "denied": u.Denied, "limited": u.Limited, "units": u.Units, "meters": meters}
			if len(u.Overcharged) > 0 {
				row["overcharged"] = u.Overcharged
			}
			err = printJSON(row)
		}
		if err != nil {
			return err
		}
	}
	table.Flush()
	return table.Error()
}

// metersOf writes a row's meters as Tollgate-Cost does, in order of name.
func metersOf(u *tollgatev1.Usage) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(u.Meters)) {
		items = append(items, fmt.Sprint(name, "=", u.Meters[name]))
	}
	return strings.Join(items, ", ")
}

// textCell keeps a spreadsheet from running a customer's text as a formula, by putting an apostrophe before it.
// Text that begins with an apostrophe gets one too, so that taking one off always gives the text back.
func textCell(text string) string {
	if strings.IndexAny(text, "=+-@＝＋－＠'") == 0 {
		return "'" + text
	}
	return text
}

// lastUsed gives the day of a key's last use.
func lastUsed(k *tollgatev1.KeyInfo) string {
	if k.LastUseUnknown {
		return "unknown"
	} else if k.LastUsed == nil {
		return "not seen"
	}
	return k.LastUsed.AsTime().Format(time.DateOnly)
}
