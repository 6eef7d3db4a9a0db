package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/api/route"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func (c *cli) tenant() *cobra.Command {
	return noun("tenant", "Create, suspend and list tenants",
		c.tenantPut(),
		c.tenantSuspend("suspend", "Deny every call of a tenant", true),
		c.tenantSuspend("resume", "Lift a tenant's suspension", false),
		c.tenantList(),
		c.tenantTag())
}

func (c *cli) tenantPut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put TENANT",
		Short: "Create a tenant, or change its default, its plan, its home or its parent",
		Long:  "Create a tenant, or change its default, its plan, its home or its parent. What you leave out stays as it is.\n\n" + aboutHomes,
		Example: `  tollgate tenant put acme --allow-by-default
  tollgate tenant put acme --allow-by-default=false
  tollgate tenant put acme --plan pro --home eu-west
  tollgate tenant put acme --parent platform
  tollgate tenant put public --anonymous`,
		Args:              exactly(1),
		ValidArgsFunction: c.completeTenant,
	}
	// This spares a tenant a rule that permits, which has no measured gain. It is off so that a forgotten rule allows nothing. Turn it
	// on for a tenant that needs only limits and forbids. See journal/decisions/off-by-default.md and docs/rules.md.
	allow := cmd.Flags().Bool("allow-by-default", false, "allow what no rule forbids, instead of only what a rule permits")
	plan := cmd.Flags().String("plan", "", "put the tenant on this plan, or with \"\" on none; nothing that it has spent is reset")
	// This opens public routes. It is off because any stranger can then spend the tenant's limits. Turn it on for one tenant that
	// you keep for those routes. See journal/decisions/jwts.md.
	anonymous := cmd.Flags().Bool("anonymous", false, "decide calls with no key as this tenant; only its own permits allow them")
	home := cmd.Flags().String("home", "", "the region where its calls are expected, or with \"\" its plan's, or else the one that is learnt")
	parent := cmd.Flags().String("parent", "", "its calls also pay this `tenant`'s limits, or with \"\" no other's")
	mayBeEmpty(cmd, "parent")
	mayBeEmpty(cmd, "plan")
	mayBeEmpty(cmd, "home")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		tenant := &tollgatev1.Tenant{Id: args[0], AllowByDefault: *allow}
		if cmd.Flags().Changed("plan") {
			tenant.Plan = plan
		}
		if cmd.Flags().Changed("anonymous") {
			tenant.Anonymous = anonymous
		}
		if cmd.Flags().Changed("home") {
			tenant.Home = home
		}
		if cmd.Flags().Changed("parent") {
			tenant.Parent = parent
		}
		var old *tollgatev1.Tenant
		var err error
		if tenant.KeepDefault = !cmd.Flags().Changed("allow-by-default"); tenant.KeepDefault {
			if old, err = c.admin.Tenant(cmd.Context(), tenant.Id); err != nil {
				return err
			}
		}
		version, err := c.save(cmd, &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: tenant}})
		if err != nil {
			return err
		} else if old != nil && setsOnlyDefault(tenant) {
			return c.printSaved(version, "tenant "+old.Id+" exists, and is left as it is", nil)
		}
		now := tenant
		if tenant.KeepDefault { // somebody may have changed it since the first read
			now, _ = c.admin.Tenant(cmd.Context(), tenant.Id)
		}
		what := "tenant " + tenant.Id + pick(now == nil, " keeps its default", pick(now.GetAllowByDefault(), " allows what no rule forbids", " allows only what a rule permits"))
		if tenant.Plan != nil {
			what += pick(*plan == "", ", and is on no plan", ", and is on the plan "+*plan)
		}
		if tenant.Anonymous != nil {
			what += pick(*anonymous, ", and has the calls with no key", ", and is not anonymous")
		}
		if tenant.Home != nil {
			what += pick(*home == "", ", and has no home of its own", ", and has its home in "+*home)
		}
		if tenant.Parent != nil {
			what += pick(*parent == "", ", and has no parent", ", and also pays the limits of "+*parent)
		}
		return c.printSaved(version, what, nil)
	}
	return c.repeatable(cmd)
}

const aboutHomes = `A home is dealt most of each limit, so that the first burst there passes whole. Without one, a home is learnt from calls.
What a region can spend at once is also what its death forfeits. On a window of an hour or more, a home that loses power
takes about 84% of what is dealt with it, which is 1,200 calls or 3.5% of a larger limit, until the window ends or you run ` + "`tollgate limit reopen`."

// setsOnlyDefault reports whether a putTenant leaves every optional field as it is.
func setsOnlyDefault(t *tollgatev1.Tenant) bool {
	return t.Plan == nil && t.Anonymous == nil && t.Home == nil && t.Parent == nil
}

func (c *cli) tenantSuspend(verb, short string, suspended bool) *cobra.Command {
	return c.repeatable(&cobra.Command{
		Use:               verb + " TENANT",
		Short:             short,
		Example:           "  tollgate tenant " + verb + " acme",
		Args:              exactly(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			tenant := &tollgatev1.TenantRef{Id: args[0]}
			if suspended {
				return c.change(cmd, "tenant "+tenant.Id+" is suspended", &tollgatev1.Change{Kind: &tollgatev1.Change_SuspendTenant{SuspendTenant: tenant}})
			}
			return c.change(cmd, "tenant "+tenant.Id+" is active", &tollgatev1.Change{Kind: &tollgatev1.Change_ResumeTenant{ResumeTenant: tenant}})
		},
	})
}

func (c *cli) tenantList() *cobra.Command {
	var parent string
	cmd := &cobra.Command{
		Use:               "list [PREFIX]",
		Short:             "List tenants",
		Example:           "  tollgate tenant list\n  tollgate tenant list ac --json",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			return printList(c, c.admin.Children(cmd.Context(), parent, optional(args)), 0, []any{"TENANT", "DEFAULT", "STATE", "PLAN", "HOME", "PARENT"}, func(t *tollgatev1.Tenant) []any {
				return []any{t.Id, pick(t.AllowByDefault, "allow", "deny"), pick(t.Suspended, "suspended", "active") + pick(t.GetAnonymous(), ", anonymous", ""), cmp.Or(t.GetPlan(), "-"), cmp.Or(t.GetHome(), "-"), cmp.Or(t.GetParent(), "-")}
			})
		},
	}
	cmd.Flags().StringVar(&parent, "parent", "", "list only the children of this `tenant`")
	return cmd
}

func (c *cli) tenantTag() *cobra.Command {
	return &cobra.Command{
		Use:   "tag TENANT",
		Short: "Print how a tenant's generated keys begin",
		Long: `Print how a tenant's generated keys begin.
Use it to name a tenant in a proxy's config, or to begin keys that you generate yourself.`,
		Example:           "  tollgate tenant tag acme",
		Args:              exactly(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(_ *cobra.Command, args []string) error {
			tag := route.TagOf(args[0])
			return c.print(object{"prefix": tag.KeyPrefix(), "shard": tag.Shard()}, "%s", tag.KeyPrefix())
		},
	}
}
