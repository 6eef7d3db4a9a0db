package admin

import (
	"os"
	"testing"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/saved"
)

func TestAnEditThatWasOvertakenIsRefusedInEveryFormat(t *testing.T) {
	old, err := saved.Unpack("9", t.TempDir()) // which has daily limits, in a format whose reopenings have no id
	if err != nil {
		t.Fatal(err)
	}
	backup, err := os.Open(old.Backup())
	if err != nil {
		t.Fatal(err)
	}
	defer backup.Close()
	upgrading, save := withLogFrom(t, backup)
	upgraded, _ := withLog(t)
	if !upgrading.Store.BeforeFormat10() {
		t.Fatal("the backup was not restored in its format")
	}
	const (
		rule   = `{"putRule":{"tenant":"raced","id":"r","cedar":"forbid (principal, action, resource);"}}`
		forAll = `{"putRule":{"id":"r","cedar":"forbid (principal, action, resource);"}}`
		limit  = `{"putLimit":{"tenant":"raced","name":"l","limit":1,"windowSeconds":1}}`
		plan   = `{"putPlan":{"id":"raced"}}`

		conditional = `{"ifUnchangedSince":%d,"changes":[%s]}`
	)
	for _, s := range []*Service{upgrading, upgraded} {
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
					t.Errorf("in format %d, %s after %s: %v", s.Store.Format(), c.mine, c.theirs, err)
				}
			}
		}

		const own = `{"putRule":{"tenant":"raced","id":"own","cedar":"forbid (principal, action, resource);"}}`
		read := mustApply(t, s, limit).Version
		if _, err := applyAs(t, s, tokenOf("raced"), conditional, read, own); err != nil {
			t.Fatal(err)
		}
		if _, err := applyAs(t, s, tokenOf("raced"), conditional, read, own); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("in format %d, a tenant's edit after its own: %v", s.Store.Format(), err)
		}
		if _, err := applyAsRoot(t, s, conditional, read, limit); err != nil {
			t.Errorf("in format %d, an operator's edit after a tenant's: %v", s.Store.Format(), err)
		}
	}

	read := mustApply(t, upgrading, limit).Version
	mustApply(t, upgrading, rule)
	save(&nodev1.Command{Kind: &nodev1.Command_RaiseFormat{RaiseFormat: 10}})
	if _, err := applyAsRoot(t, upgrading, conditional, read, limit); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("an edit that was overtaken before the upgrade was finished: %v", err)
	}
	if _, err := applyAsRoot(t, upgrading, conditional, mustApply(t, upgrading, plan).Version, limit); err != nil {
		t.Errorf("an edit that read after the upgrade: %v", err)
	}
}
