package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate/tollgate/lab/spendable"
	"github.com/tollgate/tollgate/lab/wan"
)

func spendableCommand() *cobra.Command {
	var (
		opts     spendable.Options
		out      string
		parallel int
	)
	var rows strings.Builder
	for _, row := range spendable.Rows {
		fmt.Fprintf(&rows, "\n  %-23s%s", row.Name, row.About)
	}
	cmd := &cobra.Command{
		Use:   "spendable [ROW...]",
		Short: "Measure how much of a daily limit can still be spent after each fault",
		Long: `Play each row, or all of them, on a cluster of its own. Some tenants are idle, some
have burst, and some call steadily through the fault. A third of the limits are then
raised and a third lowered. Last, each tenant calls one gate, obeys Retry-After, and
spends all that it can. Exits 0 only if every bar was met.
` + rows.String(),
		Example: `  tollgate-lab spendable --out /tmp/spendable rolling kill-all-gates
  tollgate-lab spendable --out /tmp/spendable --gates 8 --parallel 2
  tollgate-lab spendable --out /tmp/spendable --extra-limits 120000 --load 20000 region-stops`,
		RunE: func(cmd *cobra.Command, names []string) error {
			if opts.Cluster.Gates < 1 || opts.Cluster.Keepers < 1 || parallel < 1 {
				return errors.New("--gates, --keepers and --parallel must be 1 or more")
			}
			if len(opts.Limits) == 0 || slices.Min(opts.Limits) < 10 || opts.Window < time.Minute || opts.Window > 24*time.Hour {
				return errors.New("each of --limits must be 10 or more, and --window from 1m to 24h")
			}
			if opts.Load > 0 && opts.ExtraLimits == 0 {
				return errors.New("--load is sent by the tenants of --extra-limits, so give that too")
			}
			rows, err := findRows(names)
			if err != nil {
				return err
			}
			results, errs := make([]*spendable.Result, len(rows)), make([]error, len(rows))
			var all errgroup.Group
			all.SetLimit(parallel)
			for i, row := range rows {
				all.Go(func() error {
					results[i], errs[i] = playRow(cmd, row, opts, filepath.Join(out, "nodes", row.Name))
					return nil
				})
			}
			all.Wait()
			results = slices.DeleteFunc(results, func(r *spendable.Result) bool { return r == nil })
			return errors.Join(append(errs, reportSpendable(cmd.OutOrStdout(), out, results))...)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the `folder` for spendable.json, and for the nodes of each row that misses a bar")
	flags.IntVar(&parallel, "parallel", 4, "how many rows to play at once; each needs about a core with two gates a region")
	flags.IntVar(&opts.Cluster.Gates, "gates", 2, "gates in each region")
	flags.IntVar(&opts.Cluster.Keepers, "keepers", 1, "keepers in each region")
	flags.StringVar((*string)(&opts.Cluster.WAN), "wan", string(wan.Normal), "normal or harsh")
	flags.StringVar(&opts.Cluster.Binary, "binary", "", "another build of tollgate to measure")
	flags.IntSliceVar(&opts.Limits, "limits", []int{100, 1000, 20_000}, "the sizes of the limits")
	flags.DurationVar(&opts.Window, "window", 24*time.Hour, "about how long their windows are; a nearby length is taken if its edges fall better")
	flags.IntVar(&opts.ExtraLimits, "extra-limits", 0, "how many more tenants have such a limit, and are not measured")
	flags.IntVar(&opts.Load, "load", 0, "calls a second that those tenants send")
	cmd.MarkFlagRequired("out")
	return cmd
}

func findRows(names []string) (rows []spendable.Row, err error) {
	if len(names) == 0 {
		return spendable.Rows, nil
	}
	for i, name := range names {
		row, err := spendable.Find(name)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(names[:i], name) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// playRow plays a row in an empty folder, which it leaves only if there is something to look into.
func playRow(cmd *cobra.Command, row spendable.Row, opts spendable.Options, dir string) (*spendable.Result, error) {
	if err := errors.Join(cmd.Context().Err(), os.RemoveAll(dir)); err != nil {
		return nil, fmt.Errorf("%s: %w", row.Name, err)
	}
	opts.Cluster.Dir = dir
	result, err := spendable.Play(cmd.Context(), row, opts)
	if err != nil {
		cmd.PrintErrf("%s could not be played\n", row.Name)
		return nil, fmt.Errorf("%s: %w", row.Name, err)
	}
	cmd.PrintErrf("%s took %.0f s, and missed %d bars\n", row.Name, result.Took.Seconds(), len(result.Misses))
	if len(result.Misses) > 0 {
		return result, nil
	}
	return result, os.RemoveAll(dir)
}

func reportSpendable(w io.Writer, dir string, results []*spendable.Result) error {
	spendable.Print(w, results)
	text, err := json.MarshalIndent(results, "", "  ")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "spendable.json"), text, 0o644)
	}
	if slices.ContainsFunc(results, func(r *spendable.Result) bool { return len(r.Misses) > 0 }) {
		return errors.Join(err, errors.New("some bars were missed"))
	}
	return err
}
