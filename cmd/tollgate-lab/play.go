package main

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/lab/run"
)

func playCommand() *cobra.Command {
	var f runFlags
	var at run.Place
	cmd := &cobra.Command{
		Use:   "play SCENARIO --cluster FOLDER --host HOST --lead HOST:PORT",
		Short: "Be one machine of a run on several",
		Long: `Start this on every machine, with a copy of the folder that configure wrote, and
the same arguments but for --host. Each runs its own nodes and sends its own gates
their calls. The lead also loads the data, gathers the record and writes the report.
Every run begins by deleting what the nodes stored in the last one.`,
		Example: "  tollgate-lab play real --cluster far --host $(hostname) --lead judge:7399 --data saved --out run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.scenario(args[0])
			self, lost := os.Executable()
			if err = errors.Join(err, lost, f.settle(cmd)); err != nil {
				return err
			}
			const usualClockError = 10 * time.Millisecond
			f.Binary, f.ClockError = cmp.Or(f.Binary, filepath.Join(filepath.Dir(self), "tollgate")), cmp.Or(f.ClockError, usualClockError)
			at.Dir = f.cluster
			r, err := run.Play(cmd.Context(), s, f.Options, at)
			if r == nil && err == nil {
				return nil // the lead has the report
			}
			return f.conclude(cmd, r, err)
		},
	}
	flags := cmd.Flags()
	f.addScenario(flags)
	f.addPlaces(flags)
	f.addVerdict(flags)
	flags.Lookup("cluster").Usage = "this machine's copy of the `folder` that configure wrote"
	flags.Lookup("clock-error").Usage += ": 10ms by default"
	flags.StringVar(&at.Host, "host", "", "this machine's `name`, as configure was given it")
	flags.StringVar(&at.Lead, "lead", "", "the `host:port` of the machine that seeds and judges; it need have no node")
	flags.StringVar(&f.Data, "data", "", "save this machine's part of the seeded data in this `folder`, or reuse what is there")
	flags.StringVar(&f.Binary, "binary", "", "the `program` to test, if not the tollgate beside this one")
	for _, name := range []string{"cluster", "host", "lead"} {
		cmd.MarkFlagRequired(name)
	}
	return cmd
}
