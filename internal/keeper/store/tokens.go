package store

import (
	"fmt"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func (t *txn) createToken(author *nodev1.Author, n *nodev1.NewToken) Result {
	name, tenant := n.Token.GetName(), n.Token.GetTenant()
	switch {
	case name == "" || len(n.Hash) == 0:
		return refuse(Invalid, "a token needs a name and a hash")
	case tenant != "" && t.Tenant(tenant) == nil:
		return refuse(Invalid, "unknown tenant %q: put the tenant first", tenant)
	case t.has(tokenNames.row([]byte(name))):
		return refuse(Conflict, "there is a token called %q: revoke it, or choose another name", name)
	}
	n.Token.Version = t.entry.Index
	t.put(tokens.row(n.Hash), n.Token)
	t.set(tokenNames.row([]byte(name)), n.Hash)
	t.delete(additionsRow(tenant))
	return t.addToAudit(author, tenant, fmt.Sprintf("create admin token %q with %s", name, n.Token.Role))
}

// vetTokenRevocation refuses a revocation that was meant for an earlier token of the same name.
func (r *reader) vetTokenRevocation(c *nodev1.Command) *Refusal {
	hash, found := r.get(tokenNames.row([]byte(c.GetRevokeToken())))
	if !found || c.TokenMadeBy == nil || r.Token(hash).GetVersion() <= *c.TokenMadeBy {
		return nil
	}
	return refuse(Precondition, "the token %q was made after version %d: to revoke that one, try again", c.GetRevokeToken(), *c.TokenMadeBy).Refusal
}

func (t *txn) revokeToken(c *nodev1.Command) Result {
	if refusal := t.vetTokenRevocation(c); refusal != nil {
		return Result{Refusal: refusal}
	}
	author, name := c.Author, c.GetRevokeToken()
	hash, found := t.get(tokenNames.row([]byte(name)))
	if !found {
		return refuse(Missing, "there is no token called %q", name)
	}
	tenant := t.Token(hash).GetTenant()
	t.delete(tokens.row(hash))
	t.delete(tokenNames.row([]byte(name)))
	return t.addToAudit(author, tenant, fmt.Sprintf("revoke admin token %q", name))
}
