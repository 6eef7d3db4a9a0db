package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
)

const journalPrefix = "taken."

// A journal has the reports that a keeper of format 6 or 7 took, and had not added to its sheets when it ended. Nothing writes one now.
// After Open, only Run's goroutine uses it.
//
// A record names the sheets and the versions that its report made. So to replay it makes the same versions with
// the same counts, whoever does that and however often, and no call counts twice.
//
//	record = the sheets' names with spaces between them, a newline, rows
type journal struct {
	folder  *folder
	unread  leftover
	left    map[key]map[uint64][]byte // the rows that an earlier process left, by sheet and version
	records map[string][]file         // the sheets of each, by its path
}

func openJournal(d *folder) *journal {
	j := &journal{folder: d, left: map[key]map[uint64][]byte{}, records: map[string][]file{}}
	j.unread.read = j.read
	return j
}

func (j *journal) read() error {
	d := j.folder
	names, err := atomicfile.List(d.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(d.dir, name)
		if !strings.HasPrefix(name, journalPrefix) || strings.HasSuffix(name, damagedSuffix) || j.records[path] != nil {
			continue
		}
		data, err := atomicfile.Read(path, func(data []byte) bool { return j.path(data) == path })
		if atomicfile.StateOf(err) == atomicfile.Unreadable {
			return err
		} else if err != nil {
			d.log.Error("a report of usage is damaged, and its counts may be lost; setting it aside", "file", path)
			_ = os.Rename(path, path+damagedSuffix)
			continue
		}
		names, rows, _ := bytes.Cut(data, []byte("\n"))
		for name := range strings.FieldsSeq(string(names)) {
			f, _ := parseFile(name)
			if j.left[f.key] == nil {
				j.left[f.key] = map[uint64][]byte{}
			}
			j.left[f.key][f.version], j.records[path] = rows, append(j.records[path], f)
		}
	}
	return nil
}

func (j *journal) path(record []byte) string {
	return filepath.Join(j.folder.dir, fmt.Sprintf("%s%016x", journalPrefix, xxhash.Sum64(record)))
}

// replay adds what an earlier process left to its sheets. A sheet whose last version has yet to be copied back waits for a later call.
func (j *journal) replay() (failed error) {
	for k, steps := range j.left {
		sums, version := map[string]usage.Counts{}, uint64(0)
		add := func(tenant []byte, more usage.Counts) {
			c := sums[string(tenant)]
			c.Add(more)
			sums[string(tenant)] = c
		}
		err := j.folder.use(k, func(f file, r checkedFile) (err error) {
			version = f.version
			for shard := 0; shard < shards && err == nil && steps[version+1] != nil; shard++ {
				err = readShard(r, shard, add)
			}
			return err
		})
		if err == nil && steps[version+1] != nil {
			for ; steps[version+1] != nil; version++ {
				_ = usage.ReadRows(steps[version+1], add) // they were read once before they were recorded
			}
			tenants, counts := slices.Sorted(maps.Keys(sums)), []usage.Counts(nil)
			for _, tenant := range tenants {
				counts = append(counts, sums[tenant])
			}
			data, _ := encodeSheet(tenants, counts)
			err = j.folder.put(newFile(k, version, data), data)
		}
		if failed = cmp.Or(failed, err); err == nil && version >= slices.Max(slices.Collect(maps.Keys(steps))) {
			delete(j.left, k)
		}
	}
	return failed
}

// trim removes the records whose sheets are saved.
func (j *journal) trim(now time.Time) {
	for path, sheets := range j.records {
		if !slices.ContainsFunc(sheets, func(f file) bool { return j.folder.lacks(f) && !f.expired(now) }) {
			_ = os.Remove(path) // if it stays, it is only replayed
			delete(j.records, path)
		}
	}
}
