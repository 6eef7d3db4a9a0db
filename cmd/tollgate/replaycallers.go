package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// callerLosses are what an audit trail had taken away from callers that have no key.
type callerLosses struct {
	revocations []*tollgatev1.Change                   // each of a subject has the time that it reached, so it reaches no further now
	byIss       map[string][]*tollgatev1.JwtRevocation // those whose issuer the trail had put, by its iss
	issuers     map[string]*tollgatev1.Issuer          // as each was left; nil if it was deleted
	anonymous   map[string]bool                        // as each tenant was left, if that was set
}

func (l *callerLosses) add(c *tollgatev1.Change) {
	if l.issuers == nil {
		l.issuers, l.anonymous = map[string]*tollgatev1.Issuer{}, map[string]bool{}
		l.byIss = map[string][]*tollgatev1.JwtRevocation{}
	}
	switch tenant := c.GetPutTenant(); {
	case c.GetRevokeJwt() != nil:
		l.revocations = append(l.revocations, c)
		if put := l.issuers[c.GetRevokeJwt().Issuer]; put != nil {
			l.byIss[put.Issuer] = append(l.byIss[put.Issuer], c.GetRevokeJwt())
		}
	case c.GetPutIssuer() != nil:
		l.issuers[c.GetPutIssuer().Id] = c.GetPutIssuer()
	case c.GetDeleteIssuer() != nil:
		l.issuers[c.GetDeleteIssuer().Id] = nil
	case tenant != nil && tenant.Anonymous != nil:
		l.anonymous[tenant.Id] = *tenant.Anonymous
	}
}

// callerChanges returns the changes that take those things away again. An issuer that had been replaced may have
// gained as well as lost, so it is left as it is, with a sentence that says so.
func (c *cli) callerChanges(ctx context.Context, l *callerLosses) (changes []*tollgatev1.Change, leftAlone []string, _ error) {
	changes = slices.Clone(l.revocations)
	for _, id := range slices.Sorted(maps.Keys(l.anonymous)) {
		if tenant, err := c.admin.Tenant(ctx, id); err != nil {
			return nil, nil, err
		} else if tenant.GetAnonymous() && !l.anonymous[id] {
			put := &tollgatev1.Tenant{Id: id, Anonymous: new(false), KeepDefault: true}
			changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: put}})
		}
	}
	if len(l.issuers) == 0 {
		return changes, nil, nil
	}
	issuers, err := adminclient.Collect(c.admin.Issuers(ctx))
	for _, info := range issuers {
		id := info.Issuer.GetId()
		// A revocation holds for every issuer with one iss, and the one that it names may be lost.
		for _, r := range l.byIss[info.Issuer.GetIssuer()] {
			if r.Issuer != id {
				changes = append(changes, revokeJWT(&tollgatev1.JwtRevocation{Issuer: id, Jti: r.Jti, Subject: r.Subject, IssuedThrough: r.IssuedThrough}))
			}
		}
		delete(l.byIss, info.Issuer.GetIssuer()) // so once is enough
		switch last, touched := l.issuers[id]; {
		case touched && last == nil:
			changes = append(changes, deleteIssuer(id))
		case touched && !proto.Equal(last, info.Issuer):
			leftAlone = append(leftAlone, fmt.Sprintf("issuer %s had been changed since the backup, and may now accept keys or tenants that it had lost: put it again", id))
		}
	}
	return changes, leftAlone, err
}
