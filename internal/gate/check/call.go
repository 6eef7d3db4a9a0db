package check

import (
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/refusal"
	"github.com/tollgate/tollgate/internal/wire/ticket"
)

// How long a call may wait for its version or its session.
const (
	DefaultWait = 5 * time.Millisecond
	LongestWait = 2 * time.Second
)

// A Call is one API call to decide.
type Call struct {
	policy.Call
	MaxWait time.Duration // zero means DefaultWait; negative means no wait
	Places  *Places       // where it may wait, if its front has less room than the gate

	Preflight   bool   // it is a CORS preflight with no key, and its front lets those through
	Traceparent []byte // as Sampled returns it
}

func (c *Call) maxWait() time.Duration {
	if c.MaxWait == 0 {
		return DefaultWait
	}
	return min(c.MaxWait, LongestWait)
}

// An Answer is the gate's decision. It is also the working space of a check, so reuse one.
type Answer struct {
	At         clock.Instant  // when it was decided
	RetryAfter uint32         // seconds; at least 1 for a limit or a retry
	Windows    []batch.Window // for an allow, those charged; for a limit, those that refused
	Ticket     []byte         // for an allow that can be settled: it is base64url, and must never reach the caller.

	checker     *Checker
	idKey       *refusal.Key // that of the view which decided
	ticketKey   *ticket.Key  // likewise
	id          []byte       // the decision's id, once it has been asked for
	tellsKey    bool         // an allow is to name the key and its scopes
	tally       *tally
	meter       *usage.Meter  // of the policy that gave the verdict
	arrived     time.Duration // when the call reached the gate
	leasedUntil time.Duration // the end of the lease under which it was decided
	state       state
	charge      bank.Charge

	// These are behind Windows and the charge's items until those outgrow them, so that they come into the cache with the rest.
	windows [policy.UsualLimits]batch.Window
	items   [policy.UsualLimits]bank.Item

	policy.Verdict

	// Few calls touch the rest, or the end of the verdict. See Check.Fetch.
	began       clock.Instant // of the check, if it is to have a span
	place       Place         // held from Check to the end of Wait
	traceparent []byte        // behind that of a call that waits
	sourcePlace Place         // held beside its place by a call with an unverified JWT
	hold        hold
	ticket      *ticket.Ticket // room to work in; nil until one of its calls has had a ticket
	hopped      chan struct{}  // has room for one value; nil until one of its calls has hopped by itself
	noteHopped  func()         // sends on that
}

func (a *Answer) begin(c *Call, now clock.Instant) {
	if c.Traceparent != nil {
		a.began = now
	}
}

// isMalformed reports whether the call is a bad request at any version.
func (a *Answer) isMalformed() bool {
	return a.Reason == policy.BadRequest && a.Fault != policy.ErrUnbelieved
}

func (a *Answer) ahead() bool {
	return a.Reason == policy.VersionAhead || a.Reason == policy.SessionAhead
}

// Overrule makes the answer a refusal, whatever the policy has said. The fault may be nil.
func (a *Answer) Overrule(reason policy.Reason, fault error) {
	a.Reason = reason
	a.Fault = fault
	a.Limits = a.Limits[:0]
	a.Windows, a.Ticket = a.Windows[:0], a.Ticket[:0]
	a.RetryAfter = 0
	if d := reason.Decision(); d == "retry" || d == "limit" {
		a.RetryAfter = 1
	}
}

// own gives a call that must wait its own bytes. Its listener will read other tenants' calls into the memory that it came in.
func (a *Answer) own(c *Call) {
	a.Own(&c.Call)
	if c.Traceparent != nil {
		a.traceparent = append(a.traceparent[:0], c.Traceparent...)
		c.Traceparent = a.traceparent
	}
}
