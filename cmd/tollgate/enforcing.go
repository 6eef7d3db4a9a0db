package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// A name holds one rule or limit, so a shadow takes the place of any that is enforced under it. Somebody who only wants to try a
// stricter one does not expect that, so the commands reject it unless they are told.

func (c *cli) stopEnforcingFlag(cmd *cobra.Command, usage string) {
	cmd.Flags().BoolVar(&c.stopEnforcing, "stop-enforcing", false, usage)
}

func errStopsEnforcing(what string) error {
	return rejected(fmt.Errorf("%s is enforced, and a shadow of that name would end that: give the shadow a new name, or add --stop-enforcing", what))
}

// keepEnforcing rejects limits if one is a shadow that would take the place of one in force.
func (c *cli) keepEnforcing(inForce []*tollgatev1.Limit, limits ...*tollgatev1.Limit) error {
	for _, limit := range limits {
		ends := func(l *tollgatev1.Limit) bool { return l.Name == limit.Name && !l.Shadow }
		if limit.Shadow && !c.stopEnforcing && slices.ContainsFunc(inForce, ends) {
			return errStopsEnforcing("the limit " + limit.Name)
		}
	}
	return nil
}

// keepEnforcingLimit is keepEnforcing for a tenant's limit.
func (c *cli) keepEnforcingLimit(ctx context.Context, limit *tollgatev1.Limit) error {
	if !limit.Shadow {
		return nil
	}
	inForce, err := adminclient.Collect(c.admin.LimitsInForce(ctx, limit.Tenant))
	if err != nil {
		return rejected(err)
	}
	return c.keepEnforcing(inForce, limit)
}

// keepEnforcingRule rejects a shadow rule that would take the place of an enforced one.
func (c *cli) keepEnforcingRule(ctx context.Context, rule *tollgatev1.Rule) error {
	if !rule.Shadow || c.stopEnforcing {
		return nil
	}
	for r, err := range c.admin.Rules(ctx, &rule.Tenant) {
		if err != nil {
			return rejected(err)
		} else if r.Id == rule.Id && !r.Shadow {
			return errStopsEnforcing("the rule " + r.Id)
		}
	}
	return nil
}
