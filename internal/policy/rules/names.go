package rules

import (
	"encoding/hex"
	"iter"
	"regexp"
	"strings"
	"unicode/utf8"
)

// KeysNamed yields every string in a rule's text that spells a key's id. It does not parse the rule,
// so that a keeper can search all of a tenant's rules in the time that a rotation may take.
func KeysNamed(text string) iter.Seq[[16]byte] {
	return func(yield func([16]byte) bool) {
		_, rest, _ := strings.Cut(text, `"`)
		for len(rest) > idDigits {
			// No id begins before a quote that is this near, so a text of quotes takes no longer than another.
			if near := strings.LastIndexByte(rest[:idDigits], '"'); near >= 0 {
				rest = rest[near+1:]
				continue
			}
			var quoted string
			quoted, rest, _ = strings.Cut(rest, `"`)
			if id, ok := spelledID(quoted); ok && !yield(id) {
				return
			}
		}
	}
}

const idDigits = 32

// spelledID reads 32 hex digits, any of which may be written as an escape such as \x61 or \u{61}.
func spelledID(s string) (id [16]byte, ok bool) {
	if len(s) == idDigits {
		_, err := hex.Decode(id[:], []byte(s))
		return id, err == nil
	} else if !strings.Contains(s, `\`) {
		return id, false
	}
	var digits [idDigits]byte
	for i := range digits {
		if s == "" {
			return id, false
		}
		r, rest := rune(s[0]), s[1:]
		if r == '\\' && rest != "" {
			if r, rest, ok = unescape(rest); !ok || r >= utf8.RuneSelf {
				return id, false
			}
		}
		digits[i], s = byte(r), rest
	}
	if s != "" {
		return id, false
	}
	_, err := hex.Decode(id[:], digits[:])
	return id, err == nil
}

var entityLiteral = regexp.MustCompile(`(Key|Tenant)(\s|//.*|/\*(?s:.*)\*/)*::`)

// NamesAnybody reports whether a rule's text names a key or a tenant.
func NamesAnybody(text string) bool { return entityLiteral.MatchString(text) }

// Named has the ids that a rule compares its caller with. A misspelt one matches nobody.
type Named struct {
	Plans, Tenants, Issuers []string
	// RestrictedPlans are the plans that can get a call refused: those that a forbid asks for, or that a permit exempts.
	// If one is misspelt, the rule allows calls that it was meant to refuse.
	RestrictedPlans []string
}

var subjectLiteral = regexp.MustCompile(`Key\s*::\s*"([\w.-]+)/`)

func (c *compiled) named(text string) (n Named) {
	c.condition.addNames(&n, sway{helps: c.effect == Permit, harms: c.effect == Forbid})
	if strings.Contains(text, "/") && strings.Contains(text, "Key") {
		for _, match := range subjectLiteral.FindAllStringSubmatch(text, -1) {
			n.Issuers = append(n.Issuers, match[1])
		}
	}
	return n
}

func (e *expr) addNames(n *Named, s sway) {
	switch {
	case e.cond != nil:
		e.cond.addNames(n, e.swayOfCond(s))
		e.then.addNames(n, s)
		e.otherwise.addNames(n, s)
	case e.op == opTenant:
		n.Tenants = append(n.Tenants, e.arg)
	case e.op == opEqual && e.tag == planTag && e.arg != "":
		if n.Plans = append(n.Plans, e.arg); s.harms {
			n.RestrictedPlans = append(n.RestrictedPlans, e.arg)
		}
	}
}
