// Package fields reads protobuf messages whose schemas are gone, by the numbers of their fields.
package fields

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// A Message is one as it was stored. Its methods read up to the first field that is damaged, so ask IsWhole first.
type Message []byte

// IsWhole reports whether the message is a run of fields. It does not look inside them.
func (m Message) IsWhole() bool {
	for len(m) > 0 {
		_, _, size := protowire.ConsumeField(m)
		if size < 0 {
			return false
		}
		m = m[size:]
	}
	return true
}

// values yields each value of a field as it is encoded, after its tag.
func (m Message) values(field protowire.Number) iter.Seq2[protowire.Type, []byte] {
	return func(yield func(protowire.Type, []byte) bool) {
		for rest := m; ; {
			number, kind, size := protowire.ConsumeField(rest)
			if size < 0 || number == field && !yield(kind, rest[protowire.SizeTag(number):size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Int returns a varint or a fixed64, or zero if the message lacks it.
func (m Message) Int(field protowire.Number) int64 {
	var n uint64
	for kind, value := range m.values(field) {
		if kind == protowire.Fixed64Type {
			n, _ = protowire.ConsumeFixed64(value)
		} else {
			n, _ = protowire.ConsumeVarint(value)
		}
	}
	return int64(n)
}

// All returns the values of a field that holds messages, strings or bytes.
func (m Message) All(field protowire.Number) (all []Message) {
	for _, value := range m.values(field) {
		b, _ := protowire.ConsumeBytes(value)
		all = append(all, b)
	}
	return all
}

// Get is All for a field that is not repeated. It returns nil only if the message lacks it.
func (m Message) Get(field protowire.Number) (last Message) {
	for _, value := range m.values(field) {
		last, _ = protowire.ConsumeBytes(value)
	}
	return last
}

// Ints returns a packed list of varints.
func (m Message) Ints(field protowire.Number) (all []int64) {
	for t := (Tape{Rest: m.Get(field)}); len(t.Rest) > 0; {
		all = append(all, t.Next())
	}
	return all
}

// A Tape is a run of varints.
type Tape struct {
	Rest []byte
	Torn bool // it ended too soon
}

// Next returns zero once the tape is torn.
func (t *Tape) Next() int64 {
	v, n := protowire.ConsumeVarint(t.Rest)
	t.Take(int64(n))
	return int64(v)
}

// Take passes over some bytes.
func (t *Tape) Take(n int64) {
	if n < 0 || n > int64(len(t.Rest)) {
		t.Torn, n = true, int64(len(t.Rest))
	}
	t.Rest = t.Rest[n:]
}
