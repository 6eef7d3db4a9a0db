package reporter

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// unreportedFile holds the queue of a gate that stopped with no keeper in reach, for its next start. That is last uses, or
// counts if the gate ran in format 6 or 7. It is followed by a checksum, since a damaged count could bill calls that were never made.
const unreportedFile = "unreported-usage"

func hasOldCounts(r *nodev1.UsageReport) bool { return len(r.Rows) > 0 }

// save leaves the queue on the disk. Each report gets an id, which marks it as one that the file has.
func (r *Reporter) save() {
	if len(r.queue) == 0 {
		return
	}
	r.takeLeft()
	for _, report := range r.queue {
		report.Id = cmp.Or(report.Id, rand.Uint64()|1)
	}
	data, err := proto.Marshal(&nodev1.UnreportedUsage{Reports: r.queue})
	if r.dir == "" {
		err = errors.New("the gate has no data folder")
	} else if r.left != nil {
		err = slowdisk.ErrHangs // and the file that has not been read must not be replaced
	} else if err == nil {
		err = slowdisk.Save(func() error { return atomicfile.WriteSynced(filepath.Join(r.dir, unreportedFile), withChecksum(data)) })
	}
	if err != nil {
		r.log.Error("no keeper took this gate's last uses of keys, and they are lost", "error", err)
	}
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

// unmarshalChecked reads a message that is followed by its checksum.
func unmarshalChecked(data []byte, m proto.Message) error {
	body := data[:max(len(data)-crc32.Size, 0)]
	if !bytes.Equal(data, withChecksum(body)) {
		return errors.New("the file is damaged")
	}
	return proto.Unmarshal(body, m)
}

// load takes up the reports that the last stop left. If the disk is slow to give them, reporting begins without them.
func (r *Reporter) load() {
	if r.dir == "" {
		return
	}
	left := make(chan *nodev1.UnreportedUsage, 1)
	go func() { left <- r.read() }()
	r.left = left
	r.takeLeft()
}

// takeLeft queues the reports that load has asked the disk for, if they come in time.
func (r *Reporter) takeLeft() {
	if r.left == nil {
		return
	}
	select {
	case left := <-r.left:
		r.queue, r.onDisk, r.left = append(left.GetReports(), r.queue...), left != nil, nil
	case <-time.After(slowdisk.Timeout):
	}
}

// read returns nil if there is no file, or if it cannot be read.
func (r *Reporter) read() *nodev1.UnreportedUsage {
	var left nodev1.UnreportedUsage
	data, err := os.ReadFile(filepath.Join(r.dir, unreportedFile))
	if err == nil {
		err = unmarshalChecked(data, &left)
	}
	if err == nil {
		return &left
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.log.Error("cannot read the counts of usage that the last stop left", "error", err)
	}
	return nil
}

// forget removes the file once all of it is delivered.
func (r *Reporter) forget() {
	if r.onDisk && !slices.ContainsFunc(r.queue, func(q *nodev1.UsageReport) bool { return q.Id != 0 }) {
		r.onDisk = false
		_ = slowdisk.Use(func() error { return os.Remove(filepath.Join(r.dir, unreportedFile)) }) // if it stays, it is only sent again
	}
}
