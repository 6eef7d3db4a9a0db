package urlpath

import (
	"net/url"
	"path"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

var accepted = []struct {
	uri, path string
	depth     int32
}{
	{"/", "/", 0},
	{"/?a=/../%zz;", "/", 0},
	{"/v1/charges", "/v1/charges", 2},
	{"/v1/charges/", "/v1/charges/", 2},
	{"/%61dmin/%55sers?x=1", "/admin/Users", 2},
	{"/a%20b/c+d", "/a b/c+d", 2},
	{"/.well-known/a..b/%2ex", "/.well-known/a..b/.x", 3},
	{"/caf%C3%a9/café", "/café/café", 2},
	{"/a%2a:@=,", "/a*:@=,", 1},
}

var refused = []string{
	"", "*", "admin", "http://host/admin", "?x", "/" + strings.Repeat("a", MaxURI), strings.Repeat("/a", MaxDepth+1),
	"/admin#x", "/a?b#c", "/admin%23", "/admin%3f", "/admin%3Bx", "/admin;x", "/a/..;/admin",
	"/a%2Fb", "/a%2fb", `/a\b`, "/a%5Cb", "/a%252Fb", "/%25%32%46", "/%u002f", "/%", "/%2", "/%2?f", "/%zz",
	"/a%00", "/a\x00", "/a%0d%0a", "/a\tb", "/a b", "/a\x7f", "/a%C2%85", "/a\u0085",
	"//admin", "/a//b", "/a//", "/.", "/..", "/a/./b", "/a/../b", "/a/%2e%2E/b", "/a/.%2e", "/a/..%20/b", "/a/..?x",
	"/%c0%ae%c0%ae/b", "/%c0%af", "/\xff", "/%ed%a0%80",
}

func TestNormalize(t *testing.T) {
	for _, c := range accepted {
		if got, err := Normalize([]byte(c.uri), new([]byte)); err != nil || got.Text != c.path || got.Depth != c.depth {
			t.Errorf("Normalize(%q) = %q, %d, %v; want %q, %d", c.uri, got.Text, got.Depth, err, c.path, c.depth)
		}
	}
	for _, uri := range refused {
		if got, err := Normalize([]byte(uri), new([]byte)); err == nil {
			t.Errorf("Normalize(%q) = %q; want it refused", uri, got.Text)
		}
	}
}

// A long path is read in pieces, and nothing may be missed where two of them meet.
func TestAPathIsReadAlikeWhereverItsPiecesEnd(t *testing.T) {
	for n := 1; n < 3*scanned+2; n++ {
		head := "/" + strings.Repeat("a", n)
		for _, c := range accepted {
			got, err := Normalize([]byte(head+c.uri), new([]byte))
			if slow, _ := careful([]byte(head+c.uri), new([]byte)); err != nil || got.Text != head+c.path || got.Depth != c.depth+1 || got != slow {
				t.Fatalf("%q is %+v, %v", head+c.uri, got, err)
			}
		}
		for _, uri := range refused {
			if got, err := Normalize([]byte(head+uri), new([]byte)); err == nil && strings.HasPrefix(uri, "/") {
				t.Fatalf("%q is %+v; want it refused", head+uri, got)
			}
		}
	}
}

// Whatever is accepted must be the path that Go's own server would see, and
// must stay the same if a server decodes it again or cleans it.
func FuzzNormalize(f *testing.F) {
	for _, c := range accepted {
		f.Add(c.uri)
	}
	for _, uri := range refused {
		f.Add(uri)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		raw := []byte(uri)
		normal, err := Normalize(raw, new([]byte))
		if string(raw) != uri {
			t.Fatal("the URI was overwritten")
		}
		if err != nil {
			return
		}
		if slow, err := careful(raw, new([]byte)); err != nil || slow != normal {
			t.Fatalf("%q is %+v, and read with care %+v, %v", uri, normal, slow, err)
		}
		got, depth := normal.Text, normal.Depth
		beforeQuery, _, _ := strings.Cut(uri, "?")
		if u, err := url.ParseRequestURI(beforeQuery); err != nil || u.Path != got {
			t.Fatalf("%q became %q, and net/url says %v, %v", uri, got, u, err)
		}
		if strings.ContainsAny(got, `%\;?#`) || strings.ContainsFunc(got, unicode.IsControl) || !utf8.ValidString(got) {
			t.Fatalf("%q became %q, which can be read in two ways", uri, got)
		}
		if isASCII := !strings.ContainsFunc(got, func(r rune) bool { return r >= utf8.RuneSelf }); normal.IsASCII != isASCII {
			t.Fatalf("%q became %+v", uri, normal)
		}
		if clean := path.Clean(got); got != clean && (got != clean+"/" || clean == "/") {
			t.Fatalf("%q became %q, which cleans to %q", uri, got, clean)
		}
		if want := len(strings.FieldsFunc(got, func(r rune) bool { return r == '/' })); int(depth) != want {
			t.Fatalf("%q has depth %d; want %d", got, depth, want)
		}
	})
}
