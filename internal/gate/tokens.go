package gate

import (
	"net/netip"

	"github.com/tollgate/tollgate/internal/policy"
)

// Verifying a JWT takes a hundred times as long as a check, and anybody can ask for it. So a call with a token that the
// gate has not seen steps aside, as a costly call does, and such calls take turns on a quarter of the cores.
//
// Nothing in a token can be believed before it is verified, so the turns and the places go by the caller's address. A flood
// from one address delays another's first call by one token. A flood from many delays only calls with new tokens.

// unverifiedCalls is the tenant under which all such calls hold their places. No tenant has this name.
const unverifiedCalls = "\x00"

func (a *Answer) unverified() bool { return a.Fault == policy.ErrUnverified }

// mayStepAside reports whether a costly call has room in its line.
func (g *Gate) mayStepAside(c *Call, a *Answer) bool {
	if a.unverified() {
		return g.tokenTurns.hasRoom(c.source())
	}
	return g.costlyTurns.hasRoom(a.Tenant)
}

// A token with no kid may have to be tried against dozens of keys. All such tokens share one line, whatever their addresses,
// and it is short, so that a flood of them takes neither the time nor the places of the rest.
const longSearches, longSearchPlaces = "long searches", 64

// verify verifies a call's token in its turn, and judges the call again. If no turn comes in time, the answer stays as it is.
func (g *Gate) verify(test test, c *Call, a *Answer) {
	const tries = 3 // an issuer may change between the two steps
	isLong, token := false, &policy.Call{Key: c.Key, BindingIsChecked: g.allowsBoundTokens}
	search := func() {
		for try := 0; try < tries && a.unverified(); try++ {
			if p, now := g.mirror.view.Load().policy, g.clock.Now().Wall; isLong {
				p.Verify(token, now, g.cachedTokens, &a.Verdict)
			} else if isLong = !p.VerifyBriefly(token, now, g.cachedTokens, &a.Verdict); isLong {
				return
			}
			g.tallies.verified.Add(1)
			g.judge(test, c, g.clock.Now(), a)
		}
	}
	g.tokenTurns.take(c.source(), search)
	if isLong && g.tokenTurns.line(longSearches).waiting.Load() < longSearchPlaces {
		g.tokenTurns.take(longSearches, search)
	}
}

// takeIssuersLackingKeys returns those whose keys a keeper should fetch now, as OpenID Connect has a verifier do for an unknown kid.
func (g *Gate) takeIssuersLackingKeys() []string {
	if p := g.mirror.view.Load().policy; p != nil {
		return p.TakeIssuersLackingKeys()
	}
	return nil
}

// source names where a call came from: its address, or in IPv6 its /64. It is empty if the call has none, as a change of a session need not.
func (c *Call) source() string {
	addr := c.Addr.Unmap()
	if !addr.IsValid() {
		addr, _ = policy.ParseAddress(c.IP)
	}
	if addr = policy.Untranslated(addr); addr.Is6() {
		addr = netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return string(addr.AsSlice())
}
