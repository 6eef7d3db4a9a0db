package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/wan"
)

func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", cmp.Or(os.Getenv("TOLLGATE_LAB"), ".tollgate/lab"), "the cluster's `folder` (TOLLGATE_LAB)")
}

func upCommand() *cobra.Command {
	var opts cluster.Options
	var sample bool
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run five regions on this machine until interrupted",
		Long: `Run five regions on this machine, each node its own process, with the delays of a
real network between them. Data in the folder is reused. Its cluster.json, written
once every gate is ready, says where the nodes are.`,
		Example: "  tollgate-lab up --dir /tmp/lab --gates 2 --wan harsh",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.Keepers < 1 || opts.Gates < 1 {
				return errors.New("--keepers and --gates must be 1 or more")
			}
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			opts.Crashed = func(err error) { cmd.PrintErrln(err) }
			fmt.Fprintf(out, "Starting five regions. Each node logs to %s.\n", filepath.Join(opts.Dir, "REGION/NODE/log"))
			lab, err := cluster.Up(ctx, opts)
			if err != nil {
				if ctx.Err() != nil {
					return nil // interrupted, which is the way to stop
				}
				return err
			}
			defer lab.Close()
			printNodes(out, lab.Cluster)
			if sample {
				if err := loadSample(ctx, out, lab.Cluster, opts.Dir); err != nil {
					return err
				}
			}
			fmt.Fprintf(out, "\nReady, as %s describes. Ctrl-C stops it.\n", filepath.Join(opts.Dir, cluster.File))
			<-ctx.Done()
			return nil
		},
	}
	dirFlag(cmd, &opts.Dir)
	flags := cmd.Flags()
	flags.BoolVar(&sample, "sample", false, "load a sample tenant, and say what to try")

	// cluster.Options says what --upgrades and --clocks gain, why they are off and when to turn them on.
	flags.BoolVar(&opts.Upgrades, "upgrades", false, "allow the faults of an upgrade; builds an invented next release, and so needs Go and the source")
	flags.StringVar(&opts.Binary, "binary", "", "the `program` to run, if not the tollgate beside this one")
	flags.StringVar(&opts.Next, "next", "", "with --upgrades and an earlier release as --binary, this release's `program` to upgrade to, in place of an invented one")
	flags.BoolVar(&opts.Clocks, "clocks", false, "allow the fault skew; builds a copy of tollgate for that, and so needs Go and the source")
	flags.IntVar(&opts.Gates, "gates", 1, "gates in each region")
	flags.IntVar(&opts.Fronts, "fronts", 0, "fronts in each region, beside its gates")
	flags.IntVar(&opts.Keepers, "keepers", 1, "keepers in each region; all but the first stand by")
	flags.StringVar((*string)(&opts.WAN), "wan", string(wan.Normal), "normal (round trips of 60 to 150 ms) or harsh (twice that)")
	return cmd
}

func printNodes(out io.Writer, c *cluster.Cluster) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table)
	for _, r := range c.Regions {
		for _, k := range r.Keepers {
			fmt.Fprintf(table, "  %s\tadmin\t%s\n", k.Name, k.Admin)
		}
		for _, g := range r.Gates {
			fmt.Fprintf(table, "  %s\tchecks\t%s\n", g.Name, g.HTTP)
		}
	}
}
