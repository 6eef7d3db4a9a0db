package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
)

const migrated = `migrated version %s in %s

On every other keeper, run: tollgate migrate --follow %[1]s --config FILE
Then start all the keepers, and then the gates.%[3]s`

const closedByMigration = `

It is not known what was spent of %d open windows of an hour or more, so they stay closed: their calls get 429 until they end.
To reopen them, which may overspend them, run "tollgate limit reopen --all" once the keepers are up.`

func (c *cli) migrate() *cobra.Command {
	var follow, backup string
	cmd := &cobra.Command{
		Use:   "migrate --config FILE",
		Short: "Bring a stopped cluster across from a format that is too old for this release",
		Long: `Convert a keeper's disk from format 4, 5, 6 or 7. This release does not run in those, so the cluster stops once.
A cluster in a later format needs neither this command nor a stop: see "tollgate upgrade finish".

  1. Stop every gate. Wait ten seconds, and then stop every keeper, cleanly.
  2. On one voting keeper, run this command. It prints a version.
  3. On every other keeper, run it with --follow and that version. It fails if that keeper knows of later changes or spending.
  4. Start all the keepers, and then the gates.

Each keeper's old data is kept in its data folder, under ` + migrate.OldDataDir + `. Leave the folder "usage" where it is.
If only one keeper is that old, and the cluster has gone on without it, just empty its data folder.

With --backup, step 2 reads a backup into an empty data folder. The backup must have been taken after every gate
had stopped, or what they spent later can be spent again. For any other backup, use "tollgate restore".`,
		Example: "  tollgate migrate --config /etc/tollgate/keeper/keeper.yaml\n  tollgate migrate --follow 5120-9007-3fa85f64c1d2 --config /etc/tollgate/keeper/keeper.yaml",
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	cmd.Flags().StringVar(&follow, "follow", "", "set this keeper's data aside, so that it copies the keeper that was migrated at this `version`")
	cmd.Flags().StringVar(&backup, "backup", "", "migrate this backup `file`, which was taken after every gate had stopped")
	cmd.MarkFlagsMutuallyExclusive("follow", "backup")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := config.LoadKeeper(*path)
		if err != nil {
			return err
		}
		var r migrate.Migrated
		switch {
		case cmd.Flags().Changed("follow"):
			if err = setAside(cfg, follow); err == nil {
				return c.print(object{"set_aside": true}, "set the old data aside in %s: once it starts, this keeper will copy the one that was migrated", cfg.Data)
			}
		case backup != "":
			r, err = migrateBackup(cfg, backup)
		default:
			r, err = migrate.Disk(cfg)
		}
		if errors.Is(err, migrate.ErrNothingToMigrate) {
			return c.print(object{}, "nothing to do: %v", err)
		} else if err != nil {
			return err
		}
		var closed string
		if r.ClosedWindows > 0 {
			closed = fmt.Sprintf(closedByMigration, r.ClosedWindows)
		}
		return c.print(object{"version": r.Mark.String(), "next": fmt.Sprint(r.Next), "closed_windows": r.ClosedWindows}, migrated, r.Mark, cfg.Data, closed)
	}
	return cmd
}

func setAside(cfg config.Keeper, version string) error {
	mark, err := migrate.ParseMark(version)
	if err != nil {
		return err
	}
	return migrate.SetAside(cfg, mark)
}

func migrateBackup(cfg config.Keeper, path string) (migrate.Migrated, error) {
	backup, err := openToRestore(cfg, path)
	if err != nil {
		return migrate.Migrated{}, err
	}
	defer backup.Close()
	return migrate.Backup(cfg, backup)
}
