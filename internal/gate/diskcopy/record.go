package diskcopy

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

// A file is a run of records: length(4) kind(1) checksum(4) payload. Each checksum continues the one before, and the
// first continues a seed. So a record passes only in its own place, in its own file.
type kind byte

const (
	headerRecord  kind = iota + 1 // a CopyHeader
	outlineRecord                 // a Feed
	rowsRecord                    // a piece from Policy.SaveRows
	endRecord                     // the index that the journal must reach, for the rows to be whole
	feedRecord                    // in a journal: some Feeds, each after its length
)

const (
	recordHead = 9
	maxRecord  = 2 * maxPending
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("a record is damaged")
)

func checksum(last uint32, head, payload []byte) uint32 {
	return crc32.Update(crc32.Update(last, castagnoli, head[:5]), castagnoli, payload)
}

func journalSeed(history, after uint64) uint32 {
	return crc32.Checksum(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, history), after), castagnoli)
}

// A recordWriter writes nothing after its first error, which flush and sync return.
type recordWriter struct {
	file    *os.File
	buf     *bufio.Writer
	sum     uint32
	written int
}

func createRecords(path string, seed uint32, buffer int) (*recordWriter, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return &recordWriter{file: f, buf: bufio.NewWriterSize(f, buffer), sum: seed}, nil
}

func (w *recordWriter) write(k kind, payload []byte) {
	head := append(binary.LittleEndian.AppendUint32(make([]byte, 0, recordHead), uint32(len(payload))), byte(k))
	w.sum = checksum(w.sum, head, payload)
	w.buf.Write(binary.LittleEndian.AppendUint32(head, w.sum))
	w.buf.Write(payload)
	w.written += recordHead + len(payload)
}

func (w *recordWriter) flush() error { return w.buf.Flush() }

func (w *recordWriter) sync() error {
	if err := w.flush(); err != nil {
		return err
	}
	return w.file.Sync()
}

type recordReader struct {
	file io.Reader
	sum  uint32
	buf  []byte
}

// next returns a record, which is valid until the next call. At the end of the file it returns io.EOF.
func (r *recordReader) next() (kind, []byte, error) {
	var head [recordHead]byte
	if _, err := io.ReadFull(r.file, head[:]); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(head[:]))
	if size > maxRecord {
		return 0, nil, errDamaged
	}
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	if _, err := io.ReadFull(r.file, r.buf); err != nil {
		return 0, nil, errors.Join(errDamaged, err)
	}
	if r.sum = checksum(r.sum, head[:], r.buf); r.sum != binary.LittleEndian.Uint32(head[5:]) {
		return 0, nil, errDamaged
	}
	return kind(head[4]), r.buf, nil
}
