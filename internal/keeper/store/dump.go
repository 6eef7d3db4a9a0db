package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A dump is every row, in order. It is both a snapshot between keepers and a backup file:
//
//	dump  = magic frame… end
//	frame = length:u32 checksum:u32 row…
//	row   = length:varint key length:varint value
//	end   = a frame without rows
//
// Each checksum covers all rows so far, so a frame that is lost or moved shows too.
const (
	magic       = "tollgate state\n"
	frameHeader = 8
	frameBytes  = 1 << 20
	maxFrame    = 32 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the copy of the state is damaged")
)

// Rows calls visit with every row of a state, in order, until that fails. A key and a value are good only during the call.
type Rows func(visit func(key, value []byte) error) error

// Dump writes the whole state.
func (v *View) Dump(w io.Writer) error { return WriteDump(w, v.rows) }

func (v *View) rows(visit func(key, value []byte) error) error {
	for key, value := range v.between(heads.row(), endOfTables.row()) {
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return v.err
}

// WriteDump writes rows as a dump.
func WriteDump(w io.Writer, rows Rows) error {
	if _, err := io.WriteString(w, magic); err != nil {
		return err
	}
	frame, sum := make([]byte, frameHeader), uint32(0)
	flush := func() error {
		sum = crc32.Update(sum, castagnoli, frame[frameHeader:])
		binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
		binary.BigEndian.PutUint32(frame[4:], sum)
		_, err := w.Write(frame)
		frame = frame[:frameHeader]
		return err
	}
	err := rows(func(key, value []byte) (err error) {
		if len(frame) >= frameBytes {
			err = flush()
		}
		frame = appendField(appendField(frame, key), value)
		return err
	})
	if err != nil {
		return err
	}
	if err := flush(); err != nil {
		return err
	}
	return flush() // a frame without rows, which marks the end
}

func appendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:size], b[n:][size:], true
}

// ReadDump calls visit with each row of a dump, and reads nothing past its end.
func ReadDump(r io.Reader, visit func(key, value []byte) error) error {
	start := make([]byte, len(magic))
	if _, err := io.ReadFull(r, start); err != nil {
		return cutShort(err)
	} else if string(start) != magic {
		return errors.New("this is not a copy of a keeper's state")
	}
	frames := frameReader{r: r}
	for {
		rows, err := frames.next()
		if err != nil || len(rows) == 0 {
			return err
		}
		for len(rows) > 0 {
			key, rest, hasKey := cutField(rows)
			value, rest, hasValue := cutField(rest)
			if !hasKey || !hasValue || len(key) == 0 || table(key[0]) >= endOfTables {
				return errDamaged
			}
			if err := visit(key, value); err != nil {
				return err
			}
			rows = rest
		}
	}
}

type frameReader struct {
	r   io.Reader
	buf []byte
	sum uint32
}

func (f *frameReader) next() ([]byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(f.r, header[:]); err != nil {
		return nil, cutShort(err)
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxFrame {
		return nil, errDamaged
	}
	f.buf = slices.Grow(f.buf[:0], size)[:size]
	if _, err := io.ReadFull(f.r, f.buf); err != nil {
		return nil, cutShort(err)
	}
	f.sum = crc32.Update(f.sum, castagnoli, f.buf)
	if f.sum != binary.BigEndian.Uint32(header[4:]) {
		return nil, errDamaged
	}
	return f.buf, nil
}

func cutShort(err error) error { return fmt.Errorf("the copy of the state is cut short: %w", err) }
