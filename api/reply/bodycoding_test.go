package reply

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"crypto/rand"
	"io"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func compressed[W io.WriteCloser](newWriter func(io.Writer) W, text string) string {
	var out bytes.Buffer
	w := newWriter(&out)
	io.WriteString(w, text)
	w.Close()
	return out.String()
}

func TestAMethodIsFoundInACompressedBody(t *testing.T) {
	const form = "a=1&a=1&a=1&a=1&a=1&_method=DELETE"
	bare := func(w io.Writer) *flate.Writer { f, _ := flate.NewWriter(w, flate.BestCompression); return f }
	var noise strings.Builder
	for noise.Len() < 2*longestCompressed {
		noise.WriteString(rand.Text())
	}
	for name, c := range map[string]struct{ coding, body, want string }{
		"gzip":           {"GZip", compressed(gzip.NewWriter, form), "DELETE"},
		"two members":    {"x-gzip", compressed(gzip.NewWriter, "_met") + compressed(gzip.NewWriter, "hod=PUT"), "PUT"},
		"zlib":           {"deflate", compressed(zlib.NewWriter, form), "DELETE"},
		"no framing":     {"identity, deflate", compressed(bare, form), "DELETE"},
		"no method":      {"gzip", compressed(gzip.NewWriter, noise.String()[:9000]), ""},
		"no compression": {"utf-8", "a=1", ""},
		"Brotli":         {"br", "abc", anyMethod},
		"twice":          {"gzip, gzip", compressed(gzip.NewWriter, compressed(gzip.NewWriter, form)), anyMethod},
		"a bomb":         {"gzip", compressed(gzip.NewWriter, strings.Repeat("a", 1<<16)), anyMethod},
		"too long":       {"gzip", compressed(gzip.NewWriter, noise.String()), anyMethod},
		"corrupt":        {"gzip", compressed(gzip.NewWriter, "a=1") + "and some more bytes", anyMethod},
	} {
		for cut := range min(len(c.body), 40) {
			f := FindMethods("POST", asForm).Compressed(c.coding)
			f.Read([]byte(c.body[:cut]), false)
			if f.Read([]byte(c.body[cut:]), true); strings.Join(f.found, " ") != c.want {
				t.Errorf("%s, cut at %d, names %q", name, cut, f.found)
				break
			}
		}
	}
}

func TestACompressedMethodIsFoundBeforeItsStreamEnds(t *testing.T) {
	var start bytes.Buffer
	w := gzip.NewWriter(&start)
	io.WriteString(w, `{"_method":"DELETE"}`)
	w.Flush()
	if !FindMethods("POST", asJSON).Compressed("gzip").Read(start.Bytes(), false) {
		t.Error("a server could have read it")
	}
}

func TestALongCompressedBodyNamesNoMethodThatItLacks(t *testing.T) {
	if knownbug.Shows(t, "method-in-a-body", "it is taken for any method") {
		return
	}
	var rows strings.Builder
	for rows.Len() < 2*longestCompressed {
		rows.WriteString(rand.Text())
	}
	if FindMethods("POST", asForm).Compressed("gzip").Read([]byte(compressed(gzip.NewWriter, rows.String())), true) {
		t.Error("it is taken for any method")
	}
}
