package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) member() *cobra.Command {
	verb := func(use, short, example, done string, write func(*cobra.Command, []string) error) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: short, Example: "  tollgate member " + example,
			Args: exactly(strings.Count(use, " ")), ValidArgsFunction: cobra.NoFileCompletions,
			RunE: func(cmd *cobra.Command, args []string) error {
				if err := write(cmd, args); err != nil {
					return err
				}
				return c.print(object{"outcome": adminclient.Saved}, "saved: %s %s", args[0], done)
			},
		}
	}
	cmd := noun("member", "Add, promote and remove keepers",
		verb("add KEEPER ADDRESS", "Add a standby, or move a keeper to a new address", "add eu-west/keeper-1 10.2.0.11:7400", "is a member",
			func(cmd *cobra.Command, args []string) error {
				_, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.AddMember, &tollgatev1.AddMemberRequest{Name: args[0], Address: args[1]})
				return err
			}),
		verb("promote KEEPER", "Give a standby its region's vote", "promote eu-west/keeper-1", "votes for its region",
			func(cmd *cobra.Command, args []string) error {
				_, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.PromoteMember, &tollgatev1.PromoteMemberRequest{Name: args[0]})
				return err
			}),
		verb("remove KEEPER", "Remove a standby", "remove eu-west/keeper-0", "is removed",
			func(cmd *cobra.Command, args []string) error {
				if err := c.mustBeMember(cmd.Context(), args[0]); err != nil {
					return err
				}
				_, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.RemoveMember, &tollgatev1.RemoveMemberRequest{Name: args[0]})
				return err
			}))
	cmd.Long = cmd.Short + `.

To replace a keeper: add the new one, start it, promote it once "tollgate status" shows it current,
and remove the old one. A keeper that has only lost its disk needs none of this: start it again.
Gates are not members. They come and go freely.`
	return cmd
}

// currentStatus is Status from a keeper that is up to date. Status itself waits for no proof, and any other read does.
func (c *cli) currentStatus(ctx context.Context) (*tollgatev1.StatusResponse, error) {
	if _, err := adminclient.Call(ctx, c.admin, adminclient.API.ListReservedScopes, &tollgatev1.ListReservedScopesRequest{}); err != nil {
		return nil, err
	}
	return c.admin.Status(ctx)
}

// mustBeMember is mustExist for a keeper.
func (c *cli) mustBeMember(ctx context.Context, name string) error {
	status, err := c.currentStatus(ctx)
	if err == nil && !slices.ContainsFunc(status.Keepers, func(k *tollgatev1.KeeperStatus) bool { return k.Name == name }) {
		err = errors.New("there is no keeper " + name + ": `tollgate status` lists them")
	}
	if err != nil {
		return &adminclient.WriteError{Outcome: adminclient.Rejected, Err: err}
	}
	return nil
}

const closedWindows = `
Most disks are missing, and nobody knows what their last changes dealt. So once an empty keeper has copied this one,
every open window of quota is closed, and its calls get 429 until it ends. Token buckets start empty.
To open the windows of an hour or more, which may overspend them, run "tollgate limit reopen --all" before you start the gates.`

func (c *cli) vouch() *cobra.Command {
	var sure bool
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Tell one waiting keeper that its disk can be trusted",
		Long: `A keeper cannot tell that its own disk is old, so after a start it waits to hear from others.
If too many are gone for good, vouch for each keeper that remains, and it stops waiting.
If most have lost their disks, vouch for one that has not, and the others copy it.
That closes every open window of quota. "tollgate limit reopen --all" opens those of an hour or more.

Vouching for a disk that was emptied or restored from a copy can lose saved changes,
revocations among them. If the missing keepers can be started, start them instead.

Use the root token or OIDC: a waiting keeper cannot tell whether a named token has been revoked.`,
		Example: "  tollgate vouch --admin https://10.1.0.10:7401 --disk-is-intact",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !sure || strings.Contains(c.address, ",") {
				return errors.New("read `tollgate vouch --help`, then name exactly one keeper with --admin and add --disk-is-intact")
			}
			answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.Vouch, &tollgatev1.VouchRequest{})
			if err != nil {
				return err
			}
			return c.print(object{"vouched": c.address, "closesWindows": answer.ClosesWindows},
				"vouched for the keeper at %s; watch it with `tollgate status`%s", c.address, pick(answer.ClosesWindows, closedWindows, ""))
		},
	}
	cmd.Flags().BoolVar(&sure, "disk-is-intact", false, "confirm that this keeper's disk is just as the keeper left it")
	return cmd
}
