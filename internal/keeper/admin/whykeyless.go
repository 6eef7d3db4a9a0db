package admin

import (
	"fmt"

	"github.com/tollgate/tollgate/api/batch"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// explainKeyless describes a caller that had no key, and reports whether that says all of why it was refused.
func (q *inquiry) explainKeyless() (explained bool) {
	caller := q.id.Keyless
	if caller.Principal != "" {
		q.Key = &v1.Key{Id: caller.Principal, Tenant: caller.Tenant}
	}
	switch reason := q.id.Reason; {
	case reason == batch.KeyUnknown:
		q.Summary = fmt.Sprintf("The call had no known key, and was not accepted as a JWT: %s.", jwt.Flaw(caller.Flaw))
	case reason == batch.KeyRevoked:
		q.Summary = "The JWT had been revoked, by its jti or by its subject."
		q.noteCause(q.view.JWTRevokedAt(q.id.Key[:], q.Version), "the token or its subject was revoked")
	case reason == batch.KeyExpired:
		q.Summary = "The JWT had expired."
	case reason == batch.SessionInvalid && caller.IsAnonymous():
		q.Summary = "The call had a session and no key."
	default:
		return false
	}
	return true
}

// noteAnonymous says, after the summary, why a call with no key had a tenant.
func (q *inquiry) noteAnonymous() {
	if q.id.Keyless.IsAnonymous() {
		q.Summary += fmt.Sprintf(" The call had no credential, so it was decided as tenant %q, for which only its own permits count.", q.tenant)
		isAnonymous := func(put *v1.Change) bool { return put.GetPutTenant().GetAnonymous() }
		q.noteCause(q.origin(store.TenantThing(q.tenant), isAnonymous), "the tenant was made anonymous")
	}
}
