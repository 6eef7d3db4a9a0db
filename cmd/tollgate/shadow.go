package main

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

func (c *cli) ruleShadow() *cobra.Command {
	return &cobra.Command{
		Use:   "shadow TENANT [RULE]",
		Short: "Show what shadow rules would have done, with some of the calls",
		Long: `Show what shadow rules would have done, with some of the calls. Write one with "rule put --shadow",
and enforce it by putting it again without that flag.

Gates count in memory, from when the rule was last put or the gate last started.`,
		Example:           "  tollgate rule shadow acme\n  tollgate rule shadow '*' blocked-networks",
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			tenant, err := ruleTenant(args[0])
			if err != nil {
				return err
			}
			request := &tollgatev1.ShadowRulesRequest{Tenant: tenant, Id: optional(args[1:])}
			answer, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.ShadowRules, request)
			switch {
			case err != nil:
				return err
			case c.json:
				return printJSON(answer)
			case len(answer.Rules) == 0:
				fmt.Println(args[0], "has no shadow rule")
			}
			for i, r := range answer.Rules {
				fmt.Print(pick(i > 0, "\n", ""))
				printShadowRule(r)
			}
			if len(answer.SilentGates) > 0 {
				fmt.Fprintln(os.Stderr, "warning: the counts lack these gates, which did not answer:", strings.Join(answer.SilentGates, ", "))
			}
			return nil
		},
	}
}

func printShadowRule(r *tollgatev1.ShadowRule) {
	effect := "would have changed no answer"
	if r.WouldRefuse > 0 {
		effect = "would have refused " + count(r.WouldRefuse, "call")
	} else if r.WouldAllow > 0 {
		effect = "would have allowed " + count(r.WouldAllow, "call")
	}
	if r.CompleteSince != nil {
		effect += "; counted in full since " + when(r.CompleteSince)
	} else {
		effect += "; not every gate was counted, so ask again"
	}
	fmt.Printf("%s/%s %s\n%s\n", cmp.Or(r.Rule.Tenant, manifest.Everyone), visible(r.Rule.Id), effect, indent("    ", r.Rule.Cedar))
	if r.Unjudged > 0 {
		fmt.Printf("It was not run to the end on %s, because the shadow rules took too many steps.\n", count(r.Unjudged, "call"))
	}
	if len(r.Samples) == 0 {
		return
	}
	t := newTable("TIME", "GATE", "TENANT", "KEY", "FROM", "AMOUNT", "CALL")
	for _, s := range r.Samples {
		t.row(when(s.Time), cmp.Or(s.Gate, "-"), graphic(s.Tenant), graphic(s.KeyId), graphic(s.Ip), pick(s.Amount != nil, fmt.Sprint(s.GetAmount()), "-"), graphic(s.Method+" "+s.Path))
	}
	t.Flush()
}

// graphic escapes what a terminal might obey. A caller chose a sample's path, and the thief of a gate's key can choose all of it.
func graphic(text string) string {
	quoted := strconv.QuoteToGraphic(text)
	return quoted[1 : len(quoted)-1]
}
