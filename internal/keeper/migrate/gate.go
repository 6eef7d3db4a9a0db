package migrate

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/migrate/fields"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/wire/banklink"
)

// subjectsFile is where a gate of format 9 or 10 that stopped with no heir left its counts of subjects. It is gzip, of SubjectParcels
// that each follow their length. Those are in subject.proto of release 0.3.0, and each number here is followed by its field's name.
const subjectsFile = "subjects"

// Gate converts the counts of subjects in a gate's data folder, if there are any, and moves the old file to OldDataDir.
// Call it before the gate starts. If it is cut short, the next call does it all again.
func Gate(data string) error {
	path := filepath.Join(data, subjectsFile)
	var c counted
	if _, err := os.Stat(path); data == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := atomicfile.ReadStream(path, c.read); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	aside := filepath.Join(data, OldDataDir)
	if err := atomicfile.WriteSynced(filepath.Join(data, banklink.CarriedFile), bank.WriteCarried(c.epoch, c.debts, c.spans)); err != nil {
		return err
	} else if err := atomicfile.MakeFolder(aside); err != nil {
		return err
	}
	return os.Rename(path, filepath.Join(aside, subjectsFile))
}

// counted is what a file has of its last epoch.
type counted struct {
	epoch uint64
	debts []bank.CarriedDebts
	spans []bank.CarriedSpan
}

func (c *counted) read(file io.Reader) error {
	const mostInParcel = 1 << 28
	checked, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	for parcels := bufio.NewReader(checked); ; {
		size, err := binary.ReadUvarint(parcels)
		if err == io.EOF {
			return nil
		} else if err != nil || size > mostInParcel {
			return errors.Join(errCorrupt, err)
		}
		parcel := make(fields.Message, size)
		if _, err := io.ReadFull(parcels, parcel); err != nil {
			return err
		}
		if epoch := uint64(parcel.Int(1)); epoch != 0 && epoch != c.epoch { // epoch
			*c = counted{epoch: epoch}
		}
		for _, shard := range parcel.All(3) { // shards
			if err := c.readShard(shard); err != nil {
				return err
			}
		}
	}
}

func (c *counted) readShard(shard fields.Message) error {
	var wholeFrom int64
	for _, rows := range shard.All(3) { // rows
		d := bank.CarriedDebts{Account: uint32(rows.Int(1)), Created: uint64(rows.Int(2)), Refill: rows.Int(4), At: rows.Int(5), Debts: rows.Ints(8)} // as named
		subjects := rows.Get(7)                                                                                                                       // subjects
		if len(subjects) != 8*len(d.Debts) {
			return errCorrupt
		}
		for subject := range slices.Chunk(subjects, 8) {
			d.Subjects = append(d.Subjects, binary.LittleEndian.Uint64(subject))
		}
		if rows.Int(10) != 0 { // doubt_from: these charges add to debts that this gate lacked, so the buckets may be empty
			d.Debts = slices.Repeat([]int64{math.MaxInt64}, len(d.Debts))
		}
		c.debts, wholeFrom = append(c.debts, d), max(wholeFrom, rows.Int(13)) // dropped_until
	}
	known, clock := shard.Ints(4), shard.Int(2) // known, clock
	for i := 0; i+1 < len(known); i += 2 {
		if from, until := max(known[i], wholeFrom), known[i+1]; from < until {
			c.spans = append(c.spans, bank.CarriedSpan{Part: int(shard.Int(1)), From: book.Time((from + 999) / 1000), Until: book.Time((until + 999) / 1000), IsLast: until >= clock}) // number
		}
	}
	return nil
}
