package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper"
)

const migrated = `migrated version %d in %s

On every other keeper, run: tollgate migrate --follow %[1]d --config FILE
Then start all the keepers, and then the gates.

From format 4, windows of an hour or more go on with what they had left. Format 5 never stored that, so its
open windows stay closed until they end, or until you run "tollgate limit reopen".`

func (c *cli) migrate() *cobra.Command {
	var follow uint64
	var backup string
	cmd := &cobra.Command{
		Use:   "migrate --config FILE",
		Short: "Bring a stopped cluster across from a build before the first release",
		Long: `Convert a keeper's disk from format 4 or 5. Those builds cannot run beside this one, so the cluster stops once.
Upgrades between releases need neither this command nor a stop: see "tollgate upgrade finish".

  1. Stop every gate. Then stop every keeper, cleanly.
  2. On one voting keeper, run this command. It prints a version.
  3. On every other keeper, run it with --follow and that version. It fails if that keeper has a later one.
  4. Start all the keepers, and then the gates.

Each keeper's old data is kept in its data folder, under ` + keeper.OldDataDir + `.

With --backup, step 2 reads a backup into an empty data folder. The backup must have been taken after every gate
had stopped, or what they spent later can be spent again. For any other backup, use "tollgate restore".`,
		Example: "  tollgate migrate --config /etc/tollgate/keeper/keeper.yaml\n  tollgate migrate --follow 5120 --config /etc/tollgate/keeper/keeper.yaml",
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	cmd.Flags().Var(decimal[uint64]{&follow}, "follow", "set this keeper's data aside, so that it copies the keeper that was migrated at this `version`")
	cmd.Flags().StringVar(&backup, "backup", "", "migrate this backup `file`, which was taken after every gate had stopped")
	cmd.MarkFlagsMutuallyExclusive("follow", "backup")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := config.LoadKeeper(*path)
		if err != nil {
			return err
		}
		var r keeper.Restored
		switch {
		case cmd.Flags().Changed("follow"):
			if err = keeper.SetAside(cfg, follow); err == nil {
				return c.print(object{"set_aside": true}, "set the old data aside in %s: once it starts, this keeper will copy the one that was migrated", cfg.Data)
			}
		case backup != "":
			r, err = migrateBackup(cfg, backup)
		default:
			r, err = keeper.Migrate(cfg)
		}
		if errors.Is(err, keeper.ErrNothingToMigrate) {
			return c.print(object{}, "nothing to do: %v", err)
		} else if err != nil {
			return err
		}
		return c.print(object{"version": fmt.Sprint(r.Version), "next": fmt.Sprint(r.Next)}, migrated, r.Version, cfg.Data)
	}
	return cmd
}

func migrateBackup(cfg config.Keeper, path string) (keeper.Restored, error) {
	backup, err := open(path)
	if err != nil {
		return keeper.Restored{}, err
	}
	defer backup.Close()
	return keeper.MigrateBackup(cfg, backup)
}
