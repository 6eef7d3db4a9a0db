package adminclient

import (
	"context"
	"iter"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

const pageSize = 1000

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

func pages[Item any, Page interface{ GetNextPageToken() string }](items func(Page) []Item, fetch func(token string) (Page, error)) List[Item] {
	return func(yield func(Item, error) bool) {
		for token, more := "", true; more; more = token != "" {
			page, err := fetch(token)
			if err != nil {
				yield(*new(Item), err)
				return
			}
			for _, item := range items(page) {
				if !yield(item, nil) {
					return
				}
			}
			token = page.GetNextPageToken()
		}
	}
}

// Tenants lists the tenants whose ids begin with prefix, in order.
func (c *Client) Tenants(ctx context.Context, prefix string) List[*tollgatev1.Tenant] {
	return pages((*tollgatev1.ListTenantsResponse).GetTenants, func(token string) (*tollgatev1.ListTenantsResponse, error) {
		return Call(ctx, c, API.ListTenants, &tollgatev1.ListTenantsRequest{PageSize: pageSize, PageToken: token, Prefix: prefix})
	})
}

// Tenant returns a tenant, or nil if there is none.
func (c *Client) Tenant(ctx context.Context, id string) (*tollgatev1.Tenant, error) {
	for tenant, err := range c.Tenants(ctx, id) {
		if err != nil || tenant.Id == id {
			return tenant, err
		}
		break // an id comes before all that begin with it
	}
	return nil, nil
}

// Keys lists a tenant's keys, or with no tenant all keys.
func (c *Client) Keys(ctx context.Context, tenant string) List[*tollgatev1.KeyInfo] {
	return pages((*tollgatev1.ListKeysResponse).GetKeys, func(token string) (*tollgatev1.ListKeysResponse, error) {
		return Call(ctx, c, API.ListKeys, &tollgatev1.ListKeysRequest{PageSize: pageSize, PageToken: token, Tenant: tenant})
	})
}

// Rules lists a tenant's rules. The empty tenant has the rules for every tenant, and nil means all rules.
func (c *Client) Rules(ctx context.Context, tenant *string) List[*tollgatev1.Rule] {
	return pages((*tollgatev1.ListRulesResponse).GetRules, func(token string) (*tollgatev1.ListRulesResponse, error) {
		return Call(ctx, c, API.ListRules, &tollgatev1.ListRulesRequest{PageSize: pageSize, PageToken: token, Tenant: tenant})
	})
}

// Plans lists the plans.
func (c *Client) Plans(ctx context.Context) List[*tollgatev1.PlanInfo] {
	return pages((*tollgatev1.ListPlansResponse).GetPlans, func(token string) (*tollgatev1.ListPlansResponse, error) {
		return Call(ctx, c, API.ListPlans, &tollgatev1.ListPlansRequest{PageSize: pageSize, PageToken: token})
	})
}

// Issuers lists the issuers of JWTs.
func (c *Client) Issuers(ctx context.Context) List[*tollgatev1.IssuerInfo] {
	return pages((*tollgatev1.ListIssuersResponse).GetIssuers, func(token string) (*tollgatev1.ListIssuersResponse, error) {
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
	return pages((*tollgatev1.ListLimitsResponse).GetLimits, func(token string) (*tollgatev1.ListLimitsResponse, error) {
		return Call(ctx, c, API.ListLimits, &tollgatev1.ListLimitsRequest{PageSize: pageSize, PageToken: token, Tenant: tenant, IncludePlan: includePlan})
	})
}

// Sessions lists the live sessions of a key, by its id, or of all if it is empty.
func (c *Client) Sessions(ctx context.Context, key string) List[*tollgatev1.SessionInfo] {
	return pages((*tollgatev1.ListSessionsResponse).GetSessions, func(token string) (*tollgatev1.ListSessionsResponse, error) {
		return Call(ctx, c, API.ListSessions, &tollgatev1.ListSessionsRequest{PageSize: pageSize, PageToken: token, Key: key})
	})
}

// Audit lists the audit trail, newest first. An empty tenant or actor matches any. Each
// record comes with at most maxChanges of its changes, or with all if that is zero.
func (c *Client) Audit(ctx context.Context, tenant, actor string, maxChanges uint32) List[*tollgatev1.AuditRecord] {
	return pages((*tollgatev1.ListAuditResponse).GetRecords, func(token string) (*tollgatev1.ListAuditResponse, error) {
		return Call(ctx, c, API.ListAudit, &tollgatev1.ListAuditRequest{PageToken: token, Tenant: tenant, Actor: actor, MaxChanges: maxChanges})
	})
}

// Tokens lists the admin tokens.
func (c *Client) Tokens(ctx context.Context) List[*tollgatev1.Token] {
	return pages((*tollgatev1.ListTokensResponse).GetTokens, func(token string) (*tollgatev1.ListTokensResponse, error) {
		return Call(ctx, c, API.ListTokens, &tollgatev1.ListTokensRequest{PageSize: pageSize, PageToken: token})
	})
}
