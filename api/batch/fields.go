package batch

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports bytes that are not a run of calls, or of answers.
var ErrMalformed = errors.New("malformed batch: see api/tollgate/v1/check.proto")

const (
	varint    = uint64(protowire.VarintType)
	delimited = uint64(protowire.BytesType)
)

func appendPresent(b []byte, field byte, v uint64) []byte {
	return binary.AppendUvarint(append(b, field<<3|byte(varint)), v)
}

func appendUint(b []byte, field byte, v uint64) []byte {
	if v == 0 {
		return b
	}
	return appendPresent(b, field, v)
}

func appendBytes(b []byte, field byte, v []byte) []byte {
	if len(v) == 0 {
		return b
	}
	return append(binary.AppendUvarint(append(b, field<<3|byte(delimited)), uint64(len(v))), v...)
}

// begin opens a nested message, with room for a length of one byte.
func begin(b []byte, field byte) (_ []byte, start int) {
	return append(b, field<<3|byte(delimited), 0), len(b) + 2
}

// end closes the nested message that began at start, and moves it if its length needs more room.
func end(b []byte, start int) []byte {
	n := len(b) - start
	if n < 0x80 {
		b[start-1] = byte(n)
		return b
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(b, start-1, start, length[:binary.PutUvarint(length[:], uint64(n))]...)
}

// nextRecord splits the first record from a message, which may hold no other kind of field.
func nextRecord(msg []byte) (record, rest []byte, err error) {
	if len(msg) > 0 {
		if tag, size, end := nextField(msg, 0); tag == 1<<3|delimited {
			return bytesOf(msg, size, end), msg[end:], nil
		}
	}
	return nil, nil, ErrMalformed
}

// broken is the tag of what is not a field. No field has the number zero.
const broken = 0

// nextField reads the field that starts at an offset within b, and returns where it ends. For a
// delimited field, value is its length. It deals in offsets so that all it returns fits in registers.
func nextField(b []byte, start int) (tag, value uint64, end int) {
	tag = uint64(b[start])
	if tag >= 0x80 || tag&5 != 0 || tag < 1<<3 {
		return unusualField(b, start)
	}
	// The tag is one byte, and a varint follows it.
	end = start + 1
	for shift := uint(0); ; shift += 7 {
		if end >= len(b) || shift > 56 {
			return unusualField(b, start)
		}
		next := b[end]
		end++
		value |= uint64(next&0x7f) << (shift & 63)
		if next < 0x80 {
			break
		}
	}
	return bounded(b, tag, value, end)
}

// unusualField is nextField for any tag and the longest varints. It skips a type that is not used here.
func unusualField(b []byte, start int) (tag, value uint64, end int) {
	number, kind, tagSize := protowire.ConsumeTag(b[start:])
	size := -1
	switch {
	case tagSize < 0:
	case kind == protowire.VarintType || kind == protowire.BytesType:
		value, size = protowire.ConsumeVarint(b[start+tagSize:])
	default:
		size = protowire.ConsumeFieldValue(number, kind, b[start+tagSize:])
	}
	if size < 0 {
		return broken, 0, len(b)
	}
	return bounded(b, protowire.EncodeTag(number, kind), value, start+tagSize+size)
}

// bounded moves the end of a delimited field past its bytes, if b has them.
func bounded(b []byte, tag, value uint64, end int) (_, _ uint64, _ int) {
	switch {
	case tag&7 != delimited:
		return tag, value, end
	case value > uint64(len(b)-end):
		return broken, 0, len(b)
	}
	return tag, value, end + int(value)
}

func bytesOf(b []byte, size uint64, end int) []byte { return b[end-int(size) : end : end] }
