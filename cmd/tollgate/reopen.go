package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

const reopenWarning = `This raises each open window by as many units as it has forfeited, or has in a silent region. Gates may have
spent some of those, so a tenant may overspend its usual limit by that much. "tollgate quota" shows the grant.`

const balancesWarning = `A prepaid balance gets back what it has forfeited too. After a restore that includes all that it has spent since the backup.`

const fromZeroWarning = `This grants each open window its whole limit again, so a tenant may overspend its usual limit by all that
it has really spent. "tollgate quota" shows the grant.`

func (c *cli) limitReopen() *cobra.Command {
	request, yes := new(tollgatev1.ReopenLimitsRequest), false
	cmd := &cobra.Command{
		Use:   "reopen TENANT | --all",
		Short: "Grant open windows of an hour or more what crashes or a restore took from them",
		Long: "Grant open windows of an hour or more what crashes or a restore took from them.\n\n" + reopenWarning +
			"\n\n`tollgate quota TENANT` shows what is forfeited. Shorter windows are not reopened: they soon end by themselves." +
			"\nAfter the log's time was put back, --all also grants a second time the future windows that the log had passed through.",
		Example:           "  tollgate limit reopen acme\n  tollgate limit reopen --all --yes",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			request.Tenant = optional(args)
			if (request.Tenant == "") != request.All {
				return errors.New("name one tenant, or give --all")
			}
			fmt.Fprintln(os.Stderr, pick(request.FromZero, fromZeroWarning, reopenWarning))
			if !request.All || request.Balances {
				fmt.Fprintln(os.Stderr, balancesWarning)
			}
			if !yes && !agrees("Reopen them?") {
				return errors.New("nothing was reopened: answer y, or give --yes")
			}
			if err := c.admin.FindCurrent(cmd.Context()); err != nil { // so that a keeper which is down leaves no doubt about the outcome
				return &adminclient.WriteError{Outcome: adminclient.Rejected, Err: err}
			}
			c.id = cmp.Or(c.id, strings.ToLower(rand.Text()))
			request.Id = c.id
			for limits, granted := uint64(0), int64(0); ; {
				r, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.ReopenLimits, request)
				if err != nil {
					return err
				}
				limits, granted, request.From = limits+r.Limits, max(granted, r.Granted), r.Next // the keepers keep the sum of the grants
				if r.Next == 0 {
					done := "reopened " + count(limits, "limit") + pick(granted > 0, fmt.Sprintf(" with a grant of %d units", granted), "")
					return c.printSaved(r.Version, done, object{"limits": limits, "granted": granted})
				}
			}
		},
	}
	cmd.Flags().BoolVar(&request.All, "all", false, "reopen the windows of every tenant")
	cmd.Flags().BoolVar(&request.FromZero, "from-zero", false, "also forget what was reported as spent, as after the theft of a gate's key")
	cmd.Flags().BoolVar(&request.Balances, "balances", false, "with --all: reopen prepaid balances too, which may give credits that were spent")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask first")
	return c.repeatable(cmd)
}

// agrees asks the operator a question on the terminal.
func agrees(question string) bool {
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
	answer = strings.ToLower(strings.TrimSpace(answer))
	return answer == "y" || answer == "yes"
}
