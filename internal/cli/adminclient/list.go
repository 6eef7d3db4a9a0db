package adminclient

import (
	"context"
	"iter"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

const pageSize = 10_000

// A List yields items, fetching pages as they are needed. An error ends it.
type List[Item any] = iter.Seq2[Item, error]

// Collect gathers a whole list.
func Collect[Item any](list List[Item]) (items []Item, err error) {
	for item, err := range list {
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, nil
}

// minVersionKey finds, in a request's context, the version that will do for its page.
type minVersionKey struct{}

// pages fetches each page while the one before is being used. Only the first waits for a proof: the others need only be no older than that.
func pages[Item any, Page interface{ GetNextPageToken() string }](ctx context.Context, items func(Page) []Item, fetch func(ctx context.Context, token string) (Page, error)) List[Item] {
	type fetched struct {
		page Page
		err  error
	}
	return func(yield func(Item, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		next := make(chan fetched, 1)
		start := func(ctx context.Context, token string) {
			page, err := fetch(ctx, token)
			next <- fetched{page, err}
		}
		start(ctx, "")
		for more := true; more; {
			got := <-next
			if got.err != nil {
				yield(*new(Item), got.err)
				return
			}
			if more = got.page.GetNextPageToken() != ""; more {
				go start(context.WithValue(ctx, minVersionKey{}, versionOf(got.page)), got.page.GetNextPageToken())
			}
			for _, item := range items(got.page) {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// versionOf returns a version at which a keeper has all that follows a page, or zero.
func versionOf(page any) uint64 {
	switch page := page.(type) {
	case interface{ GetVersion() uint64 }:
		return page.GetVersion()
	case *tollgatev1.ListAuditResponse:
		if len(page.Records) > 0 {
			return page.Records[0].Version
		}
	}
	return 0
}

// Tenants lists the tenants whose ids begin with prefix, in order.
func (c *Client) Tenants(ctx context.Context, prefix string) List[*tollgatev1.Tenant] {
	return c.Children(ctx, "", prefix)
}

// Children is Tenants for those that have some parent. If that is empty, it lists them all.
func (c *Client) Children(ctx context.Context, parent, prefix string) List[*tollgatev1.Tenant] {
	return pages(ctx, (*tollgatev1.ListTenantsResponse).GetTenants, func(ctx context.Context, token string) (*tollgatev1.ListTenantsResponse, error) {
		return Call(ctx, c, API.ListTenants, &tollgatev1.ListTenantsRequest{PageSize: pageSize, PageToken: token, Prefix: prefix, Parent: parent})
	})
}

// Tenant returns a tenant, or nil if there is none.
func (c *Client) Tenant(ctx context.Context, id string) (*tollgatev1.Tenant, error) {
	answer, err := Call(ctx, c, API.ListTenants, &tollgatev1.ListTenantsRequest{PageSize: 1, Prefix: id})
	if first := answer.GetTenants(); len(first) > 0 && first[0].Id == id { // an id comes before all that begin with it
		return first[0], nil
	}
	return nil, err
}

// Keys lists a tenant's keys, or with no tenant all keys.
func (c *Client) Keys(ctx context.Context, tenant string) List[*tollgatev1.KeyInfo] {
	return pages(ctx, (*tollgatev1.ListKeysResponse).GetKeys, func(ctx context.Context, token string) (*tollgatev1.ListKeysResponse, error) {
		return Call(ctx, c, API.ListKeys, &tollgatev1.ListKeysRequest{PageSize: pageSize, PageToken: token, Tenant: tenant})
	})
}

// Rules lists a tenant's rules. The empty tenant has the rules for every tenant, and nil means all rules.
func (c *Client) Rules(ctx context.Context, tenant *string) List[*tollgatev1.Rule] {
	return pages(ctx, (*tollgatev1.ListRulesResponse).GetRules, func(ctx context.Context, token string) (*tollgatev1.ListRulesResponse, error) {
		return Call(ctx, c, API.ListRules, &tollgatev1.ListRulesRequest{PageSize: pageSize, PageToken: token, Tenant: tenant})
	})
}

// Plans lists the plans.
func (c *Client) Plans(ctx context.Context) List[*tollgatev1.PlanInfo] {
	return pages(ctx, (*tollgatev1.ListPlansResponse).GetPlans, func(ctx context.Context, token string) (*tollgatev1.ListPlansResponse, error) {
		return Call(ctx, c, API.ListPlans, &tollgatev1.ListPlansRequest{PageSize: pageSize, PageToken: token})
	})
}

// Issuers lists the issuers of JWTs.
func (c *Client) Issuers(ctx context.Context) List[*tollgatev1.IssuerInfo] {
	return pages(ctx, (*tollgatev1.ListIssuersResponse).GetIssuers, func(ctx context.Context, token string) (*tollgatev1.ListIssuersResponse, error) {
		return Call(ctx, c, API.ListIssuers, &tollgatev1.ListIssuersRequest{PageSize: pageSize, PageToken: token})
	})
}

// Limits lists a tenant's own limits, or with no tenant those of all tenants.
func (c *Client) Limits(ctx context.Context, tenant string) List[*tollgatev1.Limit] {
	return c.limits(ctx, tenant, false)
}

// LimitsInForce is Limits, with those that the tenant has from its plan.
func (c *Client) LimitsInForce(ctx context.Context, tenant string) List[*tollgatev1.Limit] {
	return c.limits(ctx, tenant, true)
}

func (c *Client) limits(ctx context.Context, tenant string, includePlan bool) List[*tollgatev1.Limit] {
	return pages(ctx, (*tollgatev1.ListLimitsResponse).GetLimits, func(ctx context.Context, token string) (*tollgatev1.ListLimitsResponse, error) {
		return Call(ctx, c, API.ListLimits, &tollgatev1.ListLimitsRequest{PageSize: pageSize, PageToken: token, Tenant: tenant, IncludePlan: includePlan})
	})
}

// Sessions lists the live sessions of a key, by its id, or of all if it is empty.
func (c *Client) Sessions(ctx context.Context, key string) List[*tollgatev1.SessionInfo] {
	return pages(ctx, (*tollgatev1.ListSessionsResponse).GetSessions, func(ctx context.Context, token string) (*tollgatev1.ListSessionsResponse, error) {
		return Call(ctx, c, API.ListSessions, &tollgatev1.ListSessionsRequest{PageSize: pageSize, PageToken: token, Key: key})
	})
}

// Audit lists the audit trail, newest first. An empty tenant or actor matches any. Each
// record comes with at most maxChanges of its changes, or with all if that is zero.
func (c *Client) Audit(ctx context.Context, tenant, actor string, maxChanges uint32) List[*tollgatev1.AuditRecord] {
	return pages(ctx, (*tollgatev1.ListAuditResponse).GetRecords, func(ctx context.Context, token string) (*tollgatev1.ListAuditResponse, error) {
		return Call(ctx, c, API.ListAudit, &tollgatev1.ListAuditRequest{PageToken: token, Tenant: tenant, Actor: actor, MaxChanges: maxChanges})
	})
}

// Tokens lists the admin tokens.
func (c *Client) Tokens(ctx context.Context) List[*tollgatev1.Token] {
	return pages(ctx, (*tollgatev1.ListTokensResponse).GetTokens, func(ctx context.Context, token string) (*tollgatev1.ListTokensResponse, error) {
		return Call(ctx, c, API.ListTokens, &tollgatev1.ListTokensRequest{PageSize: pageSize, PageToken: token})
	})
}

// Filed lists what an operator's files made.
func (c *Client) Filed(ctx context.Context) List[*tollgatev1.Filed] {
	return pages(ctx, (*tollgatev1.ListFiledResponse).GetFiled, func(ctx context.Context, token string) (*tollgatev1.ListFiledResponse, error) {
		return Call(ctx, c, API.ListFiled, &tollgatev1.ListFiledRequest{PageSize: pageSize, PageToken: token})
	})
}

// Webhooks lists the webhooks.
func (c *Client) Webhooks(ctx context.Context) List[*tollgatev1.Webhook] {
	return func(yield func(*tollgatev1.Webhook, error) bool) {
		answer, err := Call(ctx, c, API.ListWebhooks, &tollgatev1.ListWebhooksRequest{})
		if err != nil {
			yield(nil, err)
		}
		for _, w := range answer.GetWebhooks() {
			if !yield(w, nil) {
				return
			}
		}
	}
}
