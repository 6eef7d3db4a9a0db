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
	scopeGlobal = "global"
)

// PerOf returns what a limit is counted by, in lower case. It is empty for a limit on the whole tenant.
func PerOf(l *tollgatev1.Limit) string {
	per := strings.ToLower(l.GetPer())
	return per[:min(len(per), len(perAttr)+MaxAttrName)] // a valid one is no longer
}

// IsGlobal reports whether each subject has a limit over all regions together.
func IsGlobal(l *tollgatev1.Limit) bool { return l.GetScope() == scopeGlobal }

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
	case IsGlobal(l) && per == perIP:
		return errors.New(`scope: a limit per ip needs the scope "region", because regions tell each other of every global subject, and strangers can make up addresses without end`)
	case IsGlobal(l):
	case l.Scope != scopeRegion:
		return errors.New(`scope: a limit with per needs the scope "region", for each region to count it by itself, or "global", for all regions together`)
	case l.CalendarMonth:
		return errors.New(`calendarMonth: a limit with per and the scope "region" has a window of at most a day, because a region's loss of power refuses its subjects until the window ends: use the scope "global"`)
	case l.WaitMs > 0:
		return errors.New(`waitMs: a limit with the scope "region" gets no units from other regions, so there is nothing to wait for: leave it out`)
	}
	return nil
}
