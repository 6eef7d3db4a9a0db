package rules

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/urlpath"
)

// Servers run one handler for many spellings of a call: HEAD for GET, and /ADMIN, /admin/ or /admin.json for /admin.
// A gate cannot know which its API does. So a test that makes a forbid or a limit match is true of every spelling, and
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
func (s MethodSet) With(m Method) MethodSet { return s | 1<<(m%16) }

// namedMethods are those that the call itself names.
func (f *Facts) namedMethods() MethodSet { return f.Spellings.Overrides.With(f.Method) }

// ServedMethods are those whose handlers the call may reach.
func (f *Facts) ServedMethods() MethodSet {
	named := f.namedMethods()
	if f.Spellings.Heeded && named.With(methodHead) == named {
		return named.With(methodGet)
	}
	return named
}

// These are the names by which a forbid's program tests the path.
const (
	anyPathTag     = "\xfc" // every spelling, or while those are not heeded, the path as it is
	otherPathTag   = "\xfb" // every spelling, and is false while those are not heeded
	writtenPathTag = "\xfa" // the path as it is, and is false once they are
)

func isSpelledPath(tag string) bool {
	return len(tag) == 1 && tag[0]-writtenPathTag[0] <= anyPathTag[0]-writtenPathTag[0]
}

// idlePathTag returns the one whose tests are false. They take no steps, so a rule costs what it did as it was written.
func (f *Facts) idlePathTag() byte {
	if f.Spellings.Heeded {
		return writtenPathTag[0]
	}
	return otherPathTag[0]
}

func foldPattern(pattern string) string {
	if isFolded(pattern) {
		return pattern
	}
	literals := strings.Split(pattern, wildcard)
	for i, literal := range literals {
		literals[i] = urlpath.Fold(literal)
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

// A folding says how far a call's path has been put in one case. Most calls run no rule that needs that.
type folding uint8

const (
	unfolded    folding = iota // it is ASCII, and Facts.folded is not yet set
	foldedASCII                // each byte is where it was
	foldedRunes                // a letter's length may have changed with its case
)

func (f *Facts) foldRunes() {
	f.folding, f.folded, f.folders = foldedRunes, f.folded[:0], 0
	for _, r := range f.Path {
		if r >= utf8.RuneSelf {
			f.folded = utf8.AppendRune(f.folded, urlpath.FoldRune(r))
			continue
		}
		if f.folded = append(f.folded, lowerCase(byte(r))); r == '/' {
			f.folders |= 1 << len(f.folded)
		}
	}
}

func lowerCase(b byte) byte         { return byte(lowerCases(uint64(b))) }
func lowerCases(word uint64) uint64 { return word | capitalsIn(word) }

// capitalsIn returns the caseBit of each capital in a word of ASCII.
func capitalsIn(word uint64) uint64 {
	const each = 0x0101010101010101
	return (word + each*(0x80-'A')) &^ (word + each*(0x7f-'Z')) >> 2 & anyCase
}

// foldASCII takes eight bytes at a time, and copies nothing if there is no capital.
func (f *Facts) foldASCII() {
	const word = 8
	path, at := Block(f.Path), 0
	f.folding, f.folded = foldedASCII, f.folded[:0]
	if len(path) < word {
		for i := range len(path) {
			f.folded = append(f.folded, lowerCase(path[i]))
		}
		return
	}
	last := len(path) - word
	for at < last && capitalsIn(path.long(at)) == 0 {
		at += word
	}
	if at >= last && capitalsIn(path.long(last)) == 0 {
		return
	}
	folded := append(f.folded, path...)
	for ; at < last; at += word {
		binary.LittleEndian.PutUint64(folded[at:at+word], lowerCases(path.long(at)))
	}
	binary.LittleEndian.PutUint64(folded[last:], lowerCases(path.long(last)))
	f.folded = folded
}

// foldedPath returns the path in one case.
func (f *Facts) foldedPath() string {
	if f.folding == unfolded {
		f.foldASCII()
	}
	if len(f.folded) == 0 {
		return f.Path
	}
	return unsafe.String(&f.folded[0], len(f.folded))
}

// guardedPath will do in place of foldedPath where ASCII's case does not matter, as in a guard's hash.
func (f *Facts) guardedPath() string {
	if f.folding == foldedRunes {
		return unsafe.String(unsafe.SliceData(f.folded), len(f.folded))
	}
	return f.Path
}

// folderFormats ask for a folder itself, in the routers of Rails and of Django's REST framework. Any other such name is a hidden file's.
var folderFormats = []string{".json", ".xml", ".html", ".csv", ".api"}

// pathEnds has where each spelling of the folded path ends. It is found once for a call, since a test is reckoned to take one step.
type pathEnds struct {
	at          [4]int
	count       int  // zero until they are found
	namesFolder bool // the last spelling is one segment shorter
}

func (e *pathEnds) add(end int) { e.at[e.count], e.count = end, e.count+1 }

// findEnds finds the whole path, and then each start of it that a server may take it for: without a last slash, without
// a last extension, and without any, as Spring's suffix patterns have it.
func findEnds(path string) (e pathEnds) {
	if e.add(len(path)); len(path) > 1 && path[len(path)-1] == '/' {
		path = path[:len(path)-1]
		e.add(len(path))
	}
	name := strings.LastIndexByte(path, '/') + 1
	if name == len(path) {
		return e
	}
	isFormat := func(format string) bool { return strings.EqualFold(format, path[name:]) }
	if e.namesFolder = path[name] == '.' && slices.ContainsFunc(folderFormats, isFormat); e.namesFolder {
		e.add(max(name-1, 1))
	} else if dot := strings.IndexByte(path[name+1:], '.'); dot >= 0 {
		first, last := name+1+dot, strings.LastIndexByte(path, '.')
		if e.add(last); first < last {
			e.add(first)
		}
	}
	return e
}

func (f *Facts) pathEnds() *pathEnds {
	if f.ends.count == 0 {
		f.ends = findEnds(f.guardedPath())
	}
	return &f.ends
}

// paths yields each spelling of the folded path.
func (f *Facts) paths(yield func(string) bool) {
	path, ends := f.foldedPath(), f.pathEnds()
	for _, end := range ends.at[:ends.count] {
		if !yield(path[:end]) {
			return
		}
	}
}

// PathFits reports whether any spelling of the path fits a limit's pattern.
func (f *Facts) PathFits(pattern urlpath.Pattern) bool {
	return !f.lacksClue(pattern.Clue()) && f.someSpellingFits(pattern)
}

// lacksClue rules out most patterns with one comparison, and no folding. It knows only the segments that begin in a path's first 64 bytes.
func (f *Facts) lacksClue(segment int, word, mask uint64) bool {
	const size = 8
	starts, path := f.folders, Block(f.guardedPath())
	for range segment {
		starts &= starts - 1
	}
	if starts == 0 || len(path) < size {
		return false
	}
	from := min(lowest(starts), len(path)-size)
	return (path.long(from)>>(8*uint(lowest(starts)-from))^word)&^anyCase&mask != 0
}

func (f *Facts) someSpellingFits(pattern urlpath.Pattern) bool {
	path, ends, depth := f.foldedPath(), f.pathEnds(), int(f.Depth)
	for i, end := range ends.at[:ends.count] {
		if ends.namesFolder && i == ends.count-1 {
			depth--
		}
		if pattern.Matches(path[:end], depth) {
			return true
		}
	}
	return false
}

// PathBegins reports whether any spelling of the path begins with a folded prefix. Each is a start of the folded path.
func (f *Facts) PathBegins(prefix string) bool {
	const word = 8
	path, last := Block(f.Path), len(prefix)-word
	switch {
	case f.folding != unfolded || len(path) < word:
		return strings.HasPrefix(f.foldedPath(), prefix)
	case len(prefix) > len(path):
		return false
	case last < 0:
		var head [word]byte
		binary.LittleEndian.PutUint64(head[:], lowerCases(path.long(0)))
		return string(head[:len(prefix)]) == prefix
	}
	differs := lowerCases(path.long(last)) ^ Block(prefix).long(last)
	for at := 0; at < last; at += word {
		differs |= lowerCases(path.long(at)) ^ Block(prefix).long(at)
	}
	return differs == 0
}

func (o op) holdsOfSomePath(f *Facts, arg string) bool {
	switch {
	case !f.Spellings.Heeded:
		return o.holdsOfText(f, f.Path, arg)
	case o == opLike:
		return f.hasPathLike(arg)
	case o == opPrefix:
		return f.PathBegins(arg)
	}
	for path := range f.paths {
		if o.holdsOfText(f, path, arg) {
			return true
		}
	}
	return false
}

func (f *Facts) hasDepthBetween(bounds string) bool {
	return isBetween(f.Depth, bounds) || f.Spellings.Heeded && f.pathEnds().namesFolder && isBetween(f.Depth-1, bounds)
}

// hasPathLike searches once for all spellings, since they differ only in where they end.
func (f *Facts) hasPathLike(pattern string) bool {
	rest, end, found := matchAllButEnd(f.foldedPath(), pattern)
	if !found {
		return false
	}
	used := len(f.foldedPath()) - len(rest)
	for path := range f.paths {
		if len(path) >= used && strings.HasSuffix(path[used:], end) {
			return true
		}
	}
	return false
}

// bytesSearched returns how much text a pattern is matched against.
func (f *Facts) bytesSearched(tag string) int {
	if isSpelledPath(tag) {
		return len(f.Path)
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
	case e.op == opDepth:
		return step(opAnyDepth, "", e.arg)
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
	return or(step(e.op, writtenPathTag, e.arg, e.guards...), other)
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
