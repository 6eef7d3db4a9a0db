package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) token() *cobra.Command {
	return noun("token", "Create, revoke and list admin tokens", c.tokenCreate(), c.tokenRevoke(), c.tokenList(), c.tokenWhoAmI())
}

func describeRole(role tollgatev1.Role, tenant string) string {
	return strings.TrimSpace(strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_")), "_", "-") + " " + tenant)
}

func (c *cli) tokenCreate() *cobra.Command {
	var role, expires string
	token := new(tollgatev1.Token)
	cmd := &cobra.Command{
		Use:   "create NAME --role ROLE",
		Short: "Make a named admin token, and show it once",
		Long: `Make a named admin token, and show it once. Its role is one of:

  read     read everything but backups
  revoke   look up a key, revoke keys, and see that enforced
  on-call  read, revoke keys, and suspend and resume tenants
  tenant   read and change one tenant's keys and rules, and read its limits and usage
  admin    everything`,
		Example:           "  tollgate token create pager --role on-call --expires 90d\n  tollgate token create acme-ci --role tenant --tenant acme",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			token.Name, token.Role = args[0], tollgatev1.Role(tollgatev1.Role_value["ROLE_"+strings.ToUpper(strings.ReplaceAll(role, "-", "_"))])
			if token.Role == tollgatev1.Role_ROLE_UNSPECIFIED {
				return errors.New("give a --role: read, revoke, on-call, tenant or admin")
			}
			if token.ExpiresAt, err = parseExpiry(expires); err != nil {
				return err
			}
			answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.CreateToken, &tollgatev1.CreateTokenRequest{Token: token})
			if adminclient.IsUnknown(err) {
				return fmt.Errorf("%w\nIf `tollgate token list` shows %s, nobody has its secret: revoke it first", err, token.Name)
			} else if err != nil {
				return err
			}
			what := "token " + token.Name + " with the role " + describeRole(token.Role, token.Tenant)
			return c.printSecret(answer.Version, what, "token", answer.Secret, object{"name": token.Name})
		},
	}
	cmd.Flags().StringVar(&role, "role", "", "read, revoke, on-call, tenant or admin")
	cmd.RegisterFlagCompletionFunc("role", cobra.FixedCompletions([]string{"read", "revoke", "on-call", "tenant", "admin"}, cobra.ShellCompDirectiveNoFileComp))
	c.tenantFlag(cmd, &token.Tenant, "the tenant, for the role tenant")
	cmd.Flags().StringVar(&expires, "expires", "never", expiryForms)
	// With this, a tenant cannot spoil another's key by revoking its id first. It is off because clients that put keys by their
	// ids alone would be refused. Turn it on for a tenant that may learn others' ids (journal/bugs/k14-claimed-id.md).
	cmd.Flags().BoolVar(&token.ProvesKeys, "prove-keys", false, "for the role tenant: it must send each new key's whole SHA-256")
	return cmd
}

func (c *cli) tokenRevoke() *cobra.Command {
	return &cobra.Command{
		Use:               "revoke NAME",
		Short:             "Revoke an admin token",
		Example:           "  tollgate token revoke on-call",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.RevokeToken, &tollgatev1.RevokeTokenRequest{Name: args[0]})
			if err != nil {
				return err
			}
			return c.printSaved(answer.Version, "revoked the token "+args[0], nil)
		},
	}
}

func (c *cli) tokenList() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List admin tokens",
		Example: "  tollgate token list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return printList(c, c.admin.Tokens(cmd.Context()), 0, []any{"NAME", "ROLE", "EXPIRES", "SINCE VERSION"}, func(t *tollgatev1.Token) []any {
				return []any{t.Name, describeRole(t.Role, t.Tenant), when(t.ExpiresAt), t.Version}
			})
		},
	}
}

func (c *cli) tokenWhoAmI() *cobra.Command {
	return &cobra.Command{
		Use:     "whoami",
		Short:   "Show the name and role of the token in use",
		Example: "  tollgate token whoami",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			me, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.WhoAmI, &tollgatev1.WhoAmIRequest{})
			if err != nil {
				return err
			}
			return c.print(me, "%s, with the role %s", me.Actor, describeRole(me.Role, me.Tenant))
		},
	}
}
