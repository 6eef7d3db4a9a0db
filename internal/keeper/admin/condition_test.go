package admin

import (
	"testing"

	"connectrpc.com/connect"
)

func TestAnEditThatWasOvertakenIsRefused(t *testing.T) {
	s, _ := withLog(t)
	const (
		rule   = `{"putRule":{"tenant":"raced","id":"r","cedar":"forbid (principal, action, resource);"}}`
		forAll = `{"putRule":{"id":"r","cedar":"forbid (principal, action, resource);"}}`
		limit  = `{"putLimit":{"tenant":"raced","name":"l","limit":1,"windowSeconds":1}}`
		plan   = `{"putPlan":{"id":"raced"}}`

		conditional = `{"ifUnchangedSince":%d,"changes":[%s]}`
	)
	for i, c := range []struct {
		mine, theirs string
		refused      bool
	}{
		{rule, limit, true},
		{rule, `{"deleteLimit":{"tenant":"raced","name":"l"}}`, true},
		{limit, rule, true},
		{limit, `{"putTenant":{"id":"raced"}}`, true},
		{plan, plan, true},
		{forAll, forAll, true},
		{rule, forAll + "," + plan + `,{"putTenant":{"id":"raced too"}}`, false},
	} {
		read := mustApply(t, s, `{"putTenant":{"id":"raced"}}`).Version
		mustApply(t, s, "%s", c.theirs)
		for range 2 { // a repeat is not overtaken by its own first try
			_, err := applyAsRoot(t, s, `{"id":"raced-%d","ifUnchangedSince":%d,"changes":[%s]}`, i, read, c.mine)
			if refused := connect.CodeOf(err) == connect.CodeFailedPrecondition; refused != c.refused || err != nil && !refused {
				t.Errorf("%s after %s: %v", c.mine, c.theirs, err)
			}
		}
	}

	const own = `{"putRule":{"tenant":"raced","id":"own","cedar":"forbid (principal, action, resource);"}}`
	read := mustApply(t, s, limit).Version
	if _, err := applyAs(t, s, tokenOf("raced"), conditional, read, own); err != nil {
		t.Fatal(err)
	}
	if _, err := applyAs(t, s, tokenOf("raced"), conditional, read, own); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a tenant's edit after its own: %v", err)
	}
	if _, err := applyAsRoot(t, s, conditional, read, limit); err != nil {
		t.Errorf("an operator's edit after a tenant's: %v", err)
	}
}
