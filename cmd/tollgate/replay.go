package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/cli/replay"
	"github.com/tollgate/tollgate/internal/sys/textfile"
)

func (c *cli) replay() *cobra.Command {
	return &cobra.Command{
		Use:   "replay FILE",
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
cluster refuses a change, or if a rule, a limit, a plan or an issuer was changed in a way that could also give.`,
		Example: "  tollgate replay lost.jsonl",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := open(args[0])
			if err != nil {
				return err
			}
			defer f.Close()
			trail, err := replay.Read(textfile.NewReader(f))
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			done, err := replay.Run(cmd.Context(), c.admin, trail)
			if err != nil {
				return err
			}
			c.warnings = append(done.Notes, done.Gaps...)
			what := fmt.Sprintf("repeated %s, and revoked %s", count(done.Changes, "change"), count(done.Tokens, "token"))
			if err := c.printSaved(done.Version, what, object{"changes": done.Changes, "tokens": done.Tokens}); err != nil || len(done.Gaps) == 0 {
				return err
			}
			return errMissedKeys
		},
	}
}
