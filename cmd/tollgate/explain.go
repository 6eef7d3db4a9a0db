package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/api/cost"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy"
)

func (c *cli) explain() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain KEY METHOD URI",
		Short: "Say how a call would be decided, and by which rule",
		Long: `Say how a call would be decided now, and by which rule or limit. No quota is spent.
KEY is a key's id or a generated key; for any other key add --raw. For a call with no key, leave it out and add --anonymous.

For a call that was refused in the past, use "tollgate why".`,
		Example: "  tollgate explain \"$KEY\" DELETE /v1/charges/42\n  tollgate explain " + exampleID +
			" POST /v1/charges --ip 10.1.2.3 --amount 5000 --attr currency=eur",
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	call, keys, f := new(tollgatev1.ExplainRequest), c.newKeyReader(cmd), cmd.Flags()
	f.StringVar(&call.Ip, "ip", "127.0.0.1", "the caller's address")
	f.StringVar(&call.Host, "host", "", "the call's host")
	f.StringVar(&call.SessionId, "session", "", "a session's id or token")
	call.Attrs = map[string]string{}
	f.Var(attributes(call.Attrs), "attr", "a fact for rules, as `NAME=VALUE`; may be repeated")
	amount := new(int64)
	costText := f.String("cost", "", "the call's Tollgate-Cost, such as 5 or tokens=1200")
	f.Var((*signedDecimal)(amount), "amount", "the call's amount")
	f.BoolVar(&call.Anonymous, "anonymous", false, "the call has no key")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if call.Anonymous {
			return exactly(2)(cmd, args)
		}
		return exactly(3)(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var key string
		if !call.Anonymous {
			key, args = args[0], args[1:]
			if call.KeyId, err = keys.id(cmd.Context(), key); err != nil {
				return err
			}
		}
		call.Method, call.Uri = strings.ToUpper(args[0]), args[1]
		if f.Changed("amount") {
			call.Amount = amount
		}
		if f.Changed("cost") {
			if err := setCost(call, *costText); err != nil {
				return fmt.Errorf("--cost: %w", err)
			}
		}
		if id, _, ok := policy.ParseSessionToken([]byte(call.SessionId)); ok {
			call.SessionId = id.String()
		} else if len(call.SessionId) > 2*policy.IDSize {
			return errors.New("that is neither a session's id nor its whole token") // and may hold its secret
		}
		answer, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.Explain, call)
		if call.Sha256 = sumToSettle(answer.GetKey(), key); call.Sha256 != "" {
			answer, err = adminclient.Call(cmd.Context(), c.admin, adminclient.API.Explain, call)
		}
		if err != nil {
			return err
		}
		return c.print(answer, "%s", explanation(answer))
	}
	return cmd
}

func setCost(call *tollgatev1.ExplainRequest, text string) error {
	var given cost.Cost
	err := given.Parse([]byte(text))
	if call.Meters = map[string]int64{}; given.HasUnits {
		call.Cost = &given.Units
	}
	for _, item := range given.Meters {
		call.Meters[string(item.Name)] = item.Units
	}
	return err
}

func explanation(e *tollgatev1.ExplainResponse) string {
	text := fmt.Sprintf("%s (%s) at version %d\n%s", e.Decision, strings.TrimSpace(fmt.Sprint(e.Status, " ", e.Reason)), e.Version, e.Summary)
	if k := e.Key.GetKey(); k.GetTenant() != "" {
		text += "\n\n" + describeKey(k)
	}
	if r := e.Rule; r != nil {
		text += "\n" + describeRule(r)
	}
	for _, r := range e.ShadowRules {
		text += "\nthe answer would change with the " + describeRule(r)
	}
	for _, l := range e.Limits {
		name := policy.NameFor(e.Tenant.GetId(), l)
		text += fmt.Sprintf("\nlimit %s: %s", name, manifest.DescribeLimit(l))
		for _, w := range e.Windows {
			if w.Name == name && w.Balance != nil {
				text += "; " + describeLeft(*w.Balance)
			} else if w.Name == name && w.Burst != 0 {
				text += fmt.Sprintf("; %d left", w.InBucket)
			} else if w.Name == name {
				text += fmt.Sprintf("; %d %s", w.Spent, pick(w.Open, "open", "spent"))
			}
		}
	}
	return text
}
