package archive

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"github.com/tollgate/tollgate/internal/usage"
)

// Reports with tickets have no log to name an hour's file and its day's together, and a disk may be lost when only one
// has been copied. So each such sheet is for one hour, and is saved twice, as twins: as the hour's, and as one of the
// day's. Twins have the same id, version and contents, so whoever has either can write the other. That makes
// the very file that the writer made, and so counts nothing twice.
//
// A twin has its hour between its header and its first shard, where older builds do not look. No other file has anything there.
const twinBytes = headerBytes + 8

// asTwin returns the file of a sheet with no runs, marked as a twin of an hour.
func asTwin(data []byte, hour int64) []byte {
	twin := slices.Concat(data[:headerBytes], binary.BigEndian.AppendUint64(nil, uint64(hour)), data[headerBytes:])
	for offset := range slices.Chunk(twin[:headerBytes], 4) {
		binary.BigEndian.PutUint32(offset, binary.BigEndian.Uint32(offset)+twinBytes-headerBytes)
	}
	return twin
}

func twinKeys(hour int64, id uint64) (ofHour, ofDay key) {
	return key{hourSheet, hour, id}, key{daySheet, int64(usage.Hour(hour).Day()), id}
}

// twinOf returns the twin of a file that begins with data, if it has one.
func twinOf(f file, data []byte) (twin file, ok bool) {
	if len(data) < twinBytes || binary.BigEndian.Uint32(data) != twinBytes {
		return file{}, false
	}
	switch ofHour, ofDay := twinKeys(int64(binary.BigEndian.Uint64(data[headerBytes:])), f.id); f.key {
	case ofHour:
		return file{ofDay, f.version, f.sum}, true
	case ofDay:
		return file{ofHour, f.version, f.sum}, true
	}
	return file{}, false
}

// putTwin writes the twin of a file, if it has one that has not expired.
func (a *Archive) putTwin(f file, data []byte) error {
	if twin, ok := twinOf(f, data); ok && !twin.expired(a.now()) {
		return a.folder.put(twin, data, false)
	}
	return nil
}

// restoreTwins writes the twins that a start finds missing or behind, as after a crash or an older build.
func (a *Archive) restoreTwins() (failed error) {
	files, _ := a.folder.since(0)
	for _, f := range files {
		if _, end := f.span(); f.kind == keyBucket || a.now().Sub(end) > usage.KeepHours {
			continue
		}
		head := make([]byte, twinBytes)
		// The head is not checked, and only saves reading files in vain. Damage is found and logged by checkFiles.
		_ = a.folder.open(f.key, func(_ file, r *os.File, _ *blockSums) error { _, err := r.ReadAt(head, 0); return err })
		if twin, ok := twinOf(f, head); ok && a.folder.lacks(twin) {
			if f, data, err := a.folder.read(f.key); err == nil {
				failed = errors.Join(failed, a.putTwin(f, data))
			}
		}
	}
	return failed
}
