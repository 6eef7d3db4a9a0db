package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

func (c *cli) why() *cobra.Command {
	return &cobra.Command{
		Use:   "why ID",
		Short: "Say why a past call was refused, and which change caused it",
		Long: `Say why a past call was refused. ID is the Tollgate-Decision-Id of its 401, 403 or 429.
The rule or the limit is shown as it was then, even if it has since been changed or deleted.`,
		Example:           "  tollgate why azxH9q0yJ1lPXJ3n5Zr2cQm8VdT0bWk7uYsE4fA6hGiLoN1xC9pRzK3vM5tDwB8eSjU2aFq",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			answer, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.Why, &tollgatev1.WhyRequest{Id: args[0]})
			if err != nil {
				return err
			}
			return c.print(answer, "%s", describeRefusal(answer))
		},
	}
}

func describeRefusal(w *tollgatev1.WhyResponse) string {
	text := fmt.Sprintf("%s (%d %s) at version %d, %s", w.Decision, w.Status, w.Reason, w.Version, when(w.Time))
	if w.Gate != "" {
		text += ", by " + w.Gate
	}
	text += "\n" + w.Summary
	if w.Key != nil {
		text += "\n\n" + describeKey(w.Key)
	}
	if w.Rule != nil {
		text += "\n" + describeRule(w.Rule)
	}
	for _, l := range w.Limits {
		text += "\nlimit " + pick(l.OfParent, policy.ParentPrefix, "") + l.Limit.GetName() + ": " + manifest.DescribeLimit(l.Limit)
	}
	return text + describeCauses("Before the call:", w.Causes) + describeCauses("Since the call:", w.Since)
}

func describeKey(k *tollgatev1.Key) string {
	if jwt.IsPrincipal(k.Id) {
		return fmt.Sprintf("JWT of %s, for tenant %q", k.Id, k.Tenant) // a token may name any text
	}
	text := "key " + k.Id
	if k.Name != "" {
		text += fmt.Sprintf(" (%q)", k.Name)
	}
	if k.Tenant != "" {
		text += fmt.Sprintf(" of %s, scopes %q, expires %s", k.Tenant, k.Scopes, when(k.ExpiresAt))
	}
	return text
}

func describeRule(r *tollgatev1.Rule) string {
	return fmt.Sprintf("%s %s/%s\n%s", pick(r.Shadow, "shadow rule", "rule"), cmp.Or(r.Tenant, manifest.Everyone), r.Id, indent("    ", r.Cedar))
}

func describeCauses(title string, causes []*tollgatev1.Cause) (text string) {
	for _, c := range causes {
		text += fmt.Sprintf("\n    version %d: %s", c.Version, c.What)
		if c.Actor != "" {
			text += fmt.Sprintf(", by %s at %s", c.Actor, when(c.Time))
		}
	}
	return pick(text == "", "", "\n\n"+title+text)
}
