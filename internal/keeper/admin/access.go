package admin

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

const (
	roleRead   = v1.Role_ROLE_READ
	roleRevoke = v1.Role_ROLE_REVOKE
	roleTenant = v1.Role_ROLE_TENANT
	roleOnCall = v1.Role_ROLE_ON_CALL
	roleAdmin  = v1.Role_ROLE_ADMIN
)

// openTo names the roles that may call each method. An admin may call every method, and nobody else may
// call one that is not listed. The on-call role may call whatever a reader or a revoker may.
var openTo = map[string][]v1.Role{
	rpc.AdminServiceWhoAmIProcedure:             {roleRead, roleRevoke, roleTenant},
	rpc.AdminServiceStatusProcedure:             {roleRead, roleRevoke},
	rpc.AdminServiceApplyProcedure:              {roleRevoke, roleTenant},
	rpc.AdminServiceDryRunProcedure:             {roleRead, roleTenant},
	rpc.AdminServiceEnforceProcedure:            {roleRevoke, roleTenant},
	rpc.AdminServiceExplainProcedure:            {roleRead, roleTenant},
	rpc.AdminServiceWhyProcedure:                {roleRead, roleTenant},
	rpc.AdminServiceUndoProcedure:               {roleTenant},
	rpc.AdminServiceGetKeyProcedure:             {roleRead, roleRevoke, roleTenant},
	rpc.AdminServiceFindUnknownKeysProcedure:    {roleRead, roleRevoke, roleTenant},
	rpc.AdminServiceListTenantsProcedure:        {roleRead, roleTenant},
	rpc.AdminServiceListKeysProcedure:           {roleRead, roleTenant},
	rpc.AdminServiceListRulesProcedure:          {roleRead, roleTenant},
	rpc.AdminServiceListLimitsProcedure:         {roleRead, roleTenant},
	rpc.AdminServiceListPlansProcedure:          {roleRead, roleTenant},
	rpc.AdminServiceListIssuersProcedure:        {roleRead, roleRevoke},
	rpc.AdminServiceListReservedScopesProcedure: {roleRead, roleTenant},
	rpc.AdminServiceQuotaProcedure:              {roleRead, roleTenant},
	rpc.AdminServiceListUsageProcedure:          {roleRead, roleTenant},
	rpc.AdminServiceTrafficProcedure:            {roleRead},
	rpc.AdminServiceShadowRulesProcedure:        {roleRead, roleTenant},
	rpc.AdminServiceListSessionsProcedure:       {roleRead},
	rpc.AdminServiceListAuditProcedure:          {roleRead},
	rpc.AdminServiceListEventsProcedure:         {roleRead, roleTenant},
	rpc.AdminServiceListWebhooksProcedure:       {roleRead},
	rpc.AdminServiceListFiledProcedure:          {roleRead},
	rpc.AdminServiceListTokensProcedure:         {roleRead},
}

// A caller is whoever made a request.
type caller struct {
	actor  string // as the audit trail names it: "root", "token:NAME" or "oidc:SUBJECT"
	role   v1.Role
	tenant string // set only with roleTenant
	token  []byte // the hash of a named token; nil for any other caller
	secret string // as it was presented, so that it can be checked again later in the request

	provesKeys bool      // as its named token has it
	expires    time.Time // of an ID token; zero for any other caller

	minVersion uint64 // from Tollgate-Min-Version, or zero

	// doneReading lets the caller's next request be read. Call it once this one is decoded; a second call does nothing.
	doneReading func()
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// asKeeper returns a context for what this keeper does in its own name.
func asKeeper(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerKey{}, caller{actor: "keeper", role: roleAdmin})
}

func errToken() error {
	return failure(connect.CodeUnauthenticated, "send a valid admin token, as `Authorization: Bearer TOKEN`")
}

func forbidden(format string, args ...any) error {
	return failure(connect.CodePermissionDenied, format, args...)
}

// authorize finds who is calling, and whether that role may call the method. If not, it still says who it was.
func (s *Service) authorize(r *http.Request) (caller, error) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		disownConnection(r.Context())
		return caller{}, errToken()
	}
	who, err := s.identify(r.Context(), secret, r.URL.Path == rpc.AdminServiceStatusProcedure)
	if err != nil {
		disownConnection(r.Context())
		return caller{}, err
	}
	claimConnection(r.Context(), who, s.mortalOf(who, secret))
	who.secret = secret
	who.minVersion, _ = strconv.ParseUint(r.Header.Get("Tollgate-Min-Version"), 10, 64) // without one, a list waits for a proof
	if !who.mayCall(r.URL.Path) {
		return who, forbidden("%s has %s, which may not do this", who.actor, who.role)
	}
	return who, nil
}

func (who caller) mayCall(procedure string) bool {
	roles := openTo[procedure]
	if who.role == roleOnCall {
		return slices.Contains(roles, roleRead) || slices.Contains(roles, roleRevoke)
	}
	return who.role == roleAdmin || slices.Contains(roles, who.role)
}

// reauthorize fails if the caller's token has ended since its request was authorized. That is done on
// the headers, and the sender may hold the body back for as long as it likes.
func (s *Service) reauthorize(ctx context.Context, procedure string) error {
	_, err := s.identify(ctx, callerOf(ctx).secret, procedure == rpc.AdminServiceStatusProcedure)
	return err
}

// reauthorizing is the interceptor that calls reauthorize, once a request's body has been read.
func (s *Service) reauthorizing(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if req.Spec().Procedure != rpc.AdminServiceApplyProcedure { // Apply calls it later, once it has hashed its changes
			callerOf(ctx).doneReading()
		}
		if err := s.reauthorize(ctx, req.Spec().Procedure); err != nil {
			return nil, err
		}
		return next(ctx, req)
	}
}

// identify finds whose secret it is. A named token is believed only if the keeper's state is current, so that
// its revocation holds within 2 s, as a key's does. mayBeStale waives that for Status, which is needed most
// when the keeper is cut off.
func (s *Service) identify(ctx context.Context, secret string, mayBeStale bool) (caller, error) {
	hash := sha256.Sum256([]byte(secret))
	root, _ := hex.DecodeString(s.Keeper.AdminTokenSHA256)
	switch {
	case subtle.ConstantTimeCompare(hash[:], root) == 1:
		if s.hasReplacedRootToken() {
			return caller{}, errReplacedRoot()
		}
		return caller{actor: rootActor, role: roleAdmin}, nil
	case !strings.HasPrefix(secret, tokenPrefix):
		return s.oidc.identify(ctx, secret)
	}
	trusted := mayBeStale || s.isCurrent() // asked first, so that the proof covers the state that is read
	who, err := s.callerWithToken(hash[:])
	if err == nil && trusted {
		return who, nil
	}
	release, err := s.pools.unproven.Acquire(ctx, who.principal()) // unknown tokens share the empty name
	if err != nil {
		return caller{}, failure(connect.CodeUnavailable, "%s has too many requests whose tokens it has yet to check: ask another keeper", s.Keeper.Name)
	}
	defer release()
	if err := s.prove(ctx); err != nil { // it may have been made a moment ago, in another region
		return caller{}, err
	}
	return s.callerWithToken(hash[:])
}

func (s *Service) callerWithToken(hash []byte) (caller, error) {
	var t *v1.Token
	if err := s.read(func(v *store.View) { t = v.Token(hash) }); err != nil {
		return caller{}, err
	}
	if t == nil || t.ExpiresAt != nil && !time.Unix(0, s.Clock.Now().Wall).Before(t.ExpiresAt.AsTime()) {
		return caller{}, errToken()
	}
	return caller{actor: "token:" + t.Name, role: t.Role, tenant: t.Tenant, token: hash, provesKeys: t.ProvesKeys}, nil
}

// mortalOf returns a caller's token if that can end, and nil for the root token.
func (s *Service) mortalOf(who caller, secret string) *mortal {
	switch hash, expires := who.token, who.expires; {
	case hash != nil:
		return &mortal{string(hash), func() bool {
			_, err := s.callerWithToken(hash)
			return connect.CodeOf(err) == connect.CodeUnauthenticated
		}}
	case !expires.IsZero():
		hash := sha256.Sum256([]byte(secret))
		return &mortal{string(hash[:]), func() bool { return time.Now().After(expires) }} // the clock that verified it
	}
	return nil
}

// mayApply checks each change against the role. It cannot tell whose key an id names, so the store checks that.
func (who caller) mayApply(changes []*v1.Change) error {
	for i, c := range changes {
		if who.role == roleAdmin || c.GetRevokeKey() != nil {
			continue
		}
		if c.GetRevokeJwt() != nil && who.role != roleTenant { // one subject may act for many tenants
			continue
		}
		if who.role == roleOnCall {
			if c.GetSuspendTenant() == nil && c.GetResumeTenant() == nil {
				return forbidden("changes[%d]: %s may only revoke keys, and suspend and resume tenants", i, who.actor)
			}
			continue
		}
		if who.role == roleRevoke {
			return forbidden("changes[%d]: %s may only revoke keys", i, who.actor)
		}
		tenant, _ := store.Subject(c)
		isKeyOrRule := c.GetPutKey() != nil || isOfRule(c)
		if c.GetExpireKey() == nil && (!isKeyOrRule || tenant != who.tenant) {
			return forbidden("changes[%d]: %s may change only the keys and rules of tenant %q", i, who.actor, who.tenant)
		}
	}
	return nil
}

// tenantToRead returns the tenant to read, given the one asked for, where empty means all.
func (who caller) tenantToRead(tenant string) (string, error) {
	if who.role != roleTenant {
		return tenant, nil
	}
	if tenant != "" && tenant != who.tenant {
		return "", forbidden("%s may read only tenant %q", who.actor, who.tenant)
	}
	return who.tenant, nil
}

// withholdName takes this keeper's name out of an error, unless the caller is known to be an operator. The name
// tells of a region and a node. Only errors of unavailability give it, and others may quote what the caller sent.
func (s *Service) withholdName(who caller, err error) error {
	e, ok := errors.AsType[*connect.Error](err)
	if isOperator := who.actor != "" && who.role != roleTenant; isOperator || !ok || e.Code() != connect.CodeUnavailable {
		return err
	}
	return failure(e.Code(), "%s", strings.ReplaceAll(e.Message(), s.Keeper.Name, "this keeper"))
}

// withholdingName is the interceptor that calls withholdName.
func (s *Service) withholdingName(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		return res, s.withholdName(callerOf(ctx), err)
	}
}

// maySee reports whether the caller may know of a key.
func (who caller) maySee(key *v1.KeyInfo) bool {
	return who.role != roleTenant || key.GetKey().GetTenant() == who.tenant
}

// redact withholds from a tenant the text of a rule for all tenants that names keys or tenants,
// since they may be strangers.
func (who caller) redact(rule *v1.Rule) {
	if who.role == roleTenant && rule.GetTenant() == "" && rules.NamesAnybody(rule.GetCedar()) {
		rule.Cedar = "// Only an operator may read this rule, because it names keys or tenants."
	}
}
