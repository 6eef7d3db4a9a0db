package policy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/policy/urlpath"
)

// Bounds on what is committed at once. Every node applies it while revocations wait behind it.
const (
	MaxChanges     = 20_000
	MaxChangeBytes = 3 << 20 // all together, as protobuf
)

// Bounds on one change.
const (
	MaxName          = 256 // a tenant's id, a rule's id or a limit's name
	MaxHint          = 16  // too short to hold a key by mistake
	MaxScopes        = 64
	MaxScope         = 256
	MaxWaitMs        = 1000
	MaxUnits         = 999_999_999_999_999 // the largest integer that a RateLimit header can carry
	MaxWindowSeconds = 24 * 60 * 60
)

// Validate judges all that can be judged of some changes without the state they
// apply to. Its error names the first invalid change, counting from zero, and its fault.
func Validate(changes []*tollgatev1.Change) error {
	_, err := Review(changes, math.MaxInt64)
	return err
}

// Findings are what Review learns of changes, besides whether they are valid.
type Findings struct {
	// Rules has a report for each putRule that was compiled, by its position.
	Rules map[int]rules.Report
	// Work is how long a gate may take over those rules.
	Work time.Duration
	// Warnings name the changes that are likely to miss what their author means.
	Warnings []string
}

// MaxWarnings keeps the answer to a large edit short.
const MaxWarnings = 20

// Review is Validate with its findings, which cover the changes up to any that is invalid. It stops
// with ErrTooMuchWork once the rules come to more work than most.
func Review(changes []*tollgatev1.Change, most time.Duration) (Findings, error) {
	f := Findings{Rules: map[int]rules.Report{}}
	if err := ValidateSize(changes); err != nil {
		return f, err
	}
	for i, c := range changes {
		kind, err := validate(c)
		if r := c.GetPutRule(); r != nil && err == nil {
			err = field("cedar", f.addRule(i, r))
		}
		if err != nil {
			return f, fmt.Errorf("changes[%d]%s: %w", i, kind, err)
		}
		if f.Work > most {
			return f, ErrTooMuchWork
		}
	}
	return f, nil
}

// ErrTooMuchWork means that Review stopped early.
var ErrTooMuchWork = errors.New("the rules are too much work for one edit")

func (f *Findings) addRule(position int, r *tollgatev1.Rule) error {
	report, err := rules.Check(r.GetCedar())
	f.Rules[position] = report
	f.Work += report.Weight.Time()
	if report.Warning != "" {
		f.Warn("changes[%d].putRule %q: %s", position, r.GetId(), report.Warning)
	}
	return err
}

// Warn adds a warning, if there is room.
func (f *Findings) Warn(format string, args ...any) {
	if len(f.Warnings) < MaxWarnings {
		f.Warnings = append(f.Warnings, fmt.Sprintf(format, args...))
	}
}

// ValidateSize is the part of Validate that takes no time.
func ValidateSize(changes []*tollgatev1.Change) error {
	if len(changes) > MaxChanges {
		return fmt.Errorf("too large: %d changes, and at most %d can be committed at once; send them in parts", len(changes), MaxChanges)
	}
	size := 0
	for _, c := range changes {
		size += proto.Size(c)
	}
	if size > MaxChangeBytes {
		return fmt.Errorf("too large: %d bytes of changes, and at most %d can be committed at once; send them in parts", size, MaxChangeBytes)
	}
	return nil
}

func validate(c *tollgatev1.Change) (kind string, err error) {
	switch c := c.GetKind().(type) {
	case *tollgatev1.Change_PutTenant:
		if c.PutTenant.GetSuspended() {
			return ".putTenant", errors.New("suspended: putTenant leaves a suspension as it is; use suspendTenant")
		}
		if t := c.PutTenant; t.GetAnonymous() && t.AllowByDefault && !t.KeepDefault {
			return ".putTenant", errors.New("allowByDefault: the anonymous tenant cannot have it, or every route would be public; give it a permit for each that is")
		}
		return ".putTenant", first(validName("id", c.PutTenant.GetId()), validTenantPlan(c.PutTenant), validParent(c.PutTenant))
	case *tollgatev1.Change_PutIssuer:
		return ".putIssuer", validIssuer(c.PutIssuer)
	case *tollgatev1.Change_DeleteIssuer:
		return ".deleteIssuer", validIssuerID("id", c.DeleteIssuer.GetId())
	case *tollgatev1.Change_RevokeJwt:
		return ".revokeJwt", validJWTRevocation(c.RevokeJwt)
	case *tollgatev1.Change_PutPlan:
		return ".putPlan", validPlan(c.PutPlan)
	case *tollgatev1.Change_DeletePlan:
		return ".deletePlan", validName("id", c.DeletePlan.GetId())
	case *tollgatev1.Change_SuspendTenant:
		return ".suspendTenant", validName("id", c.SuspendTenant.GetId())
	case *tollgatev1.Change_ResumeTenant:
		return ".resumeTenant", validName("id", c.ResumeTenant.GetId())
	case *tollgatev1.Change_PutKey:
		k := c.PutKey
		return ".putKey", first(validKeyID("id", k.GetId()), validName("tenant", k.GetTenant()),
			validScopes(k.GetScopes()), validExpiry(k.GetExpiresAt()), validReplaces(k), validSHA256(k),
			validLabel("name", k.GetName(), MaxName), validLabel("hint", k.GetHint(), MaxHint))
	case *tollgatev1.Change_RevokeKey:
		return ".revokeKey", validKeyID("id", c.RevokeKey.GetId())
	case *tollgatev1.Change_ExpireKey:
		return ".expireKey", first(validKeyID("id", c.ExpireKey.GetId()), validExpiry(c.ExpireKey.GetExpiresAt()))
	case *tollgatev1.Change_ReserveScope:
		return ".reserveScope", field("scope", validScope(c.ReserveScope.GetScope()))
	case *tollgatev1.Change_ReleaseScope:
		return ".releaseScope", field("scope", validScope(c.ReleaseScope.GetScope()))
	case *tollgatev1.Change_PutRule:
		return ".putRule", validRuleName(c.PutRule.GetTenant(), c.PutRule.GetId()) // Review compiles its text
	case *tollgatev1.Change_DeleteRule:
		return ".deleteRule", validRuleName(c.DeleteRule.GetTenant(), c.DeleteRule.GetId())
	case *tollgatev1.Change_PutLimit:
		l := c.PutLimit
		return ".putLimit", first(validName("tenant", l.GetTenant()), validLimitName(l.GetName()), validTerms(l))
	case *tollgatev1.Change_GrantUnits:
		return ".grantUnits", validGrant(c.GrantUnits)
	case *tollgatev1.Change_CancelGrant:
		return ".cancelGrant", validGrantRef(c.CancelGrant)
	case *tollgatev1.Change_DeleteLimit:
		return ".deleteLimit", first(validName("tenant", c.DeleteLimit.GetTenant()), validLimitName(c.DeleteLimit.GetName()))
	}
	return "", errors.New("is empty or of an unknown kind; use putTenant, suspendTenant, resumeTenant, putKey, revokeKey, expireKey, reserveScope, releaseScope, putRule, deleteRule, putLimit, deleteLimit, grantUnits, cancelGrant, putPlan, deletePlan, putIssuer, deleteIssuer or revokeJwt")
}

func first(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func field(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}

// A tenant's id travels in a header, which drops the spaces around it, and * stands for all tenants.
func validName(field, name string) error {
	if name == "" || name == "*" || len(name) > MaxName || !printable(name) || strings.TrimSpace(name) != name {
		return fmt.Errorf("%s: %.40q is not a name: write 1 to %d printable bytes, with no space at either end", field, name, MaxName)
	}
	return nil
}

// A limit's name stands unquoted in Tollgate-Window and quoted in RateLimit.
func validLimitName(name string) error {
	if !isWord(name, MaxName, ":@/+") {
		return fmt.Errorf("name: %.40q is not 1 to %d letters, digits and . - _ : @ / +, which is what a header can carry", name, MaxName)
	}
	return nil
}

func validRuleName(tenant, id string) error {
	if tenant == "" {
		return validName("id", id)
	}
	return first(validName("tenant", tenant), validName("id", id))
}

func validKeyID(name, id string) error {
	_, err := ParseKeyID(id)
	return field(name, err)
}

func validScopes(scopes []string) error {
	if len(scopes) > MaxScopes {
		return fmt.Errorf("scopes: there are %d, and a key has at most %d", len(scopes), MaxScopes)
	}
	for i, s := range scopes {
		if err := validScope(s); err != nil {
			return fmt.Errorf("scopes[%d]: %w", i, err)
		}
	}
	return nil
}

func validScope(s string) error {
	if s == "" || len(s) > MaxScope || !printable(s) {
		return fmt.Errorf("a scope is 1 to %d printable bytes", MaxScope)
	}
	return nil
}

// validLabel does not quote the text, which may be a key pasted by mistake.
func validLabel(field, text string, most int) error {
	if len(text) > most || !printable(text) {
		return fmt.Errorf("%s: write at most %d printable bytes", field, most)
	}
	return nil
}

func validReplaces(k *tollgatev1.Key) error {
	switch {
	case k.GetReplaces() == "" && k.GetIfSameScopes():
		return errors.New("ifSameScopes: it goes with replaces")
	case k.GetReplaces() == "":
		return nil
	case strings.EqualFold(k.Replaces, k.Id):
		return errors.New("replaces: a key cannot replace itself")
	}
	return validKeyID("replaces", k.Replaces)
}

func validExpiry(t *timestamppb.Timestamp) error {
	if t != nil && (!t.IsValid() || t.GetSeconds() < 1 || t.GetSeconds() > math.MaxUint32) {
		return errors.New("expiresAt: must lie between 1970 and 2106; leave it out for a key that never expires")
	}
	return nil
}

func validTerms(l *tollgatev1.Limit) error {
	if l.GetEnvoy() != nil {
		return validEnvoyLimit(l)
	}
	return first(validOwnName(l), validHolds(l), validBalance(l), validMeter(l), validSubject(l), validBound(l), validNarrowing(l))
}

func validBound(l *tollgatev1.Limit) error {
	if l.GetLimit() > MaxUnits {
		return fmt.Errorf("limit: must be at most %d", uint64(MaxUnits))
	}
	switch w := l.GetWindowSeconds(); {
	case l.GetPlan() != "":
		return errors.New("plan: only a keeper sets it; use putPlan, and put the tenant on that plan")
	case l.GetCalendarMonth() && w != 0:
		return errors.New("calendarMonth: it takes the place of windowSeconds, so leave that out")
	case !l.GetCalendarMonth() && !l.GetForever() && !l.GetOpen() && (w < 1 || w > MaxWindowSeconds):
		return fmt.Errorf("windowSeconds: is %d, and must be from 1 to %d (a day); for a month, set calendarMonth", w, MaxWindowSeconds)
	case l.GetWaitMs() > MaxWaitMs:
		return fmt.Errorf("waitMs: is %d, and must be at most %d (a second)", l.GetWaitMs(), MaxWaitMs)
	case len(l.GetNotify()) > 0:
		return field("notify", validNotify(l))
	case l.GetBurst() > 0:
		return field("burst", validBurst(l))
	}
	return nil
}

// maxBurstSeconds bounds a bucket's burst times its window, so that its account can count in fine units.
const maxBurstSeconds = 1_000_000_000_000

// leastBurstWithCosts holds a unit and two seconds of any slow refill. The account of a smaller bucket adds a margin to every call's cost.
const leastBurstWithCosts = 3

func validBurst(l *tollgatev1.Limit) error {
	if l.CalendarMonth {
		return errors.New("a bucket refills at a steady rate, and months differ in length: write windowSeconds in place of calendarMonth")
	} else if l.WindowSeconds == 0 {
		return errors.New("a bucket needs windowSeconds")
	}
	seconds := uint64(l.WindowSeconds)
	least := (2*l.Limit + seconds - 1) / seconds
	switch {
	case l.Limit == 0:
		return errors.New("a bucket must refill: write a limit of 1 or more, or leave the burst out to refuse every call")
	case l.Burst > maxBurstSeconds/seconds:
		return fmt.Errorf("must be at most %d, with this window", maxBurstSeconds/seconds)
	case l.Burst < uint64(l.Cost):
		return fmt.Errorf("is %d, which is less than the cost of one call: write %d or more", l.Burst, max(uint64(l.Cost), least))
	case TakesCallsCost(l) && l.Burst < leastBurstWithCosts:
		return fmt.Errorf("is %d, which leaves no room for calls of different costs: write %d or more", l.Burst, max(leastBurstWithCosts, least))
	case l.Burst < least:
		return fmt.Errorf("is %d, and a bucket must hold two seconds' refill: write %d or more, or leave the burst out for a fixed window", l.Burst, least)
	}
	return nil
}

// validNarrowing refuses what no call could match, which would be a limit that silently limits nothing.
func validNarrowing(l *tollgatev1.Limit) error {
	if l.GetKey() != "" {
		if _, err := ParsePrincipal(l.GetKey()); err != nil {
			return fmt.Errorf("key: %w; for the subject of a JWT, write ISSUER-ID/SUB", err)
		}
	}
	return first(validMethods(l), validPath(l))
}

func validMethods(l *tollgatev1.Limit) error {
	if l.GetMethod() != "" && len(l.Methods) > 0 {
		return errors.New("methods: it takes the place of method, so leave that out")
	}
	for i, name := range MethodsOf(l) {
		field := "method"
		if l.Method == "" {
			field = fmt.Sprintf("methods[%d]", i)
		}
		if _, ok := rules.ParseMethod(name); !ok {
			return fmt.Errorf("%s: %.40q is not one of %s", field, name, strings.Join(rules.Methods, ", "))
		}
		if slices.Contains(l.Methods[:i], name) {
			return fmt.Errorf("%s: %s is given twice", field, name)
		}
	}
	return nil
}

func validPath(l *tollgatev1.Limit) error {
	switch prefix := l.GetPathPrefix(); {
	case l.GetPath() != "" && prefix != "":
		return errors.New("path: it takes the place of pathPrefix, so leave that out")
	case l.GetPath() != "":
		if _, err := urlpath.ParsePattern(l.Path); err != nil {
			return fmt.Errorf("path: %.80q: %w", l.Path, err)
		}
	case prefix != "":
		if _, ok := urlpath.Literal(prefix + "x"); !ok {
			return fmt.Errorf("pathPrefix: no normalised path begins with %.80q; write it decoded and with no query, as in /v1/charges", prefix)
		}
	}
	return nil
}

func validSHA256(k *tollgatev1.Key) error {
	sum, err := hex.DecodeString(k.GetSha256())
	if k.GetSha256() != "" && (err != nil || len(sum) != 2*IDSize || !strings.EqualFold(k.Sha256[:2*IDSize], k.GetId())) {
		return field("sha256", errors.New("write all 64 hex digits of the key's SHA-256, which begin with its id"))
	}
	return nil
}
