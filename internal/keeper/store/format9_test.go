package store

import (
	"fmt"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This is TestFormat8IsAppliedAsItWasReleased for format 9, with a log that also has what that format added.
// The digests are those of commit b16d4dae. Never change them, or the history.
func TestFormat9IsAppliedAsItWasReleased(t *testing.T) {
	t.Parallel()
	wantDigests(t, 9, digests{results: "d52f3ac8419bad47", rows: "e8a806fe6ca3c242", feed: "d03a2d8287d9160c"})
}

// withFormat9 gives a command of format 8 the later fields, or returns one of a later kind in its place.
func (l *frozenLog) withFormat9(c *nodev1.Command) *nodev1.Command {
	switch n := l.IntN(100); {
	case n < 22:
		return edit(l.oneOf("", "", fmt.Sprint(l.IntN(100))), "%s,%s", l.changeOfFormat9(), l.oneOf(l.changeOfFormat9(), l.change()))
	case n < 25:
		fetched := &nodev1.FetchedKeys{Issuer: l.issuer(), Jwks: l.oneOf("one", "two"), Names: []string{"k"}}
		l.view(func(v *View) { fetched.Follows = v.Issuer(fetched.Issuer).Version + l.Uint64N(5)/4 })
		return &nodev1.Command{Kind: &nodev1.Command_FetchedKeys{FetchedKeys: fetched}}
	case n < 27:
		region := &tollgatev1.PutRegionRequest{Name: l.oneOf("a", "b", "c"), Weight: new(l.Uint32N(4)), ReuseName: l.IntN(2) == 0}
		return &nodev1.Command{Kind: &nodev1.Command_PutRegion{PutRegion: region}}
	case n < 28:
		region := &tollgatev1.Region{Name: l.oneOf("b", "c"), State: tollgatev1.RegionState_REGION_STATE_RETIRING}
		if l.IntN(2) == 0 {
			region.State, region.MissingUsage = tollgatev1.RegionState_REGION_STATE_RETIRED, []string{"b/gate"}
		}
		return &nodev1.Command{Kind: &nodev1.Command_RetireRegion{RetireRegion: region}}
	}
	if len(c.GetQuota().GetReopen()) > 0 || c.GetNote() != "" {
		c.Reopening = &nodev1.Reopening{Id: fmt.Sprint("r", l.index/100), Digest: id(l.IntN(5) / 4)}
	}
	if token := c.GetCreateToken().GetToken(); token != nil {
		token.ProvesKeys = l.IntN(2) == 0
	}
	if usage := c.GetUsage(); usage != nil {
		l.addFormat9ToUsage(usage)
	}
	return c
}

func (l *frozenLog) addFormat9ToUsage(c *nodev1.UsageCommand) {
	if l.IntN(6) == 0 {
		c.Buckets = []*nodev1.UsesBucket{{Number: l.Int64N(4), Bytes: l.Int64N(1000), LostAt: l.time * l.Int64N(2)}}
	}
	for _, r := range c.Reporters {
		r.Ended, r.Answered, r.Made = l.IntN(6) == 0, l.IntN(6) == 0, new(l.Uint64N(9))
	}
	for _, r := range c.LostReporters {
		if l.IntN(2) == 0 {
			r.WrittenOff = []*nodev1.WrittenOff{{From: r.Began, Until: l.time, Start: r.Start, LostBefore: l.Uint64N(9)}}
		}
	}
}

func (l *frozenLog) issuer() string { return l.oneOf("main", "partner") }

func (l *frozenLog) limitFieldsOfFormat9() string {
	return l.oneOf("", "", "", `,"waitMs":400`, `,"per":"key","scope":"region"`, `,"path":"/v1/*","methods":["GET"]`, `,"costFromCall":true`)
}

func (l *frozenLog) changeOfFormat9() string {
	key, home := l.IntN(12+int(l.index)/20), l.oneOf("", "a", "b", "c")
	return l.oneOf(
		fmt.Sprintf(`{"putTenant":{"id":%q,"home":%q}}`, l.tenant(), home),
		fmt.Sprintf(`{"putTenant":{"id":%q,"anonymous":%v}}`, l.tenant(), l.IntN(3) == 0),
		fmt.Sprintf(`{"putPlan":{"id":%q,"home":%q,"limits":[{%s}]}}`, l.oneOf("p", "q"), home, l.limit("a")),
		fmt.Sprintf(`{"putKey":{"id":%q,"tenant":%q,"sha256":%q}}`, hexID(key), l.tenant(), hexID(key)+hexID(l.IntN(2))),
		fmt.Sprintf(`{"revokeKey":{"id":%q}}`, hexID(key)),
		fmt.Sprintf(`{"putRule":{"tenant":%q,"id":"d","cedar":"permit (principal, action, resource);","readsPlan":true}}`, l.tenant()),
		fmt.Sprintf(`{"putIssuer":{"id":%q,"issuer":%q,"audience":"api","tenantClaim":"org","tenants":["*"],%s}}`,
			l.issuer(), l.oneOf("x", "y"), l.oneOf(`"jwks":"one"`, `"jwksUrl":"https://x.example"`, `"jwksUrl":"https://y.example"`)),
		fmt.Sprintf(`{"deleteIssuer":{"id":%q}}`, l.oneOf(l.issuer(), "other")),
		fmt.Sprintf(`{"revokeJwt":{"issuer":%q,%q:%q}}`, l.issuer(), l.oneOf("jti", "subject"), l.oneOf("u", "v")))
}
