package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
)

const migratedInPlace = `migrated version %d in %s

Run the same command on every other keeper. Then start all the keepers, and then the gates.%s`

const migrated = `migrated version %s in %s

On every other keeper, run: tollgate migrate --follow %[1]s --config FILE
Then start all the keepers, and then the gates.%[3]s`

const closedByMigration = `

It is not known what was spent of %d open windows of an hour or more, so they stay closed: their calls get 429 until they end.
To reopen them, which may overspend them, run "tollgate limit reopen --all" once the keepers are up.`

func (c *cli) migrate() *cobra.Command {
	var follow, backup string
	var forfeit bool
	cmd := &cobra.Command{
		Use:   "migrate --config FILE",
		Short: "Bring a stopped cluster across from a format that is too old for this release",
		Long: `Convert a keeper's disk from formats 4 to 10, which include releases 0.1.0 to 0.3.0. This release does not run in
those, so the cluster stops once. A later format needs neither this command nor a stop: see "tollgate upgrade finish".

  1. Stop every gate. Ten seconds after the last has ended, stop every keeper.
  2. Run this command on every keeper. Gates need none.
  3. Start all the keepers, and then all the gates together, with their data folders.

Each keeper's old data is kept in its data folder, under ` + migrate.OldDataDir + `. Leave the folder "usage" where it is.

Builds before 0.1.0 (formats 4 to 7) differ. Run this command on one voting keeper only.
It prints a version: on every other keeper, give that to --follow.

With --backup, one keeper reads a backup into an empty data folder, and the others start empty. The backup must have been
taken after every gate had stopped, or what they spent later can be spent again. For any other backup, use "tollgate restore".`,
		Example: "  tollgate migrate --config /etc/tollgate/keeper/keeper.yaml",
		Args:    cobra.NoArgs,
	}
	path := configFlag(cmd)
	cmd.Flags().StringVar(&follow, "follow", "", "for formats 4 to 7: set this keeper's data aside, so that it copies the keeper that was migrated at this `version`")
	cmd.Flags().StringVar(&backup, "backup", "", "migrate this backup `file`, which was taken after every gate had stopped")
	cmd.Flags().BoolVar(&forfeit, "forfeit", false, "go on though gates were running or silent when this keeper stopped, and close the open windows that they could use")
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
			r, err = migrate.Disk(cfg, forfeit)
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
		if r.InPlace {
			return c.print(object{"in_place": true, "version": fmt.Sprint(r.Version), "closed_windows": r.ClosedWindows}, migratedInPlace, r.Version, cfg.Data, closed)
		}
		return c.print(object{"version": r.Mark.String(), "next": fmt.Sprint(r.Next), "closed_windows": r.ClosedWindows}, migrated, r.Mark, cfg.Data, closed)
	}
	return cmd
}

// runGate first converts what an earlier release left in the gate's folder. If that fails, the gate can still decide all other calls.
func runGate(ctx context.Context, cfg config.Gate, log *slog.Logger, listen func(*gate.Gate, config.Gate, *slog.Logger) (gate.Front, error)) error {
	if err := migrate.Gate(cfg.Data); err != nil {
		log.Error("cannot convert the counts of subjects that the last release left, so those may be refused until their windows end", "error", err)
	}
	return gate.Run(ctx, cfg, log, listen)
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
