package console_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

func TestEachRoleSeesAndDoesItsPart(t *testing.T) {
	t.Parallel()
	lab := clustertest.Up(t, cluster.Options{})
	b := openTab(t)
	seed(t, lab)
	const (
		refused  = "which may not do this"
		units    = "in reserve"
		enforced = "No gate can allow this key now"
	)
	for _, c := range []struct {
		token                   *tollgatev1.Token
		quota, changes, explain string
		key, revoke             string
	}{
		{&tollgatev1.Token{Name: "reader", Role: tollgatev1.Role_ROLE_READ}, units, "globex", "allow · 200", leaked, ""},
		{&tollgatev1.Token{Name: "acme", Role: tollgatev1.Role_ROLE_TENANT, Tenant: "acme"}, "^$", "^$", "allow · 200", leaked, "Rejected: .*not one of tenant"},
		{&tollgatev1.Token{Name: "scanner", Role: tollgatev1.Role_ROLE_REVOKE}, refused, refused, refused, stolen, enforced},
		{&tollgatev1.Token{Name: "on-call", Role: tollgatev1.Role_ROLE_ON_CALL}, units, "token:scanner", "allow · 200", leaked, enforced},
		{&tollgatev1.Token{Name: "ann", Role: tollgatev1.Role_ROLE_ADMIN}, units, "revoke 1 key.*token:on-call", "allow · 200", busy, enforced},
	} {
		b.signIn(lab.Keepers()[0], newToken(t, lab, c.token))
		b.see("#sign-out", "^token:"+c.token.Name)
		if c.token.Tenant == "" {
			b.see("#health", "All 5 regions deciding")
			b.fill("#quota [name=tenant]", "acme")
		}
		b.see("#quota .result", c.quota)
		b.see("#changes .result", c.changes)
		b.fill("#explain [name=key]", busy+"\r")
		b.see("#explain .result", c.explain)
		if c.revoke == "" {
			b.see("#revoke, #revoke-jwt", "^$")
			continue
		}
		b.fill("#revoke [name=key]", c.key+"\r")
		b.click("#revoke .danger")
		b.see("#revoke .result", c.revoke)
		if status := check(lab.Gates()[0], c.key); (status == 401) != (c.revoke == enforced) {
			t.Errorf("after %s tried to revoke it, the key gets %d", c.token.Name, status)
		}
	}

	// A token that is revoked signs its holder out.
	_, err := lab.Admin(lab.Keepers()[0]).RevokeToken(t.Context(), connect.NewRequest(&tollgatev1.RevokeTokenRequest{Name: "ann"}))
	if err != nil {
		t.Fatal(err)
	}
	b.see("#sign-in .error", "token")
}

func TestAKeeperThatIsCutOffSaysSo(t *testing.T) {
	t.Parallel()
	lab := clustertest.Up(t, cluster.Options{})
	b := openTab(t)
	seed(t, lab)
	cut := lab.Regions[3].Keepers[0]
	secret := newToken(t, lab, &tollgatev1.Token{Name: "ann", Role: tollgatev1.Role_ROLE_ADMIN})
	b.signIn(cut, secret)
	b.see("#health", "All 5 regions deciding")

	inject(t, lab, cluster.Cut)
	b.see("#health", "^ap-south/keeper-0 cannot prove that it is current")
	b.signIn(cut, secret) // a named token can be checked only against what the keeper last knew
	b.see("#health", "^ap-south/keeper-0 cannot prove that it is current")
	b.see("#regions.old [data-region=ap-south]", "refusing")
	b.fill("#revoke [name=key]", stolen+"\r") // it cannot be looked up here, and may be a key or an id
	b.click("#revoke .danger")
	b.see("#revoke .result", "^Nothing was sent")

	inject(t, lab, cluster.Heal)
	b.see("#health", "All 5 regions deciding")
	b.click("#revoke .danger")
	b.see("#revoke .result", "No gate can allow this key now")
	if status := check(lab.Gates()[0], stolen); status != 401 {
		t.Errorf("the key gets %d", status)
	}
}

func newToken(t *testing.T, lab *cluster.Lab, token *tollgatev1.Token) (secret string) {
	answer, err := lab.Admin(lab.Keepers()[0]).CreateToken(t.Context(), connect.NewRequest(&tollgatev1.CreateTokenRequest{Token: token}))
	if err != nil {
		t.Fatal(err)
	}
	return answer.Msg.Secret
}

func (b tab) signIn(k cluster.Keeper, token string) {
	b.Helper()
	b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(k.Admin+"/#token="+token))
}
