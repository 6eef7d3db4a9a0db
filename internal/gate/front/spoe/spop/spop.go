// Package spop reads and writes the frames of HAProxy's Stream Processing Offload Protocol, version 2.0.
// It reads a frame where it lies, and allocates nothing. journal/decisions/spoe.md compares it with two libraries.
package spop

import (
	"encoding/binary"
	"errors"
)

// A Type is a kind of frame.
type Type byte

// The frames that HAProxy sends, and an agent's answers to them.
const (
	Hello      Type = 1
	Disconnect Type = 2
	Notify     Type = 3

	AgentHello      Type = 101
	AgentDisconnect Type = 102
	Ack             Type = 103
)

// A Kind is a type of value.
type Kind byte

// The kinds, in the protocol's order.
const (
	Null Kind = iota
	Bool
	Int32
	Uint32
	Int64
	Uint64
	IPv4
	IPv6
	String
	Binary
)

const (
	// LengthSize is the size of the length that comes before each frame.
	LengthSize = 4
	// LeastFrame is the size of frame that every peer must take.
	LeastFrame = 256

	final  = 1    // the flags of a frame that is not a fragment
	isTrue = 0x10 // beside the kind of a Bool
)

// What can be wrong with a frame.
var (
	ErrTooLarge  = errors.New("a frame is larger than was agreed")
	ErrMalformed = errors.New("a frame is malformed, or is a fragment")
)

// An ID ties an Ack to its Notify.
type ID struct{ Stream, Frame uint64 }

// A Frame is a view of one. The zero Frame stands for none.
type Frame struct {
	Type    Type
	ID      ID
	Payload []byte
	Size    int // with its length
}

// Next returns the frame that b begins with, or none if some of that is yet to come.
func Next(b []byte, largest int) (Frame, error) {
	if len(b) < LengthSize {
		return Frame{}, nil
	}
	length := binary.BigEndian.Uint32(b)
	if length > uint32(largest) {
		return Frame{}, ErrTooLarge
	}
	size := LengthSize + int(length)
	if len(b) < size {
		return Frame{}, nil
	}
	r := Reader{Rest: b[LengthSize:size]}
	kind, flags, id := Type(r.Byte()), r.take(4), ID{r.Varint(), r.Varint()}
	if r.Failed || binary.BigEndian.Uint32(flags) != final {
		return Frame{}, ErrMalformed
	}
	return Frame{kind, id, r.Rest, size}, nil
}

// A Reader takes a payload apart. Once it has failed, it has nothing left and returns only zeros.
type Reader struct {
	Rest   []byte
	Failed bool
}

func (r *Reader) fail() { r.Rest, r.Failed = nil, true }

func (r *Reader) take(n uint64) (b []byte) {
	if n > uint64(len(r.Rest)) {
		r.fail()
		return nil
	}
	b, r.Rest = r.Rest[:n:n], r.Rest[n:]
	return b
}

// Byte reads one.
func (r *Reader) Byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

// Varint reads a number in HAProxy's own encoding, in which one byte holds up to 239.
func (r *Reader) Varint() uint64 {
	n := uint64(r.Byte())
	if n < 240 {
		return n
	}
	for shift := 4; shift < 64; shift += 7 {
		b := r.Byte()
		if n += uint64(b) << shift; b < 128 && !r.Failed {
			return n
		}
	}
	r.fail()
	return 0
}

// Bytes reads a length and so many bytes, as names are written.
func (r *Reader) Bytes() []byte { return r.take(r.Varint()) }

// A Value has a number if it is one or a Bool, and bytes if it is an address, a String or Binary.
type Value struct {
	Kind   Kind
	Number uint64
	Bytes  []byte
}

// Value reads one of any kind.
func (r *Reader) Value() (v Value) {
	first := r.Byte()
	switch v.Kind = Kind(first & 0x0f); v.Kind {
	case Null:
	case Bool:
		v.Number = uint64(first&isTrue) / isTrue
	case Int32, Uint32, Int64, Uint64:
		v.Number = r.Varint()
	case IPv4:
		v.Bytes = r.take(4)
	case IPv6:
		v.Bytes = r.take(16)
	case String, Binary:
		v.Bytes = r.Bytes()
	default:
		r.fail()
	}
	return v
}

// AppendFrame adds a frame with its length.
func AppendFrame(b []byte, t Type, id ID, payload []byte) []byte {
	start := len(b)
	b = append(b, 0, 0, 0, 0, byte(t), 0, 0, 0, final)
	b = append(AppendVarint(AppendVarint(b, id.Stream), id.Frame), payload...)
	binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-LengthSize))
	return b
}

// AppendVarint is the inverse of Reader.Varint.
func AppendVarint(b []byte, n uint64) []byte {
	if n >= 240 {
		b = append(b, byte(n)|240)
		for n = (n - 240) >> 4; n >= 128; n = (n - 128) >> 7 {
			b = append(b, byte(n)|128)
		}
	}
	return append(b, byte(n))
}

// AppendBytes is the inverse of Reader.Bytes.
func AppendBytes[T string | []byte](b []byte, s T) []byte {
	return append(AppendVarint(b, uint64(len(s))), s...)
}

// AppendString adds a name and a String.
func AppendString[T string | []byte](b []byte, name string, value T) []byte {
	return AppendBytes(append(AppendBytes(b, name), byte(String)), value)
}

// AppendNumber adds a name and a number of some kind.
func AppendNumber(b []byte, name string, kind Kind, n uint64) []byte {
	return AppendVarint(append(AppendBytes(b, name), byte(kind)), n)
}

// AppendVariable adds an action that sets a variable of the transaction.
func AppendVariable[T string | []byte](b []byte, name string, value T) []byte {
	const setVar, arguments, transaction = 1, 3, 2
	return AppendString(append(b, setVar, arguments, transaction), name, value)
}
