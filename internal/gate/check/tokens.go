package check

import (
	"net/netip"
	"sync"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// Verifying a JWT takes a hundred times as long as a check, and anybody can ask for it. So a call with a token that the
// gate has not seen steps aside, as a costly call does, and such calls take turns on a quarter of the cores. They have
// three quarters while most of their tokens prove good, as after a crash or a rotation of keys.
//
// Nothing in a token can be believed before it is verified, so the turns and the places go by the caller's address. A flood
// from one address delays another's first call by one token. A flood from many delays only calls with new tokens.

// unverifiedCalls is the tenant under which all such calls hold their places. No tenant has this name.
const unverifiedCalls = "\x00"

func (a *Answer) unverified() bool { return a.Fault == policy.ErrUnverified }

// mayStepAside reports whether a costly call has room in its line.
func (k *Checker) mayStepAside(c *Call, a *Answer) bool {
	if a.unverified() {
		return k.tokenTurns.hasRoom(c.source())
	}
	return k.costlyTurns.hasRoom(a.Tenant)
}

// A token with no kid may have to be tried against dozens of keys. All such tokens share one line, whatever their addresses,
// and it is short, so that a flood of them takes neither the time nor the places of the rest.
const longSearches, longSearchPlaces = "long searches", 64

// verify verifies a call's token in its turn, and judges the call again. If no turn comes in time, the answer stays as it is.
func (k *Checker) verify(test Test, c *Call, a *Answer) {
	const tries = 3 // an issuer may change between the two steps
	isLong, token := false, &policy.Call{Key: c.Key, BindingIsChecked: k.allowsBoundTokens}
	if saved := k.savedTokens.earlier.Load(); saved != nil && k.view.Load().Policy.Revive(saved, token, k.clock.Now().Wall, k.cachedTokens, &a.Verdict) {
		if k.decide(test, c, k.clock.Now(), a); !a.unverified() {
			return
		}
	}
	search := func() {
		for try := 0; try < tries && a.unverified(); try++ {
			if p, now := k.view.Load().Policy, k.clock.Now().Wall; isLong {
				p.Verify(token, now, k.cachedTokens, &a.Verdict)
			} else if isLong = !p.VerifyBriefly(token, now, k.cachedTokens, &a.Verdict); isLong {
				return
			}
			k.tallies.verified.Add(1)
			k.decide(test, c, k.clock.Now(), a)
			k.noteToken(a.Reason != policy.KeyUnknown && a.Reason != policy.KeyExpired)
		}
	}
	k.tokenTurns.take(c.source(), search)
	if isLong && k.tokenTurns.line(longSearches).waiting.Load() < longSearchPlaces {
		k.tokenTurns.take(longSearches, search)
	}
}

// tokenTrust says whether most new tokens have lately been good.
type tokenTrust struct {
	mu      sync.Mutex // guards the rest
	lead    int        // of good tokens over others, from zero to twice trustedLead
	further int        // the cores that the turns have been given for that
}

// trustedLead is some milliseconds' worth of tokens, so a flood loses the further cores within that time.
const trustedLead = 128

func (k *Checker) noteToken(isGood bool) {
	t := &k.tokenTrust
	t.mu.Lock()
	defer t.mu.Unlock()
	if isGood {
		t.lead = min(t.lead+1, 2*trustedLead)
	} else {
		t.lead = max(t.lead-1, 0)
	}
	further := 0
	if most := procs.Most(); t.lead >= trustedLead {
		further = max(most*3/4, 1) - max(most/4, 1)
	}
	if further != t.further {
		k.tokenTurns.addCores(further - t.further)
		t.further = further
	}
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
