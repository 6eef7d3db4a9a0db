package admin

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
	// maxOperatorsPage spares an operator who is far away most of the round trips of a long list.
	maxOperatorsPage = 10_000
)

type pageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

// servePage calls list for the page asked for, and sets the token of the next. A page waits for a proof, which takes a
// round trip between regions, unless its caller has said which version will do.
func (s *Service) servePage(ctx context.Context, req pageRequest, nextToken *string, list func(*store.View, store.Page) (next []byte)) error {
	from, err := base64.RawURLEncoding.DecodeString(req.GetPageToken())
	if err != nil {
		return invalid("pageToken: give the nextPageToken of the page before")
	}
	who := callerOf(ctx)
	if _, version := s.Store.Tail().Latest(); who.minVersion == 0 || version < who.minVersion || !s.isCurrent() {
		if err := s.prove(ctx); err != nil {
			return err
		}
	}
	p := store.Page{From: from, Size: who.pageSize(req.GetPageSize())}
	return s.scan(ctx, func(v *store.View) error {
		*nextToken = base64.RawURLEncoding.EncodeToString(list(v, p))
		return nil
	})
}

func (who caller) pageSize(asked uint32) int {
	if who.role == roleTenant {
		asked = min(asked, maxPageSize)
	}
	return int(min(cmp.Or(asked, defaultPageSize), maxOperatorsPage))
}

// scan is for a read that may take long. It waits for its turn, and stops if the client hangs up.
func (s *Service) scan(ctx context.Context, use func(*store.View) error) error {
	release, err := awaitSlowWork(ctx, s.pools.workersOf(callerOf(ctx)).scans)
	if err != nil {
		return failure(connect.CodeUnavailable, "%s is busy with other reads: try again, or ask another keeper", s.Keeper.Name)
	}
	defer release()
	if err := s.reauthorize(ctx, ""); err != nil { // its token may have been revoked while it waited
		return err
	}
	return s.Store.ViewUntil(ctx, use)
}

// ListTenants lists tenants by id.
func (s *Service) ListTenants(ctx context.Context, req *connect.Request[v1.ListTenantsRequest]) (*connect.Response[v1.ListTenantsResponse], error) {
	r, who := new(v1.ListTenantsResponse), callerOf(ctx)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		if parent := req.Msg.Parent; who.role != roleTenant && parent != "" {
			r.Tenants, next = v.Children(parent, req.Msg.Prefix, p)
		} else if who.role != roleTenant {
			r.Tenants, next = v.Tenants(req.Msg.Prefix, p)
		} else if own := v.Tenant(who.tenant); own != nil && strings.HasPrefix(own.Id, req.Msg.Prefix) && (parent == "" || parent == own.GetParent()) {
			r.Tenants = []*v1.Tenant{own}
		}
		return next
	}))
}

// ListFiled lists what files made.
func (s *Service) ListFiled(ctx context.Context, req *connect.Request[v1.ListFiledRequest]) (*connect.Response[v1.ListFiledResponse], error) {
	r := new(v1.ListFiledResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		r.Filed, next = v.Filed(p)
		return next
	}))
}

// ListKeys lists keys by id.
func (s *Service) ListKeys(ctx context.Context, req *connect.Request[v1.ListKeysRequest]) (*connect.Response[v1.ListKeysResponse], error) {
	tenant, err := callerOf(ctx).tenantToRead(req.Msg.Tenant)
	if err != nil {
		return nil, err
	}
	r := new(v1.ListKeysResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		r.Keys, next = v.Keys(tenant, p)
		s.addLastUse(r.Keys...)
		return next
	}))
}

// GetKey returns one key.
func (s *Service) GetKey(ctx context.Context, req *connect.Request[v1.GetKeyRequest]) (*connect.Response[v1.GetKeyResponse], error) {
	id, err := policy.ParseKeyID(req.Msg.Id)
	if err != nil {
		return nil, invalid("id: %w", err)
	}
	half, err := secondHalfOf(id, req.Msg.Sha256)
	if err != nil {
		return nil, err
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.GetKeyResponse)
	return respond(r, s.Store.View(func(v *store.View) error {
		r.Key, r.Version = v.KeyWithHalf(id[:], half), v.Head.Version
		if r.Key == nil || !callerOf(ctx).maySee(r.Key) {
			return failure(connect.CodeNotFound, "there is no key %s at version %d", id, r.Version)
		}
		s.addLastUse(r.Key)
		r.OwnExpiry = v.OwnExpiry(id[:])
		return nil
	}))
}

// secondHalfOf returns what a request's sha256 adds to a key's id, or nil if it has none.
func secondHalfOf(id policy.KeyID, sha256 string) ([]byte, error) {
	if sha256 == "" {
		return nil, nil
	}
	sum, err := hex.DecodeString(sha256)
	if err != nil || len(sum) != 2*policy.IDSize || policy.KeyID(sum) != id {
		return nil, invalid("sha256: give all 64 hex digits of the key's SHA-256, which begin with its id")
	}
	return sum[policy.IDSize:], nil
}

// FindUnknownKeys tells which of some ids name no key that the caller may see.
func (s *Service) FindUnknownKeys(ctx context.Context, req *connect.Request[v1.FindUnknownKeysRequest]) (*connect.Response[v1.FindUnknownKeysResponse], error) {
	if len(req.Msg.Ids) > maxPageSize {
		return nil, invalid("ids: there are %d, and may be %d", len(req.Msg.Ids), maxPageSize)
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.FindUnknownKeysResponse)
	find := func(v *store.View) error {
		r.Version = v.Head.Version
		for i, text := range req.Msg.Ids {
			id, err := hex.DecodeString(text)
			if err != nil || len(id) != policy.IDSize && len(text) != policy.IDPrefixDigits {
				return invalid("ids[%d]: write the 32 hex digits of a key's id, or the first %d", i, policy.IDPrefixDigits)
			}
			if !v.HasKeyUnder(id, callerOf(ctx).tenant) {
				r.Positions = append(r.Positions, uint32(i))
			} else if len(id) == policy.IDSize && callerOf(ctx).role != roleTenant && v.IsPutByTenant(id) {
				r.PutByTenants = append(r.PutByTenants, uint32(i))
			}
		}
		return nil
	}
	if len(req.Msg.Ids) <= fewIDs { // a revocation may be waiting for this, so it must not wait for scans
		return respond(r, s.Store.View(find))
	}
	return respond(r, s.scan(ctx, find))
}

// ListRules lists rules by tenant and id.
func (s *Service) ListRules(ctx context.Context, req *connect.Request[v1.ListRulesRequest]) (*connect.Response[v1.ListRulesResponse], error) {
	tenant := req.Msg.Tenant
	own, err := callerOf(ctx).tenantToRead(req.Msg.GetTenant())
	if err != nil {
		return nil, err
	} else if tenant == nil && own != "" { // a tenant may still ask for the rules that bind everyone
		tenant = &own
	}
	r := new(v1.ListRulesResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		r.Rules, next = v.Rules(tenant, p)
		for _, rule := range r.Rules {
			callerOf(ctx).redact(rule)
		}
		return next
	}))
}

// ListLimits lists limits by tenant and name.
func (s *Service) ListLimits(ctx context.Context, req *connect.Request[v1.ListLimitsRequest]) (*connect.Response[v1.ListLimitsResponse], error) {
	tenant, err := callerOf(ctx).tenantToRead(req.Msg.Tenant)
	if err != nil {
		return nil, err
	}
	r := new(v1.ListLimitsResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		r.Limits, next = v.Limits(tenant, p)
		if req.Msg.IncludePlan && len(p.From) == 0 {
			r.Limits = append(v.PlanLimits(tenant), r.Limits...)
		}
		return next
	}))
}

// ListReservedScopes lists the scopes that only an operator may give.
func (s *Service) ListReservedScopes(ctx context.Context, _ *connect.Request[v1.ListReservedScopesRequest]) (*connect.Response[v1.ListReservedScopesResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.ListReservedScopesResponse)
	return respond(r, s.Store.View(func(v *store.View) error {
		r.Scopes, r.Version = v.ReservedScopes(), v.Head.Version
		return nil
	}))
}

// ListSessions lists live sessions by expiry.
func (s *Service) ListSessions(ctx context.Context, req *connect.Request[v1.ListSessionsRequest]) (*connect.Response[v1.ListSessionsResponse], error) {
	var key []byte
	if req.Msg.Key != "" {
		id, err := policy.ParseKeyID(req.Msg.Key)
		if err != nil {
			return nil, invalid("key: %w", err)
		}
		key = id[:]
	}
	r := new(v1.ListSessionsResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Version = v.Head.Version
		r.Sessions, next = v.Sessions(key, time.Unix(0, s.Clock.Now().Wall), p)
		return next
	}))
}

// ListAudit lists the audit trail, newest first.
func (s *Service) ListAudit(ctx context.Context, req *connect.Request[v1.ListAuditRequest]) (*connect.Response[v1.ListAuditResponse], error) {
	query := store.AuditQuery{Tenant: req.Msg.Tenant, Actor: req.Msg.Actor, MaxChanges: int(req.Msg.MaxChanges)}
	r := new(v1.ListAuditResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Records, next = v.Audit(query, p)
		for _, record := range r.Records {
			for _, c := range slices.Concat(record.Changes, record.Replaced) {
				hideSecretKeys(c.GetPutIssuer())
			}
		}
		return next
	}))
}
