package envoy

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate"
)

// The fields that a response uses, by the message that they belong to.
const (
	checkStatus, checkDenied, checkOK        = 1, 2, 3 // CheckResponse
	checkMetadata                            = 4       // CheckResponse
	structFields, valueString                = 1, 3    // google.protobuf.Struct and Value; an entry of a map is like a HeaderValue
	statusCode, statusMessage                = 1, 2    // google.rpc.Status; HttpStatus has the same code
	deniedStatus, deniedHeaders, deniedBody  = 1, 2, 3 // DeniedHttpResponse
	okToUpstream, okRemove, okToClient       = 2, 5, 6 // OkHttpResponse
	optionHeader, optionAppend, optionAction = 1, 2, 3 // HeaderValueOption
	boolValue                                = 1       // google.protobuf.BoolValue
	headerKey, headerValue                   = 1, 2    // HeaderValue
)

// A response writes a CheckResponse. The generated code would allocate three objects for each header,
// which cost more than the decision. Reuse one, and it allocates nothing.
type response struct {
	public batch.Answer
	writer reply.Writer

	scratch, http, done []byte
}

// Envoy looks after the addresses in headers, but not in those whose names have one of these signs.
var signs = func() (is [256]bool) {
	for _, c := range ".!#$%&'*+^`|~" {
		is[c] = true
	}
	return is
}()

// mustBeRemoved reports whether an allow is to keep one of the caller's headers from the upstream.
// Envoy removes after it sets, so those that an allow may set are left to it.
func mustBeRemoved(name []byte, keyHeader string) bool {
	if string(name) == "authorization" { // which is often the only one
		return false
	}
	text := unsafe.String(unsafe.SliceData(name), len(name))
	isIt := func(ours string) bool { return strings.EqualFold(text, ours) }
	return reply.IsLookalike(text, keyHeader) || reply.Reserved(text) && !slices.ContainsFunc(reply.Identity[:], isIt) ||
		reply.ClaimsAddress(text) && slices.ContainsFunc(name, func(c byte) bool { return signs[c] })
}

// Encode returns bytes that are good until r is used again.
func (r *response) Encode(a *gate.Answer, removals []byte) []byte {
	a.Public(&r.public)
	r.http = r.http[:0]
	if r.public.Reason == batch.Allowed {
		r.allow(a, removals)
	} else {
		r.refuse(a)
	}
	return r.done
}

func (r *response) allow(a *gate.Answer, removals []byte) {
	r.writer.Headers(&r.public, a.At.Wall/1e9, func(name string, value []byte) {
		if reply.Identifies(name) {
			r.overwrite(okToUpstream, name, value)
		} else if reply.Accumulates(name) {
			r.add(okToClient, name, value)
		} else {
			r.overwrite(okToClient, name, value)
		}
	})
	for i, value := range reply.IdentityOf(&r.public) {
		if len(value) == 0 { // Envoy may have shown us only some of the caller's headers
			r.http = appendName(r.http, okRemove, reply.Identity[i])
		}
	}
	r.http = append(r.http, removals...)
	r.done = appendField(r.done[:0], checkStatus, "") // its code is OK, which is zero
	r.done = appendField(r.done, checkOK, r.http)
	if len(r.public.Ticket) > 0 { // which only Envoy's own filters and its access log then see
		r.scratch = appendField(r.scratch[:0], valueString, r.public.Ticket)
		r.http = appendField(appendField(r.http[:0], headerKey, ticketKey), headerValue, r.scratch)
		r.scratch = appendField(r.scratch[:0], structFields, r.http)
		r.done = appendField(r.done, checkMetadata, r.scratch)
	}
}

func (r *response) refuse(a *gate.Answer) {
	reason := r.public.Reason
	r.scratch = appendNumber(r.scratch[:0], statusCode, uint64(reason.Status()))
	r.http = appendField(r.http, deniedStatus, r.scratch)
	r.overwrite(deniedHeaders, "Content-Type", []byte(reply.ProblemType))
	r.writer.Headers(&r.public, a.At.Wall/1e9, func(name string, value []byte) { r.overwrite(deniedHeaders, name, value) })
	r.http = appendField(r.http, deniedBody, r.writer.Problem(&r.public, a.Detail()))

	r.scratch = appendNumber(r.scratch[:0], statusCode, uint64(codes.PermissionDenied))
	r.scratch = appendField(r.scratch, statusMessage, reason.String())
	r.done = appendField(r.done[:0], checkStatus, r.scratch)
	r.done = appendField(r.done, checkDenied, r.http)
}

// The ends of a HeaderValueOption. In a check's response, Envoy appends only if the field append says so.
var (
	overwriting = appendNumber(nil, optionAction, uint64(corev3.HeaderValueOption_OVERWRITE_IF_EXISTS_OR_ADD))
	appending   = appendField(nil, optionAppend, appendNumber(nil, boolValue, 1))
)

func (r *response) overwrite(field byte, name string, value []byte) {
	r.option(field, name, value, overwriting)
}
func (r *response) add(field byte, name string, value []byte) {
	r.option(field, name, value, appending)
}

// option adds a HeaderValueOption to the HTTP part of the response.
func (r *response) option(field byte, name string, value, action []byte) {
	headerSize := fieldSize(len(name)) + fieldSize(len(value))
	b := appendLength(r.http, field, fieldSize(headerSize)+len(action))
	b = appendLength(b, optionHeader, headerSize)
	b = appendName(b, headerKey, name)
	b = appendField(b, headerValue, value)
	r.http = append(b, action...)
}

// appendName adds the name of one of our headers, in lower case.
func appendName(b []byte, field byte, name string) []byte {
	const lower = 0x2020202020202020 // which leaves a hyphen as it is
	b = appendLength(b, field, len(name))
	for ; len(name) >= 8; name = name[8:] {
		b = binary.LittleEndian.AppendUint64(b, binary.LittleEndian.Uint64([]byte(name[:8]))|lower)
	}
	for i := range len(name) {
		b = append(b, name[i]|lower&0xff)
	}
	return b
}

// Every field here has a tag of one byte.

func fieldSize(length int) int {
	if length < 0x80 { // as nearly all are
		return 2 + length
	}
	return 1 + protowire.SizeBytes(length)
}

func appendNumber(b []byte, field byte, n uint64) []byte {
	return protowire.AppendVarint(append(b, field<<3|byte(protowire.VarintType)), n)
}

func appendLength(b []byte, field byte, length int) []byte {
	return binary.AppendUvarint(append(b, field<<3|byte(protowire.BytesType)), uint64(length))
}

func appendField[T string | []byte](b []byte, field byte, value T) []byte {
	return append(appendLength(b, field, len(value)), value...)
}
