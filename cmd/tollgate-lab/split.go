package main

import (
	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/lab/record"
)

func splitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "split RECORD NAME PART...",
		Short: "Deal a generator's calls among folders by tenant, to be verified on several machines",
		Long: `Deal the calls in one generator's record, which must hold the run's setup too, among
as many folders as are named, in files that begin with NAME. Do the same for every
generator, under different names. Then gather each part on a machine of its own, with
the setup and every file of events, and verify it.`,
		Example: "  tollgate-lab split run/record eu-west-0 part-0 part-1 part-2",
		Args:    cobra.MinimumNArgs(3),
		RunE:    func(_ *cobra.Command, args []string) error { return record.Split(args[0], args[1], args[2:]) },
	}
}
