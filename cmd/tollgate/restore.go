package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
)

const restored = `restored version %d into %s

Every change made after that version is lost, revocations among them.
%s
Versions go on from far above %d, and a client that sends one from the lost range gets version_lost.
%s
Empty the data folder of every other keeper, and only then start them all.`

const awaitsReplay = `Gates refuse every call until "tollgate replay FILE" has repeated the lost revocations,
or "tollgate replay --none-missing" has said that there are none.`

const closedByRestore = `Every window that is open now stays closed: its calls get 429 until it ends, which may be a month away.
That holds even for the tenants and limits that you add later. To reopen those of an hour or more,
which may overspend them, run "tollgate limit reopen --all" once the keepers are up,
and before you start the gates.`

func (c *cli) restore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --config FILE",
		Short: "Put a backup on a stopped keeper's disk, losing what came after it",
		Long: `Take the whole cluster back to a backup. Every change made since is lost.

Stop every gate and every keeper, and move each keeper's data folder aside. Restore on one voting keeper only.
Then start all the keepers: the others copy it. Gates refuse every call until "tollgate replay" has repeated
the lost revocations. Run "tollgate limit reopen --all" before that. See docs/runbook.md.

Versions go on from a number that the keepers' clocks give. If most of those were ever wrong, give
--above with the highest version that the old cluster reached, so that no version is used again.

This is not for one lost disk. A keeper that starts empty catches up by itself.`,
		Example: "  tollgate restore tollgate-2030-01-31.backup --config /etc/tollgate/keeper/keeper.yaml",
		Args:    exactly(1),
	}
	path, above := configFlag(cmd), uint64(0)
	cmd.Flags().Var(decimal[uint64]{&above}, "above", "go on from above this `version`, whatever the keepers' clocks say")
	noneMissing := cmd.Flags().Bool("none-missing", false, "let gates decide at once, since nothing was revoked after the backup")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		cfg, err := config.LoadKeeper(*path)
		if err != nil {
			return err
		}
		backup, err := openToRestore(cfg, args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		r, err := migrate.Restore(cfg, backup, keeper.Founding{Above: above, AwaitsReplay: !*noneMissing})
		if err != nil {
			return err
		}
		next := pick(*noneMissing, `If there were any, repeat them with "tollgate replay".`, awaitsReplay)
		if c.json {
			fmt.Fprintln(os.Stderr, next+"\n"+closedByRestore)
		}
		return c.print(object{"version": fmt.Sprint(r.Version), "next": fmt.Sprint(r.Next)}, restored, r.Version, cfg.Data, next, r.Next, closedByRestore)
	}
	return cmd
}

// openToRestore marks the keeper's folder first. After a mistyped path, too, the keepers must not found an empty cluster.
func openToRestore(cfg config.Keeper, path string) (io.ReadCloser, error) {
	if err := keeper.BeginRestore(cfg); err != nil {
		return nil, err
	}
	return open(path)
}
