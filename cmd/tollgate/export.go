package main

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/cli/manifest"
)

func (c *cli) export() *cobra.Command {
	return &cobra.Command{
		Use:   "export DIR",
		Short: "Write plans, issuers, tenants, rules and limits as files for apply",
		Long: `Write plans, issuers, tenants, rules and limits as files that "tollgate apply" reads back with no change.
DIR must not hold YAML files already. It needs only a reader's token.

It leaves out what apply leaves alone: keys, suspensions, reserved scopes, and the rules that tenants wrote themselves.
Edits that are made meanwhile may show in part, so it is no backup. "tollgate apply --check" says whether the files match.`,
		Example: "  tollgate export policy/",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if paths, _ := manifest.Find(args[0]); len(paths) > 0 { // any other fault shows when the files are written
				return fmt.Errorf("%s is there already, and would be replaced or read together with the new files: name an empty folder", paths[0])
			}
			have, err := c.readAll(cmd.Context())
			if err != nil {
				return err
			}
			m := manifest.Manifest{Plans: have.plans, Issuers: have.issuers}
			if !have.isTenant {
				have.tenant("") // so that a new rule for all shows as drift
			}
			for _, id := range slices.Sorted(maps.Keys(have.tenants)) {
				if s := have.tenants[id]; id == "" || s.Tenant != nil { // or it was put while the lists were being read
					m.Tenants = append(m.Tenants, s.ForAuthor(have.isTenant, manifest.State{}))
				}
			}
			files, err := manifest.Write(args[0], m)
			if err != nil {
				return err
			}
			return c.print(object{"files": files, "version": fmt.Sprint(*c.readAt)}, "wrote %s to %s, as of version %d", count(files, "file"), args[0], *c.readAt)
		},
	}
}
