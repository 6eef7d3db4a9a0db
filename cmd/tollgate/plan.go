package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

func (c *cli) plan() *cobra.Command {
	return noun("plan", "Set, delete and list plans, whose limits many tenants have", c.planPut(), c.planDelete(), c.planList())
}

func (c *cli) planPut() *cobra.Command {
	var home string
	cmd := c.repeatable(&cobra.Command{
		Use:   "put PLAN NAME=UNITS/WINDOW[,OPTION]...",
		Short: "Create or replace a plan, for every tenant on it at once",
		Long: `Create or replace a plan, for every tenant on it at once. Name all of its limits: any other is deleted.
With --home and no limits, it changes only the home.
Each tenant on the plan has the limits for itself, unless it has its own limit of the same name.

A window is from 1s to 1d, or month. The options mean what the flags of ` + "`limit put`" + ` do. Each is one of
` + manifest.PlanLimitOptions + `.
Put a tenant on the plan with ` + "`tollgate tenant put TENANT --plan PLAN`.\n\n" + aboutHomes,
		Example: `  tollgate plan put pro api=100/1s,burst=300 monthly=5000000/month
  tollgate plan put free api=600/1m refunds=100/1d,method=POST,path-prefix=/v1/refunds
  tollgate plan put team each-key=25/1s,per=key,scope=region 'captures=10/1s,methods=POST+PUT,path=/v1/charges/*/capture'`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan := &tollgatev1.Plan{Id: args[0], Home: home}
			if strings.Contains(plan.Id, "=") {
				return fmt.Errorf("usage: %s", cmd.UseLine())
			}
			for _, arg := range args[1:] {
				limit, err := manifest.ParsePlanLimit(arg)
				if err != nil {
					return err
				}
				plan.Limits = append(plan.Limits, limit)
			}
			if err := c.compareWithSaved(cmd, plan); err != nil {
				return err
			}
			return c.change(cmd, "plan "+plan.Id+" has "+describePlan(plan), &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: plan}})
		},
	})
	cmd.Flags().StringVar(&home, "home", "", "the region where calls are expected, for tenants that have no home of their own; \"\" for none")
	mayBeEmpty(cmd, "home")
	c.stopEnforcingFlag(cmd, "let a shadow take the place of an enforced limit, or with no limits named, delete them all")
	return cmd
}

// compareWithSaved keeps a plan that is about to be put from losing anything unasked. It may give it the limits that it has now.
func (c *cli) compareWithSaved(cmd *cobra.Command, plan *tollgatev1.Plan) error {
	keepsLimits := len(plan.Limits) == 0 && !c.stopEnforcing
	if keepsLimits {
		if err := c.beginReading(cmd.Context()); err != nil {
			return rejected(err)
		}
	}
	var saved *tollgatev1.Plan
	for info, err := range c.admin.Plans(cmd.Context()) {
		if err != nil {
			return rejected(err)
		} else if info.Plan.GetId() == plan.Id {
			saved = info.Plan
			break
		}
	}
	setsHome := cmd.Flags().Changed("home")
	if keepsLimits && !setsHome && len(saved.GetLimits()) > 0 {
		return rejected(fmt.Errorf("that would delete every limit of the plan %s: name those that it is to have, or add --stop-enforcing", plan.Id))
	} else if keepsLimits {
		plan.Limits = saved.GetLimits()
	}
	if !setsHome && saved.GetHome() != "" {
		c.warnings = append(c.warnings, fmt.Sprintf("the plan no longer has its home in %s, since --home was left out", saved.Home))
	}
	for _, old := range saved.GetLimits() {
		if !slices.ContainsFunc(plan.Limits, func(l *tollgatev1.Limit) bool { return l.Name == old.Name }) {
			c.warnings = append(c.warnings, fmt.Sprintf("the limit %s (%s) was left out, so it is deleted", old.Name, manifest.DescribeLimit(old)))
		}
	}
	return c.keepEnforcing(saved.GetLimits(), plan.Limits...)
}

func describePlan(p *tollgatev1.Plan) string {
	return strings.ReplaceAll(manifest.DescribePlan(p), "\n", "; ")
}

func (c *cli) planDelete() *cobra.Command {
	return c.repeatable(&cobra.Command{
		Use:     "delete PLAN",
		Short:   "Delete a plan that no tenant is on",
		Example: "  tollgate plan delete legacy",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ref := &tollgatev1.PlanRef{Id: args[0]}
			if err := mustExist(c, "plan "+ref.Id, c.admin.Plans(cmd.Context()), func(p *tollgatev1.PlanInfo) bool { return p.Plan.GetId() == ref.Id }); err != nil {
				return err
			}
			return c.change(cmd, "deleted plan "+ref.Id, &tollgatev1.Change{Kind: &tollgatev1.Change_DeletePlan{DeletePlan: ref}})
		},
	})
}

func (c *cli) planList() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List plans",
		Example: "  tollgate plan list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return printList(c, c.admin.Plans(cmd.Context()), 0, []any{"PLAN", "TENANTS", "LIMITS"}, func(p *tollgatev1.PlanInfo) []any {
				return []any{p.Plan.Id, pick(p.Tenants > 0, fmt.Sprint(p.Tenants), "-"), describePlan(p.Plan)}
			})
		},
	}
}
