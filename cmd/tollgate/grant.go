package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func (c *cli) limitGrant() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grant TENANT LIMIT UNITS --id ID",
		Short: "Add credits to a prepaid balance",
		Long: `Add credits to a prepaid balance, which is a limit of 0/forever. "tollgate quota" shows what is left.
A grant counts once for its id, however much later it is sent again. So name it after the payment that it is for.`,
		Example:           "  tollgate limit put acme credits 0/forever --meter tokens\n  tollgate limit grant acme credits 5000000 --id invoice-1042",
		Args:              exactly(3),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			grant := &tollgatev1.Grant{Tenant: args[0], Limit: args[1], Id: c.id}
			if err := (decimal[uint64]{&grant.Units}).Set(args[2]); err != nil {
				return fmt.Errorf("UNITS: %w", err)
			}
			what := fmt.Sprintf("%s/%s has the grant %s, of %d units", grant.Tenant, grant.Limit, grant.Id, grant.Units)
			return c.changeGrant(cmd, what, &tollgatev1.Change{Kind: &tollgatev1.Change_GrantUnits{GrantUnits: grant}})
		},
	}
	cmd.Flags().StringVar(&c.id, "id", "", "name the grant, so that it counts once however often it is sent")
	return cmd
}

func (c *cli) limitCancelGrant() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel-grant TENANT LIMIT --id ID",
		Short: "Take a grant back, as after a refund or a mistake",
		Long: `Take a grant back, as after a refund or a mistake. That is for good, and its id stays used.
If less is left than the grant was of, the tenant owes the rest from its next grants.`,
		Example:           "  tollgate limit cancel-grant acme credits --id invoice-1042",
		Args:              exactly(2),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			grant := &tollgatev1.GrantRef{Tenant: args[0], Limit: args[1], Id: c.id}
			what := fmt.Sprintf("the grant %s to %s/%s is cancelled", grant.Id, grant.Tenant, grant.Limit)
			return c.changeGrant(cmd, what, &tollgatev1.Change{Kind: &tollgatev1.Change_CancelGrant{CancelGrant: grant}})
		},
	}
	cmd.Flags().StringVar(&c.id, "id", "", "the id of the grant")
	return cmd
}

// changeGrant gives the edit an id of its own, since a grant's names it only within its balance.
func (c *cli) changeGrant(cmd *cobra.Command, what string, change *tollgatev1.Change) error {
	if c.id == "" {
		return errors.New("--id: name the grant, as after the payment that it is for")
	}
	answer, err := c.admin.Apply(cmd.Context(), &tollgatev1.ApplyRequest{Id: strings.ToLower(rand.Text()), Changes: []*tollgatev1.Change{change}})
	if err != nil {
		return err
	}
	if c.warnings = append(c.warnings, answer.Warnings...); strings.Contains(strings.Join(answer.Warnings, ""), ", so nothing was added") {
		what = "the grant " + c.id + " stays cancelled"
	}
	return c.printSaved(answer.Version, what, nil)
}

func printBalance(w *tollgatev1.QuotaWindow) {
	fmt.Printf("%s: a prepaid balance with %s\n", w.Name, describeLeft(w.GetBalance()))
	fmt.Printf("%d granted, %d spent, %d forfeited\n", w.Limit-w.Granted, w.Spent, max(w.Forfeited-w.Granted, 0))
}

func describeLeft(balance int64) string {
	return pick(balance < 0, fmt.Sprintf("nothing left, and %d units owed", -balance), fmt.Sprintf("%d units left", balance))
}
