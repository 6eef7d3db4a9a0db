package rpc

import (
	"bytes"
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
)

// A head is what a call's headers say.
type head struct {
	method     *Method
	post, grpc bool
	timeout    time.Duration
	hasTimeout bool
	last       bool // no message follows
}

func (h *head) isGRPC() bool { return h.post && h.grpc }

// headers decodes the header blocks of one connection. It keeps no list of fields, so a call whose
// headers repeat the last one's allocates nothing here.
type headers struct {
	head
	methods map[string]*Method
	decoder *hpack.Decoder
	size    int // of the block so far, as it was sent

	unfinished bool   // more of the block is to come
	repeatable []byte // the last block, if it would say the same again
}

func (h *headers) init(methods map[string]*Method) {
	const tableSize = 4096 // as HTTP/2 begins
	h.methods, h.decoder = methods, hpack.NewDecoder(tableSize, h.field)
	h.decoder.SetMaxStringLength(maxHeaders)
}

func (h *headers) start(last bool) {
	h.head, h.size, h.repeatable = head{last: last}, 0, h.repeatable[:0]
}

// decodeWhole decodes a block that a message follows, unless it is the same as the last, as Envoy's usually is.
func (h *headers) decodeWhole(block []byte) error {
	if len(block) > 0 && bytes.Equal(block, h.repeatable) {
		return nil
	}
	h.start(false)
	err := h.decode(block, true)
	if err == nil && leavesTable(block) {
		h.repeatable = append(h.repeatable, block...)
	}
	return err
}

// leavesTable reports whether a well-formed block surely leaves the decoder's table as it was. It follows only short fields.
func leavesTable(block []byte) bool {
	const long = 0x7f // as an index or a length, it goes on in further bytes
	for len(block) > 0 {
		size, strings := 1, 1
		switch first := block[0]; {
		case first >= 0x80 && first&long != long: // a field of the table
			strings = 0
		case first >= 0x20: // a field that joins the table, or a new size for it
			return false
		case first&0x0f == 0: // a name and a value
			strings = 2
		case first&0x0f == 0x0f: // a value, for a name whose index takes a second byte
			if size = 2; block[1] >= 0x80 {
				return false
			}
		}
		for block = block[size:]; strings > 0; strings-- {
			if block[0]&long == long {
				return false
			}
			block = block[1+block[0]&long:]
		}
	}
	return true
}

func (h *headers) decode(fragment []byte, last bool) error {
	h.unfinished = !last
	if h.size += frameHeader + len(fragment); h.size > 2*maxHeaders { // empty frames count too
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if _, err := h.decoder.Write(fragment); err != nil || last && h.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	return nil
}

func (h *headers) field(f hpack.HeaderField) {
	switch f.Name {
	case ":method":
		h.post = f.Value == "POST"
	case ":path":
		const longest = 256 // one byte can repeat a long path from the table, and hashing it is not free
		h.method = h.methods[f.Value[:min(len(f.Value), longest)]]
	case "content-type":
		more, ok := strings.CutPrefix(f.Value, contentType)
		h.grpc = ok && (more == "" || more[0] == '+' || more[0] == ';')
	case "grpc-timeout":
		h.timeout, h.hasTimeout = parseTimeout(f.Value)
	}
}

// parseTimeout reads up to eight digits and a unit, as in 250m. Anything else is no timeout.
func parseTimeout(text string) (_ time.Duration, ok bool) {
	const longest = 365 * 24 * time.Hour // more could overflow
	units := [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}
	if len(text) < 2 || len(text) > 9 {
		return 0, false
	}
	digits := len(text) - 1
	n, err := strconv.ParseUint(text[:digits], 10, 32)
	unit := strings.IndexByte("numSMH", text[digits])
	if err != nil || unit < 0 || time.Duration(n) > longest/units[unit] {
		return 0, false
	}
	return time.Duration(n) * units[unit], true
}

var (
	responseHeaders = encodeHeaders(":status", "200", "content-type", contentType)
	okTrailers      = encodeHeaders("grpc-status", "0")
	// httpStatuses are for requests that reach no method. gRPC says 200 even when a call fails, and a proxy's
	// forward-auth would take that for an allow. gRPC's clients read 404 as Unimplemented.
	httpStatuses = map[error]string{errNotGRPC: "415", errMethod: "404"}
)

// trailers returns the block that ends a call. If no headers have been sent, it holds those too.
func trailers(headed bool, err error) []byte {
	if headed && err == nil {
		return okTrailers
	}
	s := status.Convert(err)
	fields := []string{"grpc-status", strconv.Itoa(int(s.Code())), "grpc-message", url.PathEscape(s.Message())}
	if !headed {
		fields = slices.Concat([]string{":status", cmp.Or(httpStatuses[err], "200"), "content-type", contentType}, fields)
	}
	return encodeHeaders(fields...)
}

// encodeHeaders takes names and values in turn. The block uses no dynamic table, so it suits any peer at any time.
func encodeHeaders(fields ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0)
	for field := range slices.Chunk(fields, 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return block.Bytes()
}
