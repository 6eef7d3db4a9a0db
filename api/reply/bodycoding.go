package reply

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"io"
	"strings"
)

// These bound the work on a compressed body. One that passes any of them could name any method.
const (
	longestCompressed = 64 << 10
	mostPieces        = 64
	highestRatio      = 64
)

// Compressed has the finder also read the body as its Content-Encoding headers say. It must come before any Read. The finder may be nil.
func (f *MethodFinder) Compressed(contentEncodings ...string) *MethodFinder {
	if f == nil {
		return nil
	}
	var codings []string
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(contentEncodings, ",")), ",") {
		if containsAny(coding, "gzip", "deflate", "br", "zstd", "compress") { // servers refuse or ignore the rest, such as "utf-8"
			codings = append(codings, coding)
		}
	}
	switch {
	case len(codings) == 0:
	case len(codings) == 1 && containsAny(codings[0], "gzip", "deflate"):
		r := new(inflatingReader)
		for i := range r.readings {
			r.readings[i].finder = FindMethods("POST", f.contentTypes...)
		}
		f.readers = append(f.readers, r)
	default:
		f.readers = append(f.readers, unreadable{})
	}
	return f
}

// inflaters has every framing of DEFLATE, since servers take one for another.
var inflaters = [...]func(io.Reader) (io.Reader, error){
	func(r io.Reader) (io.Reader, error) { return gzip.NewReader(r) },
	func(r io.Reader) (io.Reader, error) { return zlib.NewReader(r) },
	func(r io.Reader) (io.Reader, error) { return flate.NewReader(r), nil },
}

// An inflatingReader inflates the body from its start at each piece, since an inflater that waits for more input holds back what a server may already see.
type inflatingReader struct {
	body     []byte
	pieces   int
	readings [len(inflaters)]reading
}

// A reading is what one inflater makes of a body.
type reading struct {
	finder    *MethodFinder
	searched  int64
	isCorrupt bool
}

func (r *inflatingReader) read(piece []byte, found *methodList) {
	if len(piece) == 0 || len(*found) == len(overrides) {
		return
	}
	r.pieces++
	if len(r.body)+len(piece) > longestCompressed || r.pieces > mostPieces {
		found.addAll()
		return
	}
	r.body = append(r.body, piece...)
	most, isRead := int64(highestRatio*len(r.body)), false
	for i, inflate := range inflaters {
		one := &r.readings[i]
		if one.isCorrupt {
			continue
		}
		text, err := inflate(bytes.NewReader(r.body))
		if err == nil {
			_, err = io.CopyN(io.Discard, text, one.searched)
		}
		if err == nil {
			_, err = io.CopyN(one, text, most-one.searched)
		}
		if err == nil { // there may be more
			found.addAll()
		}
		one.isCorrupt = err != io.EOF && err != io.ErrUnexpectedEOF
		isRead = isRead || !one.isCorrupt
		found.merge(one.finder.found)
	}
	if !isRead { // a server may be more lenient
		found.addAll()
	}
}

func (r *inflatingReader) end(found *methodList) {
	for _, one := range r.readings {
		one.finder.Read(nil, true)
		found.merge(one.finder.found)
	}
}

func (r *reading) Write(text []byte) (int, error) {
	r.finder.Read(text, false)
	r.searched += int64(len(text))
	return len(text), nil
}
