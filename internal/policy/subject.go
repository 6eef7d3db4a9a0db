package policy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A SubjectLimit is a limit that each subject has for itself, with the subject of one call. It has no account, so all its terms
// are here, as of the verdict's version. Its slices are good until the verdict is reused.
type SubjectLimit struct {
	Name []byte
	Per  []byte // "key", "ip" or "attr:NAME", in lower case
	// Subject is the id of a key or of a JWT's principal, an IPv4 address, the first half of an IPv6 address,
	// or an attribute's value. It is empty for a call that lacks the attribute.
	Subject []byte

	Units   uint64
	Burst   uint64 // zero unless it is a token bucket
	Seconds uint32
	Cost    uint32 // of this call: at least 1
	Shadow  bool
}

// What a limit's per and scope may be.
const (
	perKey      = "key"
	perIP       = "ip"
	perAttr     = "attr:" // and the attribute's name
	scopeRegion = "region"
)

// MaxSubjectWindowSeconds is the longest window of a limit for each subject.
const MaxSubjectWindowSeconds = 60

// subjectTerms are the part of a limit's entry that only a limit with per has:
//
//	burst(8) seconds(4) cost(4) per
type subjectTerms string

func newSubjectTerms(spec *tollgatev1.Limit) subjectTerms {
	if spec.GetPer() == "" {
		return ""
	}
	b := binary.LittleEndian.AppendUint64(nil, spec.Burst)
	b = binary.LittleEndian.AppendUint32(b, spec.WindowSeconds)
	b = binary.LittleEndian.AppendUint32(b, max(spec.Cost, 1))
	per := strings.ToLower(spec.Per)
	return subjectTerms(append(b, per[:min(len(per), len(perAttr)+MaxAttrName)]...))
}

func (t subjectTerms) burst() uint64   { return binary.LittleEndian.Uint64([]byte(t[:8])) }
func (t subjectTerms) seconds() uint32 { return binary.LittleEndian.Uint32([]byte(t[8:12])) }
func (t subjectTerms) cost() uint32    { return binary.LittleEndian.Uint32([]byte(t[12:16])) }
func (t subjectTerms) per() string     { return string(t[16:]) }

// addSubjectLimit adds the first of some limits to v.SubjectLimits.
func (v *Verdict) addSubjectLimit(spec limits) {
	h, terms := spec.head(), spec.subjectTerms()
	name := len(v.names)
	v.names = append(v.names, spec.name()...)
	per := len(v.names)
	v.names = append(v.names, terms.per()...)
	subject := len(v.names)
	v.names = v.appendSubject(v.names, terms.per())

	v.SubjectLimits = slices.Grow(v.SubjectLimits, 1)[:len(v.SubjectLimits)+1]
	found := &v.SubjectLimits[len(v.SubjectLimits)-1]
	found.Name, found.Per, found.Subject = v.names[name:per:per], v.names[per:subject:subject], slices.Clip(v.names[subject:])
	found.Units, found.Burst, found.Seconds, found.Cost, found.Shadow = h.units(), terms.burst(), terms.seconds(), terms.cost(), h.has(isShadow)
	if h.has(costsFromCall) && v.Cost != 0 {
		found.Cost = v.Cost
	}
}

func (v *Verdict) appendSubject(b []byte, per string) []byte {
	switch per {
	case perKey:
		return append(b, v.KeyID[:]...)
	case perIP:
		ip := v.facts.IP.As16()
		if v.facts.IP.Is4() {
			return append(b, ip[12:]...)
		}
		return append(b, ip[:8]...) // one customer has all of a /64
	}
	for _, tag := range v.facts.Tags {
		if tag.Name == strings.TrimPrefix(per, perAttr) {
			return append(b, tag.Value...)
		}
	}
	return b
}

func validSubject(l *tollgatev1.Limit) error {
	per := l.GetPer()
	attr, isAttr := strings.CutPrefix(per, perAttr)
	switch {
	case per == "" && l.GetScope() == "":
		return nil
	case per == "":
		return errors.New("scope: it goes with per; leave it out for a limit on the whole tenant, which holds over all regions together")
	case isAttr && !isWord(attr, MaxAttrName, ""):
		return fmt.Errorf("per: %w", errAttrName)
	case !isAttr && per != perKey && per != perIP:
		return fmt.Errorf("per: %.40q is not key, ip or attr:NAME", per)
	case l.Scope != scopeRegion:
		return errors.New(`scope: a limit with per needs the scope "region", because each region counts it by itself: a subject that calls in two regions has it twice`)
	case l.CalendarMonth || l.WindowSeconds > MaxSubjectWindowSeconds:
		return fmt.Errorf("windowSeconds: a limit with per has a window of at most %d seconds", MaxSubjectWindowSeconds)
	case l.WaitMs > 0:
		return errors.New("waitMs: a limit with per gets no units from other regions, so there is nothing to wait for: leave it out")
	}
	return nil
}
