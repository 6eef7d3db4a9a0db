package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/report"
	"github.com/tollgate/tollgate/lab/run"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/scenarios"
	"github.com/tollgate/tollgate/lab/wan"
)

func runCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Put a cluster through a scenario, check every answer, and report",
		Long: `Start a cluster, load data, send traffic, cause faults, and check every answer
against every promise. It exits 0 only if all of them held, and every bar too.

SCENARIO is a YAML file (see lab/scenario/README.md), or one of:
  ` + strings.Join(scenarios.Names(), "\n  "),
		Example:   "  tollgate-lab run region-dies --scale 0.01 --out /tmp/run\n  tollgate-lab run mine.yaml --seed 42 --wan harsh --promises-only",
		Args:      cobra.ExactArgs(1),
		ValidArgs: scenarios.Names(),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.scenario(args[0])
			if err = errors.Join(err, f.settle(cmd)); err != nil {
				return err
			}
			s.CheckUsage = s.CheckUsage || f.checkUsage
			r, err := run.Run(cmd.Context(), s, f.Options)
			return f.conclude(cmd, r, err)
		},
	}
	flags := cmd.Flags()
	f.addScenario(flags)
	f.addPlaces(flags)
	f.addVerdict(flags)

	// scenario.Scenario's CheckUsage says what this gains, why it is off and when to turn it on.
	flags.BoolVar(&f.checkUsage, "check-usage", false, "wait for usage to settle, and compare it with the record")
	flags.IntVar(&f.gates, "gates", 0, "gates in each region")
	flags.IntVar(&f.large, "large", 0, "give --gates only to this many `regions`, the busiest first, and one gate to each other")
	flags.IntVar(&f.fronts, "fronts", 0, "fronts in each region, beside its gates")
	flags.IntVar(&f.keepers, "keepers", 0, "keepers in each region")

	// ShareCores in package run says what this gains, why it is off and when to turn it on.
	flags.BoolVar(&f.ShareCores, "share-cores", false, "let every process use every core")
	flags.IntSliceVar(&f.Cores, "cores", nil, "give these `counts` of cores to the keepers, the generator, and then all gates, each region's or each gate")
	cmd.MarkFlagsMutuallyExclusive("share-cores", "cores")
	flags.StringVar(&f.wan, "wan", "", "normal or harsh")
	flags.StringVar(&f.Data, "data", "", "save the seeded data in this `folder`, or reuse what is there")
	flags.StringVar(&f.Binary, "binary", "", "the `program` to test, if not the tollgate beside this one")
	flags.StringVar(&f.Next, "next", "", "with an earlier release as --binary, this release's `program` to upgrade to, in place of an invented one")
	return cmd
}

func seedCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:     "seed SCENARIO --cluster FOLDER",
		Short:   "The first part of a run from several machines: load the data",
		Example: "  tollgate-lab seed steady --protocol http --cluster lab --out run --clock-error 5ms",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.scenario(args[0])
			if err = errors.Join(err, f.settle(cmd)); err != nil {
				return err
			}
			return run.Seed(cmd.Context(), s, f.Options)
		},
	}
	f.addScenario(cmd.Flags())
	f.addPlaces(cmd.Flags())
	cmd.Flags().StringVar(&f.Data, "data", "", "stop after the slow part and describe it in this `folder`, or go on from what it describes")
	cmd.MarkFlagRequired("cluster")
	return cmd
}

func driveCommand() *cobra.Command {
	var f runFlags
	var part []string
	var start int64
	cmd := &cobra.Command{
		Use:     "drive --cluster FOLDER --start TIME",
		Short:   "The second part: send some of the traffic, from a copy of the seeded folder",
		Example: "  tollgate-lab drive --cluster lab --out run --for eu-west --start 1800000000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.settle(cmd); err != nil {
				return err
			}
			return run.Drive(cmd.Context(), f.Options, part, time.Unix(start, 0))
		},
	}
	f.addPlaces(cmd.Flags())
	cmd.Flags().StringSliceVar(&part, "for", nil, "the `regions or gates` whose clients to play; all by default")
	cmd.Flags().Int64Var(&start, "start", 0, "when to begin, in Unix `seconds`: the same for every process")
	cmd.MarkFlagRequired("cluster")
	cmd.MarkFlagRequired("start")
	return cmd
}

func reportCommand() *cobra.Command {
	var f runFlags
	cmd := &cobra.Command{
		Use:     "report FOLDER",
		Short:   "The last part: judge a run whose records have been copied into one folder",
		Example: "  tollgate-lab report run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f.Out, f.Log = args[0], cmd.ErrOrStderr()
			r, err := run.Judge(cmd.Context(), f.Options)
			return f.conclude(cmd, r, err)
		},
	}
	f.addVerdict(cmd.Flags())
	return cmd
}

// idleCommand is the process against which a run measures the machine's floor.
func idleCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "idle",
		Short:  "Allow every call, until standard input ends",
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			gate, err := load.ServeIdle(cmd.Context())
			if err == nil {
				json.NewEncoder(cmd.OutOrStdout()).Encode(gate) // a reader who has gone has closed the input too
				_, err = io.Copy(io.Discard, cmd.InOrStdin())
			}
			return err
		},
	}
}

// carryCommand is the network between a run's regions, which is kept out of the generator's process.
func carryCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "carry",
		Short:  "Carry the network between regions, until standard input ends",
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			runtime.GOMAXPROCS(2) // it takes a fifth of a core, and more would only wake each other
			return wan.Carry(cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

// runFlags are the flags of a run and of its parts. Zero leaves a thing as the scenario has it.
type runFlags struct {
	run.Options
	cluster          string
	scale            float64
	seed             uint64
	duration, warmUp time.Duration
	protocol, wan    string
	sessions         string
	gates, keepers   int
	large, fronts    int
	noFaults         bool
	checkUsage       bool
}

func (f *runFlags) addScenario(flags *pflag.FlagSet) {
	flags.Float64Var(&f.scale, "scale", 1, "multiply the data and the rates by this")
	flags.Uint64Var(&f.seed, "seed", 0, "repeat the run that had this seed")
	flags.DurationVar(&f.duration, "duration", 0, "play the scenario faster, or repeat its phases, to last this long")
	flags.DurationVar(&f.warmUp, "warm-up", 0, "leave this much out of of_central, and of the cost of quota")
	flags.StringVar(&f.protocol, "protocol", "", "stream, http, unix or envoy")
	flags.StringVar(&f.sessions, "sessions", "", "start and end sessions over this protocol: stream or http")
	flags.BoolVar(&f.noFaults, "no-faults", false, "leave out the scenario's faults")
	flags.DurationVar(&f.ClockError, "clock-error", 0, "how far any machine's clock may be from true time")
}

func (f *runFlags) addPlaces(flags *pflag.FlagSet) {
	flags.StringVar(&f.Out, "out", ".tollgate/run", "the `folder` for the record and the report")
	flags.StringVar(&f.cluster, "cluster", "", "use the running cluster whose cluster.json is in this `folder`")
}

func (f *runFlags) addVerdict(flags *pflag.FlagSet) {
	// PromisesOnly in package run says what this gains, why it is off and when to turn it on.
	flags.BoolVar(&f.PromisesOnly, "promises-only", false, "report the bars, but pass or fail by the promises alone")
}

func (f *runFlags) scenario(name string) (*scenario.Scenario, error) {
	s, err := scenarios.Load(name)
	if err != nil {
		return nil, err
	}
	override(&s.Seed, f.seed)
	override(&s.Clients.Protocol, f.protocol)
	override(&s.Clients.Sessions, f.sessions)
	override(&s.Cluster.WAN, wan.Profile(f.wan))
	override(&s.Cluster.Gates, f.gates)
	override(&s.Cluster.Large, f.large)
	override(&s.Cluster.Fronts, f.fronts)
	override(&s.Cluster.Keepers, f.keepers)
	if s.Shrink(f.scale); f.duration != 0 {
		s.Last(f.duration)
	}
	override(&s.WarmUp, f.warmUp)
	if f.noFaults {
		s.Faults, s.Chaos = nil, nil
	}
	return s, nil
}

func override[T comparable](setting *T, flag T) {
	if flag != *new(T) {
		*setting = flag
	}
}

func (f *runFlags) settle(cmd *cobra.Command) error {
	self, err := os.Executable()
	f.Idle, f.Carrier, f.Log = []string{self, "idle"}, []string{self, "carry"}, cmd.ErrOrStderr()
	if err == nil && f.cluster != "" {
		f.Cluster, err = cluster.Open(f.cluster)
	}
	return err
}

// conclude prints the summary. A failure adds no line to it, so that the figures stay last.
func (f *runFlags) conclude(cmd *cobra.Command, r *report.Report, err error) error {
	if cmd.Context().Err() != nil {
		return errors.New("interrupted, so there is no verdict")
	} else if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), "The report is", filepath.Join(f.Out, report.HTML))
	if r.Print(cmd.OutOrStdout()); !r.Passed {
		os.Exit(1)
	}
	return nil
}
