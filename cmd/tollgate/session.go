package main

import (
	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func (c *cli) session() *cobra.Command {
	var key string
	list := &cobra.Command{
		Use:     "list",
		Short:   "List the sessions that have neither ended nor expired",
		Long:    "List the sessions that have neither ended nor expired, soonest to expire first.\nThose of a revoked or expired key are listed too, though no gate honors them.",
		Example: "  tollgate session list --key-id 9f86d081884c7d659a2feaa0c55ad015",
		Args:    exactly(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			keys := keyReader{cli: c}
			key, err := keys.idIfKey(cmd.Context(), key)
			if err != nil {
				return err
			}
			return printList(c, c.admin.Sessions(cmd.Context(), key), 0, []any{"SESSION", "KEY", "EXPIRES"}, func(s *tollgatev1.SessionInfo) []any {
				return []any{s.Id, s.Key, when(s.ExpiresAt)}
			})
		},
	}
	list.Flags().StringVar(&key, "key-id", "", "only those made by the key with this id")
	return noun("session", "List sessions", list)
}
