package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

func (c *cli) rule() *cobra.Command {
	cmd := noun("rule", "Write, delete, list and try out Cedar rules", c.rulePut(), c.ruleDelete(), c.ruleList(), c.ruleCheck(), c.ruleShadow(), c.ruleTest())
	cmd.Long = cmd.Short + ". The tenant '*' holds the rules that apply to every tenant."
	return cmd
}

// ruleTenant returns the API's name for a rule's tenant. An empty argument is
// more likely an unset variable than a wish to change the rules of all.
func ruleTenant(arg string) (string, error) {
	switch arg {
	case "":
		return "", errors.New("name a tenant, or '*' for every tenant")
	case manifest.Everyone:
		return "", nil
	}
	return arg, nil
}

// ruleFilter returns the tenant whose rules a command should read, or nil if it names none and should read all.
func ruleFilter(args []string) *string {
	tenant, err := ruleTenant(optional(args))
	if err != nil {
		return nil
	}
	return &tenant
}

func (c *cli) rulePut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put TENANT RULE [CEDAR]",
		Short: "Create or replace a rule",
		Example: `  tollgate rule put acme no-deletes 'forbid (principal, action == Action::"DELETE", resource);'
  tollgate rule put '*' blocked-networks -f blocked.cedar`,
		ValidArgsFunction: c.completeTenant,
	}
	file := cmd.Flags().StringP("file", "f", "", "read the rule from this file, or from standard input for -")
	shadow := cmd.Flags().Bool("shadow", false, "only count the answers that it would change, for \"rule shadow\" to show")
	c.stopEnforcingFlag(cmd, "with --shadow: take the place of an enforced rule with this id")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *file != "" {
			return exactly(2)(cmd, args)
		}
		return exactly(3)(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		tenant, err := ruleTenant(args[0])
		rule := &tollgatev1.Rule{Tenant: tenant, Id: args[1], Cedar: optional(args[2:]), Shadow: *shadow}
		if err == nil && *file != "" {
			rule.Cedar, err = readAll(*file)
		}
		if err != nil {
			return err
		}
		if err := c.keepEnforcingRule(cmd.Context(), rule); err != nil {
			return err
		}
		return c.change(cmd, pick(*shadow, "shadow rule ", "rule ")+args[0]+"/"+rule.Id, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
	}
	return c.repeatable(cmd)
}

func (c *cli) ruleDelete() *cobra.Command {
	return c.repeatable(&cobra.Command{
		Use:               "delete TENANT RULE",
		Short:             "Delete a rule",
		Example:           "  tollgate rule delete acme no-deletes",
		Args:              exactly(2),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			tenant, err := ruleTenant(args[0])
			if err != nil {
				return err
			}
			ref := &tollgatev1.RuleRef{Tenant: tenant, Id: args[1]}
			what := "rule " + args[0] + "/" + ref.Id
			if err := mustExist(c, what, c.admin.Rules(cmd.Context(), &tenant), func(r *tollgatev1.Rule) bool { return r.Id == ref.Id }); err != nil {
				return err
			}
			return c.change(cmd, "deleted "+what, &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteRule{DeleteRule: ref}})
		},
	})
}

func (c *cli) ruleList() *cobra.Command {
	return &cobra.Command{
		Use:               "list [TENANT]",
		Short:             "List rules",
		Example:           "  tollgate rule list acme\n  tollgate rule list '*'",
		Args:              oneTenantOrAll,
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			return printList(c, c.admin.Rules(cmd.Context(), ruleFilter(args)), 0, []any{"TENANT", "RULE", "AUTHOR", "MODE", "CEDAR"}, func(r *tollgatev1.Rule) []any {
				return []any{cmp.Or(r.Tenant, manifest.Everyone), r.Id, pick(r.ByTenant, "tenant", "operator"), pick(r.Shadow, "shadow", "enforced"), r.Cedar}
			})
		},
	}
}

func (c *cli) ruleCheck() *cobra.Command {
	return &cobra.Command{
		Use:   "check [TENANT]",
		Short: "Find saved rules that this release refuses or warns of",
		Long: `Find saved rules that this release refuses or warns of. The checks run here and not on the keepers,
so run the new release's command before an upgrade. It fails if any rule is not valid.`,
		Example:           "  tollgate rule check\n  tollgate rule check acme",
		Args:              oneTenantOrAll,
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			all, invalid := 0, 0
			for r, err := range c.admin.Rules(cmd.Context(), ruleFilter(args)) {
				if err != nil {
					return err
				}
				all++
				report, err := rules.Check(r.Cedar)
				level, finding := "warning", report.Warning
				if err != nil {
					level, finding = "invalid", err.Error()
					invalid++
				} else if policy.MissesPlan(r) {
					finding = "it was saved when rules could not see the plan, so `principal has plan` is false in it: put it again"
				}
				if finding == "" {
					continue
				}
				tenant := cmp.Or(r.Tenant, manifest.Everyone)
				if err := c.print(object{"tenant": tenant, "id": r.Id, level: finding}, "%s/%s: %s: %s", tenant, r.Id, level, finding); err != nil {
					return err
				}
			}
			if invalid > 0 {
				return fmt.Errorf("%d of %s must be rewritten: where a call reaches the fault, a forbid denies it and a permit is skipped", invalid, count(all, "rule"))
			}
			return c.print(object{"valid": all}, "%s checked, and none is invalid", count(all, "rule"))
		},
	}
}
