package proxy

import (
	"errors"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/policy"
)

var errUntrustedBalancer = errors.New("the rules refuse the address in this call's X-Forwarded-For, and allow that of the private peer which sent it: " +
	"if that peer is a load balancer, list it in the gate's trusted_proxies")

// previewClaim reports whether a call would pass only because it has the address of a load balancer that the gate was not told of.
// The address that the call claims is not believed, so it can get the call refused and never allowed.
func (p *Proxy) previewClaim(r *request.Request) (borrowsAddress, undecided bool) {
	if r.ClaimedIP == nil {
		return false, false
	}
	a := spareAnswers.Get().(*gate.Answer)
	defer spareAnswers.Put(a)
	asClaimed := r.Call
	asClaimed.IP = r.ClaimedIP
	if reason := p.gate.Preview(&asClaimed, a); reason != policy.Rule && reason != policy.NoRule {
		return false, isUndecided(reason)
	}
	reason := p.gate.Preview(&r.Call, a)
	return reason == policy.Allowed, isUndecided(reason)
}
