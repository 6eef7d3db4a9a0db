package bank

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A message is a head and then records, each of which begins with its kind. Hops are on the path of calls and reports come
// by the hundred thousand, so neither is a protobuf. Each record has one method that both writes it and reads it.

var errDamaged = errors.New("a message about quota is damaged")

// A party says which role of a node a message is for.
type party uint8

const (
	forBank party = iota + 1
	forPurse
	forBackup
)

type head struct {
	to     party
	epoch  uint64
	tenure uint32 // in mail, the sender's line
	// needs is the latest Created of the accounts that the message names. It is not read until the book has that one.
	needs uint64
}

const headSize = 21

func (h head) put(b []byte) {
	b[0] = byte(h.to)
	binary.LittleEndian.PutUint64(b[1:], h.epoch)
	binary.LittleEndian.PutUint32(b[9:], h.tenure)
	binary.LittleEndian.PutUint64(b[13:], h.needs)
}

func readHead(msg []byte) (h head, records []byte, err error) {
	if len(msg) < headSize {
		return h, nil, errDamaged
	}
	le := binary.LittleEndian
	return head{party(msg[0]), le.Uint64(msg[1:]), le.Uint32(msg[9:]), le.Uint64(msg[13:])}, msg[headSize:], nil
}

// A coder appends values to b, or takes them from it. Once it has failed it reads only zeros.
type coder struct {
	b               []byte
	reading, failed bool
}

func reader(b []byte) coder { return coder{b: b, reading: true} }

func (c *coder) fail() { c.b, c.failed = nil, true }

func (c *coder) err() error {
	if c.failed {
		return errDamaged
	}
	return nil
}

// next returns the kind of the next record, or zero at the end.
func (c *coder) next() (k kind) {
	if len(c.b) > 0 {
		if number(c, &k); k == 0 {
			c.fail()
		}
	}
	return k
}

func number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *coder, n *T) {
	if !c.reading {
		c.put(uint64(*n))
		return
	}
	value := c.get()
	if *n = T(value); *n < 0 || uint64(*n) != value {
		*n = 0
		c.fail()
	}
}

// Coding was a third of what a hop costs its bank, since a loop over a varint's bytes ends where no processor can guess.
// So those of up to eight bytes are coded as one word.
const moreBits = 0x8080808080808080

// put is binary.AppendUvarint.
func (c *coder) put(n uint64) {
	at := len(c.b)
	if n >= 1<<56 || cap(c.b)-at < 8 {
		c.b = binary.AppendUvarint(c.b, n)
		return
	}
	size := (bits.Len64(n|1) + 6) / 7
	n = n&0x0fffffff | n&0x00fffffff0000000<<4
	n = n&0x00003fff00003fff | n&0x0fffc0000fffc000<<2
	n = n&0x007f007f007f007f | n&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(c.b[at:at+8], n|moreBits&(1<<(8*size-8)-1))
	c.b = c.b[:at+size]
}

// get is binary.Uvarint.
func (c *coder) get() uint64 {
	if len(c.b) >= 8 {
		n := binary.LittleEndian.Uint64(c.b)
		if ends := ^n & moreBits; ends != 0 {
			c.b = c.b[bits.TrailingZeros64(ends)/8+1:]
			n &= ends ^ (ends - 1)
			n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
			n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
			return n&0x0fffffff | n&0x0fffffff00000000>>4
		}
	}
	n, size := binary.Uvarint(c.b)
	if size <= 0 {
		c.fail()
		return 0
	}
	c.b = c.b[size:]
	return n
}

// mostUnits is above any limit, and low enough that whole numbers of units add up exactly.
const mostUnits = 1 << 52

// units codes an amount, which is never negative. Whole ones are short.
func (c *coder) units(u *float64) {
	const fraction = 1
	if !c.reading {
		if n := int64(*u); float64(n) == *u && uint64(n) <= mostUnits {
			c.put(uint64(n) << 1)
		} else {
			c.b = binary.LittleEndian.AppendUint64(append(c.b, fraction), math.Float64bits(min(max(*u, 0), mostUnits)))
		}
		return
	}
	if n := c.get(); n != fraction {
		*u = float64(int64(n >> 1))
	} else if len(c.b) >= 8 {
		*u, c.b = math.Float64frombits(binary.LittleEndian.Uint64(c.b)), c.b[8:]
	} else {
		*u = -1
	}
	if !(*u >= 0 && *u <= mostUnits) {
		*u = 0
		c.fail()
	}
}

// signed is units for an amount that may be negative.
func (c *coder) signed(u *float64) {
	size, isNegative := math.Abs(*u), *u < 0
	c.flags(&isNegative)
	if c.units(&size); c.reading {
		*u = either(isNegative, -size, size)
	}
}

// estimate codes an amount that only tuning reads, to seven digits.
func (c *coder) estimate(u *float64) {
	switch {
	case !c.reading:
		c.b = binary.LittleEndian.AppendUint32(c.b, math.Float32bits(float32(upTo(*u, mostUnits))))
	case len(c.b) < 4:
		c.fail()
	default:
		*u, c.b = upTo(float64(math.Float32frombits(binary.LittleEndian.Uint32(c.b))), mostUnits), c.b[4:]
	}
}

// word codes a number whose bits are random.
func (c *coder) word(n *uint64) {
	switch {
	case !c.reading:
		c.b = binary.LittleEndian.AppendUint64(c.b, *n)
	case len(c.b) < 8:
		c.fail()
	default:
		*n, c.b = binary.LittleEndian.Uint64(c.b), c.b[8:]
	}
}

func (c *coder) share(s *book.Share) {
	c.units(&s.Flow)
	c.units(&s.Room)
}

func (c *coder) flags(flags ...*bool) {
	var set uint8
	if c.reading {
		number(c, &set)
		for i, f := range flags {
			*f = set>>i&1 != 0
		}
		return
	}
	for i, f := range flags {
		if *f {
			set |= 1 << i
		}
	}
	c.put(uint64(set))
}

// bytes reads a view of the message.
func (c *coder) bytes(b *[]byte) {
	size := len(*b)
	switch number(c, &size); {
	case !c.reading:
		c.b = append(c.b, *b...)
	case size > len(c.b):
		c.fail()
	default:
		*b, c.b = c.b[:size:size], c.b[size:]
	}
}

// length codes that of a list, and in reading gives the list that many zero items.
func length[T any](c *coder, list *[]T, most int) {
	n := len(*list)
	if number(c, &n); !c.reading {
		return
	}
	if n > most || n > len(c.b) {
		n = 0
		c.fail()
	}
	*list = slices.Grow((*list)[:0], n)[:n]
	clear(*list)
}

// A draft is a message that is being written. The zero value is empty.
type draft struct {
	coder
	needs uint64
}

// add begins a record.
func (d *draft) add(k kind) *coder {
	if len(d.b) == 0 {
		d.b = append(d.b, make([]byte, headSize)...)
	}
	number(&d.coder, &k)
	return &d.coder
}

// about begins a record that names an account.
func (d *draft) about(a *book.Account, k kind) *coder {
	d.needs = max(d.needs, a.Created)
	return d.add(k)
}

// carries notes that the message has units of an account, which may be of a raise that its reader has yet to hear of.
func (d *draft) carries(b *book.Book, id uint32) *draft {
	d.needs = max(d.needs, b.Needs(id))
	return d
}

// join appends the records of another.
func (d *draft) join(other *draft) {
	if d.empty() {
		d.b = append(d.b, other.b...)
	} else if !other.empty() {
		d.b = append(d.b, other.b[headSize:]...)
	}
	d.needs = max(d.needs, other.needs)
}

func (d *draft) empty() bool { return len(d.b) == 0 }

// fullMessage is the size at which a long run of records is broken, so that no message keeps its reader for over about 100 µs.
const fullMessage = 8 << 10

func (d *draft) full() bool { return len(d.b) >= fullMessage }

// take returns the message and empties the draft. The bytes are good until the next record.
func (d *draft) take(h head) []byte {
	msg := d.b
	h.needs = d.needs
	h.put(msg)
	d.reset()
	return msg
}

func (d *draft) reset() { d.b, d.needs = d.b[:0], 0 }
