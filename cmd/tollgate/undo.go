package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

func (c *cli) undo() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undo VERSION",
		Short: "Reverse an edit with a new one",
		Long: `Reverse an edit with a new one, and show that. VERSION is the one that "saved at version" or "tollgate audit" gave.

Nothing is undone if a later change has touched any of the same things. A revocation is never undone.
A key cannot be deleted, so one that the edit created expires instead.`,
		Example:           "  tollgate undo 4182\n  tollgate undo 4182 --dry-run",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only show the reverse edit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		version, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return errors.New("a version is a whole number: `tollgate audit` lists them")
		}
		c.id = cmp.Or(c.id, strings.ToLower(rand.Text()))
		send := adminclient.Write[tollgatev1.UndoRequest, tollgatev1.UndoResponse]
		if *dryRun {
			send = adminclient.Call
		}
		answer, err := send(cmd.Context(), c.admin, adminclient.API.Undo, &tollgatev1.UndoRequest{Version: version, Id: c.id, DryRun: *dryRun})
		if err != nil {
			return err
		}
		return c.printUndo(answer)
	}
	return c.repeatable(cmd)
}

func (c *cli) printUndo(answer *tollgatev1.UndoResponse) error {
	old, changes := answer.Undone, []any{}
	text := fmt.Sprintf("Version %d was made by %s at %s (%s). Its reverse is:", old.GetVersion(), old.GetActor(), when(old.GetTime()), old.GetSummary())
	if old.GetTime() == nil {
		text = "This undo was saved earlier, and the audit trail no longer has the edit that it reversed."
	}
	for _, change := range answer.Changes {
		text, changes = text+"\n"+indent("    ", describeChange(change)), append(changes, asJSON(change))
	}
	if !c.json {
		fmt.Println(visible(text))
	}
	more := object{"undone": asJSON(old), "changes": changes}
	c.warnings = answer.Warnings
	if answer.Version == 0 {
		c.warn(more, c.warnings)
		return c.print(more, "nothing was changed, because this is a dry run")
	}
	return c.printSaved(answer.Version, fmt.Sprintf("version %d is undone", old.GetVersion()), more)
}

func describeChange(change *tollgatev1.Change) string {
	switch c := change.Kind.(type) {
	case *tollgatev1.Change_PutTenant:
		return fmt.Sprintf("put tenant %s: allow by default: %t, plan: %s", c.PutTenant.Id, c.PutTenant.AllowByDefault, cmp.Or(c.PutTenant.GetPlan(), "none")) +
			pick(c.PutTenant.Anonymous == nil, "", fmt.Sprint(", anonymous: ", c.PutTenant.GetAnonymous())) +
			pick(c.PutTenant.Home == nil, "", ", home: "+cmp.Or(c.PutTenant.GetHome(), "none")) +
			pick(c.PutTenant.Parent == nil, "", ", parent: "+cmp.Or(c.PutTenant.GetParent(), "none"))
	case *tollgatev1.Change_CancelGrant:
		return fmt.Sprintf("cancel the grant %s to %s/%s", c.CancelGrant.Id, c.CancelGrant.Tenant, c.CancelGrant.Limit)
	case *tollgatev1.Change_PutIssuer:
		return "put issuer " + c.PutIssuer.Id + "\n" + indent("    ", manifest.DescribeIssuer(c.PutIssuer))
	case *tollgatev1.Change_DeleteIssuer:
		return "delete issuer " + c.DeleteIssuer.Id
	case *tollgatev1.Change_SuspendTenant:
		return "suspend tenant " + c.SuspendTenant.Id
	case *tollgatev1.Change_ResumeTenant:
		return "resume tenant " + c.ResumeTenant.Id
	case *tollgatev1.Change_PutKey:
		return "put " + describeKey(c.PutKey)
	case *tollgatev1.Change_ExpireKey:
		return "key " + c.ExpireKey.Id + " expires " + when(c.ExpireKey.ExpiresAt)
	case *tollgatev1.Change_PutRule:
		return "put " + describeRule(c.PutRule)
	case *tollgatev1.Change_DeleteRule:
		return "delete rule " + cmp.Or(c.DeleteRule.Tenant, manifest.Everyone) + "/" + c.DeleteRule.Id
	case *tollgatev1.Change_PutLimit:
		return "put limit " + c.PutLimit.Tenant + "/" + c.PutLimit.Name + ": " + manifest.DescribeLimit(c.PutLimit)
	case *tollgatev1.Change_DeleteLimit:
		return "delete limit " + c.DeleteLimit.Tenant + "/" + c.DeleteLimit.Name
	case *tollgatev1.Change_PutPlan:
		text := "put plan " + c.PutPlan.Id + pick(c.PutPlan.Home == "", "", ", with its home in "+c.PutPlan.Home)
		for _, l := range c.PutPlan.Limits {
			text += "\n    limit " + l.Name + ": " + manifest.DescribeLimit(l)
		}
		return text
	case *tollgatev1.Change_DeletePlan:
		return "delete plan " + c.DeletePlan.Id
	case *tollgatev1.Change_ReserveScope:
		return "reserve scope " + c.ReserveScope.Scope
	case *tollgatev1.Change_ReleaseScope:
		return "release scope " + c.ReleaseScope.Scope
	}
	return protojson.Format(change) // of a newer keeper
}
