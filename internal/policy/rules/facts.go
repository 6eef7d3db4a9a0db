package rules

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/internal/policy/urlpath"
)

// Methods are the HTTP methods that a call may have. Each is a Cedar action.
var Methods = []string{"GET", "POST", "PUT", "PATCH", "DELETE", "HEAD", "OPTIONS", "CONNECT", "TRACE"}

var methodList = strings.Join(Methods, ", ")

// A Method is a position in Methods.
type Method uint8

const methodGet, methodHead Method = 0, 5

// MethodPost is the one that a call may ask to have taken for another.
const MethodPost Method = 1

// MethodConnect is refused before any rule runs. It stays an action so that saved rules which name it still compile.
const MethodConnect Method = 7

// MaxTagName is the longest name that a call's tag may have.
const MaxTagName = 64

// ParseMethod finds a method by its name, in upper case.
func ParseMethod(name string) (Method, bool) {
	if len(name) < len("GET") || len(name) > len("OPTIONS") {
		return 0, false
	}
	letters := lettersOf(name)
	slot := &methodSlots[methodSlot(letters)]
	return slot.method, slot.letters == letters
}

// lettersOf packs a word of three to seven bytes, and its length, with no branch: a call's method cannot be guessed.
func lettersOf(word string) uint64 {
	n := len(word)
	head, tail := uint64(read16(word))|uint64(word[2])<<16, uint64(read16(word[n-3:]))|uint64(word[n-1])<<16
	return head | tail<<24 | uint64(word[n/2])<<48 | uint64(n)<<56
}

// methodSlot is different for each method.
func methodSlot(letters uint64) uint64 { return letters * 0x7af027bc08d6af57 >> 60 }

var methodSlots = func() (slots [16]struct {
	letters uint64
	method  Method
}) {
	for m, name := range Methods {
		slot := &slots[methodSlot(lettersOf(name))]
		slot.letters, slot.method = lettersOf(name), Method(m)
	}
	return slots
}()

func (m Method) String() string { return Methods[m] }

// Facts are all that a rule can see of a call.
type Facts struct {
	Key        [16]byte
	FormerKeys string // the ids, 16 bytes each, of replaced keys whose rules and limits bind this one too
	Tenant     string
	Plan       string   // the tenant's, or empty
	Scopes     []string // sorted
	Method     Method
	Path       string // begins with a slash; see SetPath
	Depth      int64
	Host       string // in lower case and without a port, or empty if the call names none
	Tags       []Tag
	IP         netip.Addr // valid, with no zone; see SetIP
	Session    bool
	HasAmount  bool
	Amount     int64

	IsSubject bool // Key stands for the subject of a JWT
	Spellings Spellings

	Unreadable *Unreadable // nil unless the call is judged with facts that are malformed

	folding    folding
	folded     []byte   // the path in one case, once it has been folded; empty if Path is so already
	ends       pathEnds // of the folded path
	folders    uint64   // bit n is set if the folded path's first n bytes end in a slash
	ranges     uint64   // the sizes of range that are of IP's family
	address    address  // the same as IP
	translated address  // the IPv6 address that IP came as, or zero
	stack      []int64  // working space for arithmetic
}

// SetPath sets the path, and what follows from it.
func (f *Facts) SetPath(p urlpath.Path) {
	f.Path = p.Text
	f.Depth = int64(p.Depth)
	f.folders = p.Slashes << 1
	f.ends.count = 0
	if f.folding = unfolded; !p.IsASCII {
		f.foldRunes()
	}
}

// SetIP sets the client's address.
func (f *Facts) SetIP(ip netip.Addr) {
	if f.IP, f.translated = ip, (address{}); ip.Is4() {
		f.address, f.ranges = addressOf4(ip), ipv4Sizes
	} else {
		f.address, f.ranges = addressOf(ip), ^uint64(ipv4Sizes)
	}
}

// SetTranslatedIP says which IPv4 address the one that was set stands for. A range within the translator's prefix still holds the call.
func (f *Facts) SetTranslatedIP(ip netip.Addr) {
	cameAs := f.address
	f.SetIP(ip)
	f.translated = cameAs
}

// translatorBits is the length of 64:ff9b::, the shortest range that can be meant for translated addresses alone.
const translatorBits = 32

// address6 returns the address that an IPv6 range of some length is tested against, if there is one.
func (f *Facts) address6(bits int) (address, bool) {
	if f.IP.Is4() {
		return f.translated, f.translated != address{} && bits >= translatorBits
	}
	return f.address, true
}

// A Tag is a string attribute of the resource. Its name is in lower case.
type Tag struct{ Name, Value string }

// Unreadable names the facts that a call has sent malformed, and notes whether any of them was needed. Its methods accept nil.
type Unreadable struct {
	Amount, Cost bool
	Tags         []string
	AllTags      bool // there were too many to read

	Needed bool
}

func (u *Unreadable) needAmount() {
	if u != nil && u.Amount {
		u.Needed = true
	}
}

// NeedTag notes that a rule or a limit goes by a tag.
func (u *Unreadable) NeedTag(name string) {
	if u == nil || name == hostTag || name == planTag {
		return
	}
	u.Needed = u.Needed || slices.Contains(u.Tags, name)
}

// hostTag is the name by which a program reads the host. It is not UTF-8, so no rule or call can name it as a tag.
const hostTag = "\xfe"

// planTag is the same for the plan.
const planTag = "\xfd"

// text returns a tag, the host, the plan, or with no name the path.
func (f *Facts) text(name string) (value string, ok bool) {
	switch name {
	case "", anyPathTag:
		return f.Path, true
	case hostTag:
		return f.Host, true
	case planTag:
		return f.Plan, true
	}
	for _, t := range f.Tags {
		if t.Name == name {
			return t.Value, true
		}
	}
	return "", false
}

// IsKey reports whether a rule or a limit that names an id, given as 16 bytes, names the call's key.
func (f *Facts) IsKey(id string) bool { return string(f.Key[:]) == id || hasID(f.FormerKeys, id) }

// IsAlias reports whether an id is that of the call's subject at another issuer which accepts its JWT.
func (f *Facts) IsAlias(id string) bool { return hasID(f.Spellings.Subjects, id) }

func hasID(ids, id string) bool {
	const size = len(Facts{}.Key)
	for ; len(ids) >= size; ids = ids[size:] {
		if ids[:size] == id {
			return true
		}
	}
	return false
}

func (f *Facts) hasScope(scope string) bool {
	_, ok := slices.BinarySearch(f.Scopes, scope)
	return ok
}
