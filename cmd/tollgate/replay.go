package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/replay"
	"github.com/tollgate/tollgate/internal/sys/textfile"
)

func (c *cli) replay() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay FILE | --none-missing",
		Short: "After a restore, take away again what had been taken away since the backup",
		Long: `After a restore, take away again what had been taken away since the backup.
FILE is what "tollgate audit --since VERSION -n 0 --json" printed before the restore, or - for standard input.

It revokes the keys, the JWTs and the admin tokens that were revoked, and suspends the tenants that were left suspended.
It repeats what could only refuse more: new forbids, deleted permits and issuers, lower limits and plans, reserved scopes,
and the end of a tenant's anonymity or of its allowing by default.
Keys that were rotated, expired or put get their last expiry if that is sooner, and lose the scopes that they had lost.
It ends every session, once for each restore, since a trail does not say which had been ended.
It gives nothing, so it is safe to run again. Do so if you import keys afterwards.

It names each thing that may still allow more than it did, and then exits with 3. That is so if the trail lacks records, if the
cluster refuses a change, or if a rule, a limit, a plan or an issuer was changed in a way that could also give.

A restored cluster allows nothing until this has repeated a whole trail. If you have none, or it has gaps,
revoke what you know of by hand, and then say so with --none-missing.`,
		Example: "  tollgate replay lost.jsonl\n  tollgate replay --none-missing",
	}
	noneMissing := cmd.Flags().Bool("none-missing", false, "replay nothing, and let gates decide, since no revocation is missing")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *noneMissing {
			return cobra.NoArgs(cmd, args)
		}
		return exactly(1)(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*noneMissing {
			return c.replayFile(cmd.Context(), args[0])
		}
		answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.FinishRestore, &tollgatev1.FinishRestoreRequest{})
		if err != nil {
			return err
		}
		return c.printSaved(answer.Version, pick(answer.Finished, "gates may decide again", "gates were not waiting for a replay"), object{"finished": answer.Finished})
	}
	return cmd
}

func (c *cli) replayFile(ctx context.Context, path string) error {
	f, err := open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	trail, err := replay.Read(textfile.NewReader(f))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	done, err := replay.Run(ctx, c.admin, trail)
	if err != nil {
		return err
	}
	c.warnings = append(done.Notes, done.Gaps...)
	what := fmt.Sprintf("repeated %s, and revoked %s", count(done.Changes, "change"), count(done.Tokens, "token"))
	if done.Finished {
		what += "; gates may decide again"
	}
	if err := c.printSaved(done.Version, what, object{"changes": done.Changes, "tokens": done.Tokens, "finished": done.Finished}); err != nil || len(done.Gaps) == 0 {
		return err
	}
	return errMissedKeys
}
