package reporter

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// unreportedFile holds the queue of a gate that stopped with no keeper in reach, for its next start.
// That is keys' last uses, and then a checksum.
const unreportedFile = "unreported-usage"

// save leaves the queue on the disk. Each report gets an id, which marks it as one that the file has.
func (r *Reporter) save() {
	if len(r.queue) == 0 {
		return
	}
	r.takeLeft()
	for _, report := range r.queue {
		report.Id = cmp.Or(report.Id, rand.Uint64()|1)
	}
	err, left := errNoFolder, &nodev1.UnreportedUsage{Reports: r.queue}
	if r.left != nil {
		err = errors.New("the file that the last stop left has not been read, and must not be replaced")
	} else if r.dir != "" {
		err = slowdisk.Save(func() error { return atomicfile.CRC32.Write(filepath.Join(r.dir, unreportedFile), left) })
	}
	if err != nil {
		r.log.Error("no keeper took this gate's last uses of keys, and they are lost", "error", err)
	}
}

// load takes up the reports that the last stop left. If the disk is slow to give them, reporting begins without them.
func (r *Reporter) load() {
	if r.dir == "" {
		return
	}
	left := make(chan *nodev1.UnreportedUsage, 1)
	go r.read(r.alive, left)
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

// read sends what the file holds, or nil if it is absent or damaged. It sends nothing if it cannot read the file before ctx ends.
func (r *Reporter) read(ctx context.Context, to chan<- *nodev1.UnreportedUsage) {
	left := new(nodev1.UnreportedUsage)
	err := atomicfile.KeepReading(ctx, r.log, func() error { return atomicfile.CRC32.Read(filepath.Join(r.dir, unreportedFile), left) })
	switch atomicfile.StateOf(err) {
	case atomicfile.Good:
		to <- left
	case atomicfile.Damaged:
		r.log.Error("cannot read the last uses of keys that the last stop left", "error", err)
		to <- nil
	case atomicfile.Absent:
		to <- nil
	}
}

// forget removes the file once all of it is delivered.
func (r *Reporter) forget() {
	if r.onDisk && !slices.ContainsFunc(r.queue, func(q *nodev1.UsageReport) bool { return q.Id != 0 }) {
		r.onDisk = false
		_ = slowdisk.Use(func() error { return os.Remove(filepath.Join(r.dir, unreportedFile)) }) // if it stays, it is only sent again
	}
}
