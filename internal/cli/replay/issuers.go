package replay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

// revokeJWTs repeats each revocation under its issuer's id, and under the iss that the issuer then had.
func (r *replayer) revokeJWTs(ctx context.Context) error {
	if len(r.revokedJWTs) == 0 {
		return nil
	}
	present, err := adminclient.Collect(r.admin.Issuers(ctx))
	if err != nil {
		return err
	}
	// A keeper takes a revocation with no iss for a new one, which may spare other issuers.
	issOf := map[string]string{}
	for _, info := range present {
		issOf[info.Issuer.GetId()] = info.Issuer.GetIssuer()
	}
	unsure := map[string]bool{} // by the issuer's id
	for _, lost := range r.revokedJWTs {
		if _, wasChanged := r.issuers[lost.Issuer]; wasChanged && lost.Iss == "" {
			unsure[lost.Issuer] = true
		}
		lost.Iss = cmp.Or(lost.Iss, issOf[lost.Issuer])
	}
	var changes []*v1.Change
	for _, lost := range r.revokedJWTs {
		changes = append(changes, jwtRevocation(lost))
	}
	for _, id := range slices.Sorted(maps.Keys(unsure)) {
		r.addLack("JWTs were revoked under issuer %s, which may no longer have their iss: revoke them again under each issuer that has it, or is given it", id)
	}
	return r.save(ctx, changes)
}

func jwtRevocation(r *v1.JwtRevocation) *v1.Change {
	return &v1.Change{Kind: &v1.Change_RevokeJwt{RevokeJwt: r}}
}

// deleteIssuers only names an issuer that had been replaced, since that may have gained as well as lost.
func (r *replayer) deleteIssuers(ctx context.Context) error {
	if len(r.issuers)+len(r.fetchedKeys) == 0 {
		return nil
	}
	var changes []*v1.Change
	for info, err := range r.admin.Issuers(ctx) {
		if err != nil {
			return err
		}
		id := info.Issuer.GetId()
		switch last, touched := r.issuers[id]; {
		case touched && last == nil:
			changes = append(changes, &v1.Change{Kind: &v1.Change_DeleteIssuer{DeleteIssuer: &v1.IssuerRef{Id: id}}})
		case touched && manifest.DescribeIssuer(last) != manifest.DescribeIssuer(info.Issuer):
			r.addGap("issuer %s had been changed since the backup, and may now accept keys or tenants that it had lost: put it again", id)
		case r.hasWithdrawnKey(info):
			r.addGap("issuer %s may trust a signing key that its provider had withdrawn, until a keeper can fetch its keys: put it with --jwks meanwhile", id)
		}
	}
	return r.save(ctx, changes)
}

func (t *Trail) hasWithdrawnKey(present *v1.IssuerInfo) bool {
	last, wasFetched := t.fetchedKeys[present.Issuer.GetId()]
	isGone := func(name string) bool { return !strings.Contains(", "+last+", ", ", "+name+", ") }
	mayHaveKeptItsName := present.FetchError != ""
	return wasFetched && (mayHaveKeptItsName || slices.ContainsFunc(present.Keys, isGone))
}
