package rules

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// A token is a word, a number, a string with its quotes, or an operator. The empty token is the end.
type token struct {
	text string
	at   int // its offset in the rule
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' }

func (t token) isWord() bool   { return t.text != "" && isLetter(t.text[0]) }
func (t token) isNumber() bool { return t.text != "" && isDigit(t.text[0]) }
func (t token) isString() bool { return t.text != "" && t.text[0] == '"' }

// isName reports whether a token is a word that Cedar does not reserve.
func (t token) isName() bool {
	switch t.text {
	case "true", "false", "if", "then", "else", "in", "like", "has", "is", "__cedar":
		return false
	}
	return t.isWord()
}

// scan returns the first token at or after an offset.
func (p *parser) scan(from int) token {
	start := p.skipBlank(from)
	rest := p.text[start:]
	n := 1
	switch {
	case rest == "":
		n = 0
	case isLetter(rest[0]):
		for n < len(rest) && (isLetter(rest[n]) || isDigit(rest[n])) {
			n++
		}
	case isDigit(rest[0]):
		for n < len(rest) && isDigit(rest[n]) {
			n++
		}
	case rest[0] == '"':
		for ; n < len(rest) && rest[n] != '"'; n++ {
			if rest[n] == '\\' {
				n++
			}
		}
		if n >= len(rest) {
			p.fail(start, "this string has no closing quote")
			return token{at: len(p.text)}
		}
		n++
	case len(rest) > 1 && isPair(rest[:2]):
		n = 2
	default:
		_, n = utf8.DecodeRuneInString(rest)
	}
	return token{rest[:n], start}
}

func isPair(s string) bool {
	return s == "::" || s == "==" || s == "!=" || s == "<=" || s == ">=" || s == "&&" || s == "||"
}

// skipBlank returns the first offset from i that is in no space or comment.
func (p *parser) skipBlank(i int) int {
	for i < len(p.text) {
		switch rest := p.text[i:]; {
		case rest[0] == ' ', rest[0] == '\t', rest[0] == '\r', rest[0] == '\n':
			i++
		case strings.HasPrefix(rest, "//"):
			comment, _, _ := strings.Cut(rest, "\n")
			// Implementations of Cedar disagree on whether what follows is still a comment.
			if at := strings.IndexByte(strings.TrimRight(comment, "\r"), '\r'); at >= 0 {
				p.fail(i+at, "a comment holds a carriage return; end it with a line feed")
			}
			i += len(comment)
		case strings.HasPrefix(rest, "/*"):
			_, after, closed := strings.Cut(rest[2:], "*/")
			if !closed {
				p.fail(i, "this comment is never closed")
			}
			i = len(p.text) - len(after)
		default:
			return i
		}
	}
	return i
}

// unquote returns what a string token stands for. In a pattern, each bare * becomes the wildcard.
// It returns a fault if the string has an escape that Cedar does not define, or defines in two ways.
func unquote(quoted string, pattern bool) (text, fault string) {
	s := quoted[1 : len(quoted)-1]
	if !strings.Contains(s, `\`) {
		if pattern {
			s = strings.ReplaceAll(s, "*", wildcard)
		}
		return s, ""
	}
	var b strings.Builder
	for s != "" {
		switch {
		case pattern && s[0] == '*':
			b.WriteString(wildcard)
			s = s[1:]
		case pattern && strings.HasPrefix(s, `\*`):
			b.WriteByte('*')
			s = s[2:]
		case s[0] != '\\':
			b.WriteByte(s[0])
			s = s[1:]
		default:
			r, rest, ok := unescape(s[1:])
			if !ok {
				return "", `this string has an unknown escape; write \\ for a backslash`
			}
			if pattern && r == '*' {
				return "", `implementations of Cedar disagree on \x2a and \u{2a} in a pattern; write * for any text, or \* for a star`
			}
			b.WriteRune(r)
			s = rest
		}
	}
	return b.String(), ""
}

// unescape reads what follows a backslash.
func unescape(s string) (r rune, rest string, ok bool) {
	if i := strings.IndexByte(`nrt0\'"`, s[0]); i >= 0 {
		return rune("\n\r\t\x00\\'\""[i]), s[1:], true
	}
	if s[0] == 'x' && len(s) >= 3 {
		n, err := strconv.ParseUint(s[1:3], 16, 7)
		return rune(n), s[3:], err == nil
	}
	if digits, found := strings.CutPrefix(s, "u{"); found && !strings.HasPrefix(digits, "_") {
		digits, rest, closed := strings.Cut(digits, "}")
		digits = strings.ReplaceAll(digits, "_", "")
		n, err := strconv.ParseUint(digits, 16, 31)
		return rune(n), rest, closed && err == nil && len(digits) <= 6 && utf8.ValidRune(rune(n))
	}
	return 0, "", false
}
