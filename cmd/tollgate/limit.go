package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

func (c *cli) limit() *cobra.Command {
	return noun("limit", "Set, delete, list and reopen limits, and grant credits", c.limitPut(), c.limitDelete(), c.limitList(), c.limitGrant(), c.limitCancelGrant(), c.limitReopen())
}

func (c *cli) limitPut() *cobra.Command {
	limit := new(tollgatev1.Limit)
	var notify []string
	cmd := &cobra.Command{
		Use:   "put TENANT LIMIT UNITS/WINDOW",
		Short: "Create or replace a limit",
		Long:  "Create or replace a limit. It holds over all regions together, unless it has --per.\nA window is from 1s to 1d, or month for the calendar's, in UTC. Editing a limit never resets what was spent.\n0/forever is a prepaid balance, to which \"tollgate limit grant\" adds. 20/open allows 20 calls at once in each region.",
		Example: `  tollgate limit put acme api 600/1m
  tollgate limit put acme monthly 500000/month --notify 80,100
  tollgate limit put acme steady 100/1s --burst 300
  tollgate limit put acme payouts 100/1s --wait-ms 800
  tollgate limit put acme refunds 1000/1d --method POST --path-prefix /v1/refunds --cost 5
  tollgate limit put acme captures 10/1s --methods POST,PUT --path '/v1/charges/*/capture'
  tollgate limit put acme each-key 25/1s --per key --scope region
  tollgate limit put acme exports 10/1h --per key --scope global
  tollgate limit put acme tokens 1000000/month --cost-from-call
  tollgate limit put acme chat 90000/1m --cost 2000 --cost-from-answer --free-on 5xx
  tollgate limit put acme at-once 20/open --hold-seconds 300
  tollgate limit put acme payouts 5000000/1d --meter cents
  tollgate limit put acme credits 0/forever --meter tokens
  tollgate limit put acme trial 10/1s --shadow`,
		Args:              exactly(3),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			limit.Tenant, limit.Name = args[0], args[1]
			if cmd.Flags().Changed("cost") && limit.Cost == 0 {
				return fmt.Errorf("--cost: %w", manifest.ErrFree)
			}
			if cmd.Flags().Changed("methods") && len(limit.Methods) == 0 {
				return fmt.Errorf("--methods: %w", errEmpty)
			}
			if cmd.Flags().Changed("free-on") && len(limit.FreeOn) == 0 {
				return fmt.Errorf("--free-on: %w", errEmpty)
			}
			if cmd.Flags().Changed("hold-seconds") && limit.HoldSeconds == 0 {
				return fmt.Errorf("--hold-seconds: %w", manifest.ErrNoHold)
			}
			if limit.Notify, err = manifest.ParsePercents(notify); err != nil {
				return fmt.Errorf("--notify: %w", err)
			}
			if err := c.keepDescriptor(cmd.Context(), limit); err != nil {
				return rejected(err)
			}
			if err := manifest.SetRate(limit, args[2]); err != nil {
				return err
			}
			keys := keyReader{cli: c, takesNewIDs: true}
			if limit.Key, err = keys.idIfKey(cmd.Context(), limit.Key); err != nil {
				return rejected(err)
			}
			if err := c.keepEnforcingLimit(cmd.Context(), limit); err != nil {
				return err
			}
			what := fmt.Sprintf("limit %s/%s is %s", limit.Tenant, limit.Name, manifest.DescribeLimit(limit))
			return c.change(cmd, what, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}})
		},
	}
	f := cmd.Flags()
	f.Var(decimal[uint64]{&limit.Burst}, "burst", "make it a token bucket that holds so many `units`, and refills at the given rate")
	f.StringVar(&limit.Key, "key", "", "charge only calls with the key of this `id`, or with the JWTs of ISSUER-ID/SUB")
	f.StringVar(&limit.Method, "method", "", "charge only calls with this method")
	f.StringVar(&limit.PathPrefix, "path-prefix", "", "charge only calls whose path begins so")
	f.Var(decimal[uint32]{&limit.Cost}, "cost", "units that one call spends (default 1)")
	f.Var(decimal[uint32]{&limit.WaitMs}, "wait-ms", "hold a call for up to so many `milliseconds` while units come from other regions, in place of share_empty (at most 1000)")
	f.StringSliceVar(&limit.Methods, "methods", nil, "charge only calls with one of these `methods`, with commas between")
	f.StringVar(&limit.Path, "path", "", "charge only calls whose whole path fits this `pattern`: * is one segment, and a last ** is any number")
	f.StringVar(&limit.Per, "per", "", "give each `subject` the limit for itself: key, ip or attr:NAME; it needs --scope")
	f.StringVar(&limit.Scope, "scope", "", "with --per: `region`, for each region to count by itself, or global, for all regions together")
	f.BoolVar(&limit.CostFromCall, "cost-from-call", false, "a call spends the number in its Tollgate-Cost, or else --cost")
	f.StringVar(&limit.Meter, "meter", "", "a call spends the item of its Tollgate-Cost with this `name`, as in tokens=1200, or else --cost")
	f.BoolVar(&limit.CostFromAnswer, "cost-from-answer", false, "a call holds its cost as an estimate, until its ticket is settled with the real cost")
	f.StringSliceVar(&limit.FreeOn, "free-on", nil, "a call is free if its ticket is settled with one of these `statuses`, such as 5xx,429")
	f.Var(decimal[uint32]{&limit.HoldSeconds}, "hold-seconds", "for so many `seconds` a ticket can give units back, and a call that is not settled stays open (default 60)")
	f.StringSliceVar(&notify, "notify", nil, "add an event when a window has spent each of these `percentages`, with commas between")
	f.BoolVar(&limit.Shadow, "shadow", false, "count and report, but never refuse")
	c.stopEnforcingFlag(cmd, "with --shadow: take the place of an enforced limit of this name, the tenant's own or its plan's")
	return c.repeatable(cmd)
}

// A decimal is a flag for a number. The library's own would take 0100 for 64.
type decimal[N uint32 | uint64] struct{ value *N }

func (d decimal[N]) Type() string   { return "uint" }
func (d decimal[N]) String() string { return fmt.Sprint(*d.value) }

func (d decimal[N]) Set(text string) error {
	n, err := strconv.ParseUint(text, 10, 64)
	if *d.value = N(n); err != nil || uint64(*d.value) != n {
		return errors.New("it is not a whole number, or is too large")
	}
	return nil
}

// A signedDecimal is a decimal that may be negative.
type signedDecimal int64

func (d *signedDecimal) Type() string   { return "int" }
func (d *signedDecimal) String() string { return fmt.Sprint(int64(*d)) }

func (d *signedDecimal) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	if *d = signedDecimal(n); err != nil {
		return errors.New("it is not a whole number, or is too large")
	}
	return nil
}

func (c *cli) limitDelete() *cobra.Command {
	return c.repeatable(&cobra.Command{
		Use:               "delete TENANT LIMIT",
		Short:             "Delete a limit",
		Example:           "  tollgate limit delete acme api",
		Args:              exactly(2),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			ref := &tollgatev1.LimitRef{Tenant: args[0], Name: args[1]}
			what := "limit " + ref.Tenant + "/" + ref.Name
			if err := mustExist(c, what+", apart from any that a plan gives", c.admin.Limits(cmd.Context(), ref.Tenant), func(l *tollgatev1.Limit) bool { return l.Name == ref.Name && l.Plan == "" }); err != nil {
				return err
			}
			return c.change(cmd, "deleted "+what, &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: ref}})
		},
	})
}

func (c *cli) limitList() *cobra.Command {
	return &cobra.Command{
		Use:               "list [TENANT]",
		Short:             "List the limits of one tenant, with its plan's, or every tenant's own",
		Example:           "  tollgate limit list acme",
		Args:              oneTenantOrAll,
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			return printList(c, c.admin.LimitsInForce(cmd.Context(), optional(args)), 0, []any{"TENANT", "LIMIT", "ALLOWS"}, func(l *tollgatev1.Limit) []any {
				return []any{l.Tenant, l.Name, manifest.DescribeLimit(l)}
			})
		},
	}
}
