package batch

import (
	"net/http"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Answer is the decision on one call.
type Answer struct {
	ID         uint64
	Reason     Reason
	Version    uint64 // zero for a bad request or a retry
	Tenant     []byte
	SessionID  []byte
	RetryAfter uint32   // seconds
	Windows    []Window // for an allow, those charged; for a limit, those that refused
	DecisionID []byte   // for a 401, a 403 or a 429

	RetryAfterMs uint32 // for share_empty: when units should have come
	Ticket       []byte // for an allow that is to be settled

	// A gate tells these of an allow only if it is configured to.
	KeyID  []byte
	Scopes []byte // as the header Tollgate-Scopes spells them

	// These answer only a call that starts or ends a session.
	SessionToken   []byte
	SessionExpires int64  // Unix milliseconds
	Detail         []byte // why it was refused
}

// Window is one window of one limit.
type Window struct {
	Name      []byte
	Start     int64  // Unix seconds
	Seconds   uint32 // zero for a limit that has no window
	Limit     uint64
	Remaining uint64 // an estimate
	// NextRefill is the seconds until a token bucket gains another call, or zero.
	NextRefill uint32
	Open       bool // the limit is on the calls that are open at once
}

// AppendAnswer adds a to a message.
func AppendAnswer(msg []byte, a *Answer) []byte {
	msg, answer := begin(msg, 1)
	msg = appendUint(msg, 1, a.ID)
	msg = appendUint(msg, 2, uint64(a.Reason))
	msg = appendUint(msg, 3, a.Version)
	msg = appendBytes(msg, 4, a.Tenant)
	msg = appendBytes(msg, 5, a.SessionID)
	msg = appendUint(msg, 6, uint64(a.RetryAfter))
	for i := range a.Windows {
		w, window := &a.Windows[i], 0
		msg, window = begin(msg, 7)
		msg = appendBytes(msg, 1, w.Name)
		msg = appendUint(msg, 2, uint64(w.Start))
		msg = appendUint(msg, 3, uint64(w.Seconds))
		msg = appendUint(msg, 4, w.Limit)
		msg = appendUint(msg, 5, w.Remaining)
		msg = appendUint(msg, 6, uint64(w.NextRefill))
		if w.Open {
			msg = appendUint(msg, 7, 1)
		}
		msg = end(msg, window)
	}
	msg = appendBytes(msg, 8, a.SessionToken)
	msg = appendUint(msg, 9, uint64(a.SessionExpires))
	msg = appendBytes(msg, 10, a.Detail)
	msg = appendBytes(msg, 11, a.DecisionID)
	msg = appendBytes(msg, 12, a.KeyID)
	msg = appendBytes(msg, 13, a.Scopes)
	msg = appendUint(msg, 14, uint64(a.RetryAfterMs))
	msg = appendBytes(msg, 15, a.Ticket)
	return end(msg, answer)
}

// NextAnswer reads the first answer of a message into a, reusing a.Windows, and returns the rest.
func NextAnswer(msg []byte, a *Answer) (rest []byte, err error) {
	b, rest, err := nextRecord(msg)
	*a = Answer{Windows: a.Windows[:0]}
	for at := 0; at < len(b) && err == nil; {
		var tag, value uint64
		tag, value, at = nextField(b, at)
		switch tag {
		case broken:
			err = ErrMalformed
		case 1<<3 | varint:
			a.ID = value
		case 2<<3 | varint:
			a.Reason = Reason(value)
		case 3<<3 | varint:
			a.Version = value
		case 4<<3 | delimited:
			a.Tenant = bytesOf(b, value, at)
		case 5<<3 | delimited:
			a.SessionID = bytesOf(b, value, at)
		case 6<<3 | varint:
			a.RetryAfter = uint32(value)
		case 7<<3 | delimited:
			err = a.readWindow(bytesOf(b, value, at))
		case 8<<3 | delimited:
			a.SessionToken = bytesOf(b, value, at)
		case 9<<3 | varint:
			a.SessionExpires = int64(value)
		case 10<<3 | delimited:
			a.Detail = bytesOf(b, value, at)
		case 11<<3 | delimited:
			a.DecisionID = bytesOf(b, value, at)
		case 12<<3 | delimited:
			a.KeyID = bytesOf(b, value, at)
		case 13<<3 | delimited:
			a.Scopes = bytesOf(b, value, at)
		case 14<<3 | varint:
			a.RetryAfterMs = uint32(value)
		case 15<<3 | delimited:
			a.Ticket = bytesOf(b, value, at)
		}
	}
	if err != nil {
		return nil, err
	}
	return rest, nil
}

func (a *Answer) readWindow(b []byte) error {
	var w Window
	for at := 0; at < len(b); {
		var tag, value uint64
		tag, value, at = nextField(b, at)
		switch tag {
		case broken:
			return ErrMalformed
		case 1<<3 | delimited:
			w.Name = bytesOf(b, value, at)
		case 2<<3 | varint:
			w.Start = int64(value)
		case 3<<3 | varint:
			w.Seconds = uint32(value)
		case 4<<3 | varint:
			w.Limit = value
		case 5<<3 | varint:
			w.Remaining = value
		case 6<<3 | varint:
			w.NextRefill = uint32(value)
		case 7<<3 | varint:
			w.Open = value != 0
		}
	}
	a.Windows = append(a.Windows, w)
	return nil
}

// Reason says why a call was decided as it was. The zero value is no answer, and allows nothing.
type Reason tollgatev1.CheckReason

// The reasons, in the order of their statuses.
const (
	Allowed          = Reason(tollgatev1.CheckReason_CHECK_REASON_ALLOWED)
	BadRequest       = Reason(tollgatev1.CheckReason_CHECK_REASON_BAD_REQUEST)
	KeyUnknown       = Reason(tollgatev1.CheckReason_CHECK_REASON_KEY_UNKNOWN)
	KeyRevoked       = Reason(tollgatev1.CheckReason_CHECK_REASON_KEY_REVOKED)
	KeyExpired       = Reason(tollgatev1.CheckReason_CHECK_REASON_KEY_EXPIRED)
	SessionInvalid   = Reason(tollgatev1.CheckReason_CHECK_REASON_SESSION_INVALID)
	VersionLost      = Reason(tollgatev1.CheckReason_CHECK_REASON_VERSION_LOST)
	Rule             = Reason(tollgatev1.CheckReason_CHECK_REASON_RULE)
	NoRule           = Reason(tollgatev1.CheckReason_CHECK_REASON_NO_RULE)
	TenantSuspended  = Reason(tollgatev1.CheckReason_CHECK_REASON_TENANT_SUSPENDED)
	TicketExpired    = Reason(tollgatev1.CheckReason_CHECK_REASON_TICKET_EXPIRED)
	TooManyOpen      = Reason(tollgatev1.CheckReason_CHECK_REASON_TOO_MANY_OPEN)
	LimitReached     = Reason(tollgatev1.CheckReason_CHECK_REASON_LIMIT_REACHED)
	ShareEmpty       = Reason(tollgatev1.CheckReason_CHECK_REASON_SHARE_EMPTY)
	Stale            = Reason(tollgatev1.CheckReason_CHECK_REASON_STALE)
	VersionAhead     = Reason(tollgatev1.CheckReason_CHECK_REASON_VERSION_AHEAD)
	SessionAhead     = Reason(tollgatev1.CheckReason_CHECK_REASON_SESSION_AHEAD)
	QuotaUnavailable = Reason(tollgatev1.CheckReason_CHECK_REASON_QUOTA_UNAVAILABLE)
	Overloaded       = Reason(tollgatev1.CheckReason_CHECK_REASON_OVERLOADED)
)

// String returns the reason as Tollgate-Reason spells it, which for an allow is not at all.
func (r Reason) String() string {
	if r < 0 || int(r) >= len(spellings) {
		r = 0
	}
	return spellings[r]
}

// ParseReason is the inverse of String. It returns zero for a reason that it does not know.
func ParseReason(s string) Reason { return Reason(max(0, slices.Index(spellings, s))) }

var spellings = func() []string {
	all := make([]string, len(tollgatev1.CheckReason_name))
	for r, name := range tollgatev1.CheckReason_name {
		all[r] = strings.ToLower(strings.TrimPrefix(name, "CHECK_REASON_"))
	}
	all[Allowed] = ""
	return all
}()

// Status returns the HTTP status that goes with the reason.
func (r Reason) Status() int {
	switch r {
	case Allowed:
		return http.StatusOK
	case BadRequest:
		return http.StatusBadRequest
	case KeyUnknown, KeyRevoked, KeyExpired, SessionInvalid, VersionLost:
		return http.StatusUnauthorized
	case Rule, NoRule, TenantSuspended:
		return http.StatusForbidden
	case TicketExpired:
		return http.StatusGone
	case LimitReached, ShareEmpty, TooManyOpen:
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

// Decision returns "allow", "deny", "limit" or "retry".
func (r Reason) Decision() string {
	switch r.Status() {
	case http.StatusOK:
		return "allow"
	case http.StatusTooManyRequests:
		return "limit"
	case http.StatusServiceUnavailable:
		return "retry"
	}
	return "deny"
}
