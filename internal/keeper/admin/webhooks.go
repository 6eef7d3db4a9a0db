package admin

import (
	"context"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/keeper/webhook"
)

func eventsCommand(c *nodev1.EventsCommand) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_Events{Events: c}}
}

// CreateWebhook makes a webhook. No other answer has its secret.
func (s *Service) CreateWebhook(ctx context.Context, req *connect.Request[v1.CreateWebhookRequest]) (*connect.Response[v1.CreateWebhookResponse], error) {
	w := req.Msg.Webhook
	if !isWebhookName(w.GetName()) {
		return nil, invalid("webhook.name: write 1 to 64 letters, digits and . - _ @")
	} else if err := webhook.CheckAddress(w.Url, s.Keeper.Webhooks); err != nil {
		return nil, invalid("webhook.url: %w", err)
	} else if err := checkKinds("webhook.kinds", w.Kinds); err != nil {
		return nil, err
	} else if w.Cursor != "" {
		return nil, invalid("webhook.cursor: the keeper sets it, so give the cursor to begin from as after")
	}
	row := &nodev1.WebhookRow{Secret: webhook.NewSecret(), Webhook: &v1.Webhook{Name: w.Name, Url: w.Url, Tenant: w.Tenant, Kinds: w.Kinds, Cursor: req.Msg.After}}
	r, err := s.commit(ctx, eventsCommand(&nodev1.EventsCommand{CreateWebhook: row}))
	return respond(&v1.CreateWebhookResponse{Secret: row.Secret, Version: r.Version}, err)
}

// DeleteWebhook deletes a webhook.
func (s *Service) DeleteWebhook(ctx context.Context, req *connect.Request[v1.DeleteWebhookRequest]) (*connect.Response[v1.DeleteWebhookResponse], error) {
	if !isWebhookName(req.Msg.Name) {
		return nil, invalid("name: write the webhook's name")
	}
	r, err := s.commit(ctx, eventsCommand(&nodev1.EventsCommand{DeleteWebhook: req.Msg.Name}))
	return respond(&v1.DeleteWebhookResponse{Version: r.Version}, err)
}

// ListWebhooks lists the webhooks, and how their deliveries are going.
func (s *Service) ListWebhooks(ctx context.Context, _ *connect.Request[v1.ListWebhooksRequest]) (*connect.Response[v1.ListWebhooksResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.ListWebhooksResponse)
	return respond(r, s.read(func(v *store.View) {
		for _, row := range v.Webhooks() {
			if callerOf(ctx).role != roleAdmin {
				row.Webhook.Url = store.OriginOf(row.Webhook.Url)
			}
			r.Webhooks = append(r.Webhooks, row.Webhook)
		}
	}))
}

func isWebhookName(s string) bool { return isTokenName(s) && !webhook.IsSecret(s) }

// DeliverWebhooks posts events while this keeper leads, until ctx ends.
func (s *Service) DeliverWebhooks(ctx context.Context, poster *webhook.Poster) {
	d := webhook.Deliverer{
		Store: s.Store, Events: shownEvents, Poster: poster, Logger: s.Logger,
		Leads: func() bool { return s.Log.RecentStatus().Leader == s.Keeper.Name && s.isCurrent() },
		Save: func(ctx context.Context, w *v1.Webhook) error {
			_, err := s.commit(asKeeper(ctx), eventsCommand(&nodev1.EventsCommand{Delivered: w}))
			return err
		},
	}
	d.Run(ctx, s.Metrics)
}
