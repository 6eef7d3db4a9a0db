package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"unsafe"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// What a limit's per and scope may be.
const (
	perKey      = "key"
	perIP       = "ip"
	perAttr     = "attr:" // and the attribute's name
	scopeRegion = "region"
)

// PerOf returns what a limit is counted by, in lower case. It is empty for a limit on the whole tenant.
func PerOf(l *tollgatev1.Limit) string {
	per := strings.ToLower(l.GetPer())
	return per[:min(len(per), len(perAttr)+MaxAttrName)] // a valid one is no longer
}

// NeedsFacts reports whether a limit goes by a call's own cost, or by one of its attributes.
func NeedsFacts(l *tollgatev1.Limit) bool { return TakesCallsCost(l) || isPerAttr(PerOf(l)) }

func isPerAttr(per string) bool { return strings.HasPrefix(per, perAttr) }

// subject returns the number that stands for the call's key, address or attribute. Two that had the same number would
// share a count. Addresses never do, and to find another's key or value with the same one takes 2^64 tries.
func (v *Verdict) subject(per string) uint64 {
	switch per {
	case perKey:
		return subjectOfKey(v.KeyID)
	case perIP:
		return subjectOfAddress(v.facts.IP)
	}
	for _, tag := range v.facts.Tags {
		if tag.Name == strings.TrimPrefix(per, perAttr) {
			return subjectOfValue(tag.Value)
		}
	}
	return subjectOfValue("")
}

// ParseSubject returns what Limit.Subject is for a subject as an operator writes it. It fails if that is not of the limit's kind.
func ParseSubject(l *tollgatev1.Limit, text string) (subject uint64, ok bool) {
	switch l.GetPer() {
	case perKey:
		id, err := ParsePrincipal(text)
		return subjectOfKey(id), err == nil
	case perIP:
		address, err := netip.ParseAddr(text)
		return subjectOfAddress(Untranslated(address.Unmap())), err == nil
	}
	return subjectOfValue(text), l.GetPer() != ""
}

func subjectOfKey(id KeyID) uint64 {
	return binary.LittleEndian.Uint64(id[:]) ^ binary.LittleEndian.Uint64(id[8:])
}

func subjectOfAddress(address netip.Addr) uint64 {
	const multicast = 0xff << 56 // no call comes from such an IPv6 address
	ip := address.As16()
	if address.Is4() {
		return multicast | uint64(binary.BigEndian.Uint32(ip[12:]))
	}
	return binary.BigEndian.Uint64(ip[:]) // one customer has all of a /64
}

func subjectOfValue(value string) uint64 {
	sum := sha256.Sum256(unsafe.Slice(unsafe.StringData(value), len(value)))
	return binary.LittleEndian.Uint64(sum[:])
}

func validSubject(l *tollgatev1.Limit) error {
	per := l.GetPer()
	attr, isAttr := strings.CutPrefix(per, perAttr)
	switch {
	case per == "" && (l.GetScope() == "" || l.GetOpen()):
		return nil
	case per == "":
		return errors.New("scope: it goes with per or open; leave it out for a limit on the whole tenant, which holds over all regions together")
	case isAttr && !isWord(attr, MaxAttrName, ""):
		return fmt.Errorf("per: %w", errAttrName)
	case !isAttr && per != perKey && per != perIP:
		return fmt.Errorf("per: %.40q is not key, ip or attr:NAME", per)
	case l.Scope != scopeRegion:
		return errors.New(`scope: a limit with per needs the scope "region", because each region counts it by itself: a subject that calls in two regions has it twice`)
	case l.CalendarMonth:
		return errors.New("calendarMonth: a limit with per has a window of at most a day, because a gate's crash refuses its subjects until the window ends")
	case l.WaitMs > 0:
		return errors.New("waitMs: a limit with per gets no units from other regions, so there is nothing to wait for: leave it out")
	}
	return nil
}
