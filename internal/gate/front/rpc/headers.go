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
}

func (h *headers) init(methods map[string]*Method) {
	const tableSize = 4096 // as HTTP/2 begins
	h.methods, h.decoder = methods, hpack.NewDecoder(tableSize, h.field)
	h.decoder.SetMaxStringLength(maxHeaders)
}

func (h *headers) start(last bool) { h.head, h.size = head{last: last}, 0 }

func (h *headers) decode(fragment []byte, last bool) error {
	const perFrame = 9 // so that empty frames count too
	if h.size += perFrame + len(fragment); h.size > 2*maxHeaders {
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
