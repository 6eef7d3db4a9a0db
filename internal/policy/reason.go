package policy

// A Reason says why a call got its answer. The zero Reason is a refusal, so
// that a verdict nobody filled in lets nobody through.
type Reason uint8

// The reasons, in the order of the tests that give them.
const (
	BadRequest Reason = iota
	Overloaded
	Stale
	VersionAhead
	SessionAhead
	VersionLost
	KeyUnknown
	KeyRevoked
	KeyExpired
	SessionInvalid
	TenantSuspended
	Rule
	NoRule
	LimitReached
	ShareEmpty
	TooManyOpen
	QuotaUnavailable
	Allowed

	// Reasons is how many there are, for tables indexed by Reason.
	Reasons = int(Allowed) + 1
)

var reasons = [Reasons]struct {
	name     string
	status   int
	decision string
	title    string
}{
	BadRequest:       {"bad_request", 400, "deny", "The call is not well formed."},
	Overloaded:       {"overloaded", 503, "retry", "The gate is overloaded."},
	Stale:            {"stale", 503, "retry", "The gate cannot confirm that its policy is current."},
	VersionAhead:     {"version_ahead", 503, "retry", "The gate has not reached the version asked for."},
	SessionAhead:     {"session_ahead", 503, "retry", "The session has not reached this gate."},
	VersionLost:      {"version_lost", 401, "deny", "The token names a version that a restore, or the loss of most disks, has lost."},
	KeyUnknown:       {"key_unknown", 401, "deny", "The key is missing or unknown."},
	KeyRevoked:       {"key_revoked", 401, "deny", "The key has been revoked."},
	KeyExpired:       {"key_expired", 401, "deny", "The key has expired."},
	SessionInvalid:   {"session_invalid", 401, "deny", "The session is unknown, is over, or belongs to another key."},
	TenantSuspended:  {"tenant_suspended", 403, "deny", "The tenant is suspended."},
	Rule:             {"rule", 403, "deny", "A rule forbids the call."},
	NoRule:           {"no_rule", 403, "deny", "No rule permits the call."},
	LimitReached:     {"limit_reached", 429, "limit", "The limit has too little left for this call."},
	ShareEmpty:       {"share_empty", 429, "limit", "This region's share of the limit is spent; more may come."},
	TooManyOpen:      {"too_many_open", 429, "limit", "Too many calls are open at once."},
	QuotaUnavailable: {"quota_unavailable", 503, "retry", "The gate cannot reach the tenant's quota."},
	Allowed:          {"", 200, "allow", "The call is allowed."},
}

// String returns the value of Tollgate-Reason, which is empty for Allowed.
func (r Reason) String() string { return reasons[r].name }

// Status returns the answer's HTTP status.
func (r Reason) Status() int { return reasons[r].status }

// Decision returns the value of Tollgate-Decision: allow, deny, limit or retry.
func (r Reason) Decision() string { return reasons[r].decision }

// Title returns one sentence for a person to read.
func (r Reason) Title() string { return reasons[r].title }
