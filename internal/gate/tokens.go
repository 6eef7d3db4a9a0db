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

// verify verifies a call's token in its turn, and judges the call again. If no turn comes in time, the answer stays as it is.
func (g *Gate) verify(test test, c *Call, a *Answer) {
	const tries = 3 // an issuer may change between the two steps
	g.tokenTurns.take(c.source(), func() {
		for try := 0; try < tries && a.unverified(); try++ {
			g.mirror.view.Load().policy.Verify(&c.Call, g.clock.Now().Wall, g.cachedTokens, &a.Verdict)
			g.tallies.verified.Add(1)
			g.judge(test, c, g.clock.Now(), a)
		}
	})
}

// source names where a call came from: its address, or in IPv6 its /64. It is empty for a change of a session.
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
