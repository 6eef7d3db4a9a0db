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

const methodGet, methodPost, methodHead Method = 0, 1, 5

// MethodConnect is refused before any rule runs. It stays an action so that saved rules which name it still compile.
const MethodConnect Method = 7

// MaxTagName is the longest name that a call's tag may have.
const MaxTagName = 64

// ParseMethod finds a method by its name, in upper case.
func ParseMethod(name string) (Method, bool) {
	switch name { // nearly every call has one of these
	case "GET":
		return methodGet, true
	case "POST":
		return methodPost, true
	}
	i := slices.Index(Methods, name)
	return Method(i), i >= 0
}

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
	f.IP, f.address, f.translated = ip, addressOf(ip), address{}
	if f.ranges = ipv4Sizes; !ip.Is4() {
		f.ranges = ^f.ranges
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
