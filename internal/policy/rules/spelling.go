package rules

import (
	"strings"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

// Servers run one handler for many spellings of a call: HEAD for GET, and /ADMIN, /admin/ or /admin.json for /admin.
// A gate cannot know which its API does. So a test that makes a forbid match is true of every spelling, and
// a test that lets a call through, in a permit or in a forbid's exception, only of the one that is written.

// Spellings are the other ways in which an API may read a call. With the zero value, rules take the call just as it is.
type Spellings struct {
	Heeded    bool
	Overrides MethodSet // that the call asks to be taken for
	Subjects  string    // the ids, 16 bytes each, that its JWT's subject has at the other issuers which accept that token
}

// A MethodSet has a bit for each Method.
type MethodSet uint16

// With returns the set with one more method.
func (s MethodSet) With(m Method) MethodSet { return s | 1<<m }

// namedMethods are those that the call itself names.
func (f *Facts) namedMethods() MethodSet { return f.Spellings.Overrides.With(f.Method) }

// servedMethods are those whose handlers the call may reach.
func (f *Facts) servedMethods() MethodSet {
	named := f.namedMethods()
	if f.Spellings.Heeded && named.With(methodHead) == named {
		return named.With(methodGet)
	}
	return named
}

// These are the names by which a program tests every spelling of the path. They differ only while spellings are not heeded.
const (
	anyPathTag   = "\xfc" // it then tests the path as it is
	otherPathTag = "\xfb" // it is then false
)

func isSpelledPath(tag string) bool { return tag == anyPathTag || tag == otherPathTag }

// foldRune gives one rune for all that some server takes for the same letter.
func foldRune(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }

func foldPattern(pattern string) string {
	if isFolded(pattern) {
		return pattern
	}
	literals := strings.Split(pattern, wildcard)
	for i, literal := range literals {
		literals[i] = strings.Map(foldRune, literal)
	}
	return strings.Join(literals, wildcard)
}

// isFolded reports whether a text is ASCII with no capitals, as most paths are.
func isFolded(s string) bool {
	for i := range len(s) {
		if s[i]-'A' <= 'Z'-'A' || s[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// foldPath sets f.folded, and moves f.folders to it, since a letter's length can change with its case.
func (f *Facts) foldPath() {
	if f.folded = f.folded[:0]; isFolded(f.Path) {
		return
	}
	f.folders = 0
	for _, r := range f.Path {
		if f.folded = utf8.AppendRune(f.folded, foldRune(r)); r == '/' {
			f.folders |= 1 << len(f.folded)
		}
	}
}

// foldedPath returns the path in one case. All guards go by that.
func (f *Facts) foldedPath() string {
	if len(f.folded) == 0 {
		return f.Path
	}
	return unsafe.String(&f.folded[0], len(f.folded))
}

// shorten takes a last slash off a path, or else a last extension. It returns "" if there is neither.
func shorten(path string) string {
	if short, ok := strings.CutSuffix(path, "/"); ok {
		return short
	}
	for i := len(path) - 1; i > 0 && path[i-1] != '/'; i-- {
		if path[i] == '.' {
			return path[:i]
		}
	}
	return ""
}

// paths yields the folded path, then that without a last slash, and then that without an extension.
func (f *Facts) paths(yield func(string) bool) {
	path := f.foldedPath()
	if len(path) > 1 && path[len(path)-1] == '/' {
		if !yield(path) {
			return
		}
		path = shorten(path)
	}
	if short := shorten(path); yield(path) && short != "" {
		yield(short)
	}
}

func (o op) holdsOfSomePath(f *Facts, tag, arg string) bool {
	if !f.Spellings.Heeded {
		return tag == anyPathTag && o.holdsOfText(f, f.Path, arg)
	}
	for path := range f.paths {
		if o.holdsOfText(f, path, arg) {
			return true
		}
	}
	return false
}

// bytesSearched returns how much text a pattern is matched against.
func (f *Facts) bytesSearched(tag string) (n int) {
	if isSpelledPath(tag) && f.Spellings.Heeded {
		for path := range f.paths {
			n += len(path)
		}
		return n
	}
	s, _ := f.text(tag)
	return len(s)
}

// inEverySpelling returns a forbid's condition as it is run. It is true of every call that the written one is.
//
// A test such as that of an `if` can both make the rule match and let a call through. A rule that has one is run with it read both ways.
func (e *expr) inEverySpelling() *expr {
	var narrow speller
	written := narrow.respell(e, sway{harms: true})
	if !narrow.metTwoWay {
		return written
	}
	wide := speller{widensTwoWay: true}
	return or(written, wide.respell(e, sway{harms: true}))
}

type speller struct{ widensTwoWay, metTwoWay bool }

func (sp *speller) respell(e *expr, s sway) *expr {
	if e.cond != nil {
		cond, then, otherwise := sp.respell(e.cond, e.swayOfCond(s)), sp.respell(e.then, s), sp.respell(e.otherwise, s)
		if cond == e.cond && then == e.then && otherwise == e.otherwise {
			return e
		}
		return choose(cond, then, otherwise)
	}
	if !s.harms {
		return e.narrowed()
	}
	wide := e.widened()
	if s.helps && !sp.widensTwoWay {
		sp.metTwoWay = sp.metTwoWay || wide != e
		return e
	}
	return wide
}

// narrowed returns a test that a call cannot meet by asking to be taken for another method.
func (e *expr) narrowed() *expr {
	if e.methods() == 0 {
		return e
	}
	return step(opEveryMethod, "", e.arg)
}

// widened returns a test that is true if this one is of any spelling.
func (e *expr) widened() *expr {
	switch {
	case e.methods() != 0:
		return step(opAnyMethod, "", e.arg)
	case e.op == opSubject:
		return step(opAnySubject, "", e.arg, e.guards...)
	case !e.testsPath():
		return e
	}
	pattern := foldPattern(e.arg)
	// After a wildcard a last slash is the very thing that is tested, as in "*/".
	if short, ok := strings.CutSuffix(pattern, "/"); ok && e.op != opPrefix && short != "" && !strings.HasSuffix(short, wildcard) {
		pattern = short
	}
	if pattern == e.arg {
		return step(e.op, anyPathTag, pattern, e.guards...)
	}
	other := step(e.op, otherPathTag, pattern)
	other.guards = pathGuards(strings.Split(other.pattern(), wildcard))
	return or(e, other)
}

func (e *expr) testsPath() bool {
	return e.tag == "" && (e.op == opEqual || e.op == opPrefix || e.op == opLike)
}

// pattern returns what a test of a text was made from.
func (e *expr) pattern() string {
	if e.op == opPrefix {
		return e.arg + wildcard
	}
	return e.arg
}
