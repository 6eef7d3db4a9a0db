package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) webhook() *cobra.Command {
	return noun("webhook", "Have events posted to your own servers", c.webhookCreate(), c.webhookDelete(), c.webhookList())
}

func (c *cli) webhookCreate() *cobra.Command {
	w := new(tollgatev1.Webhook)
	request := &tollgatev1.CreateWebhookRequest{Webhook: w}
	cmd := &cobra.Command{
		Use:   "create NAME URL",
		Short: "Post events to an address, and show once the secret that signs them",
		Long: "Post events to an address, and show once the secret that signs them. Any Standard Webhooks library can check the signature.\n" +
			"Each event is sent again until it is answered with 2xx. A private address must be in webhooks.allow_private of every keeper's config.",
		Example:           "  tollgate webhook create siem https://siem.example.com/tollgate\n  tollgate webhook create warnings https://billing.example.com/hooks --kind limit_used",
		Args:              exactly(2),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("after") && request.After == "" {
				return fmt.Errorf("--after: %w", errEmpty)
			}
			w.Name, w.Url = args[0], args[1]
			answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.CreateWebhook, request)
			if adminclient.IsUnknown(err) {
				return fmt.Errorf("%w\nIf `tollgate webhook list` shows %s, nobody has its secret: delete it first", err, w.Name)
			} else if err != nil {
				return err
			} else if c.json {
				return c.printSaved(answer.Version, "", object{"name": w.Name, "secret": answer.Secret})
			}
			fmt.Fprintf(os.Stderr, "saved at version %d: webhook %s\nCopy the secret now. It cannot be shown again.\n", answer.Version, w.Name)
			_, err = fmt.Println(answer.Secret)
			return err
		},
	}
	cmd.Flags().StringSliceVar(&w.Kinds, "kind", nil, "only these `kinds`, with commas between: "+eventKinds)
	cmd.Flags().StringVar(&request.After, "after", "", "begin after the event with this `cursor`, in place of now")
	c.tenantFlag(cmd, &w.Tenant, "only this tenant's events, as its own token sees them")
	return cmd
}

func (c *cli) webhookDelete() *cobra.Command {
	return &cobra.Command{
		Use:               "delete NAME",
		Short:             "Delete a webhook",
		Example:           "  tollgate webhook delete siem",
		Args:              exactly(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.DeleteWebhook, &tollgatev1.DeleteWebhookRequest{Name: args[0]})
			if err != nil {
				return err
			}
			return c.printSaved(answer.Version, "deleted the webhook "+args[0], nil)
		},
	}
}

func (c *cli) webhookList() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List webhooks, and how far behind each is",
		Example: "  tollgate webhook list",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return printList(c, c.admin.Webhooks(cmd.Context()), 0, []any{"NAME", "URL", "TENANT", "KINDS", "BEHIND", "STATE"}, func(w *tollgatev1.Webhook) []any {
				state := pick(w.Failure == "", "ok", "failing since "+when(w.FailingSince)+": "+w.Failure)
				return []any{w.Name, w.Url, cmp.Or(w.Tenant, "all"), cmp.Or(strings.Join(w.Kinds, ","), "all"), w.Behind, state}
			})
		},
	}
}
