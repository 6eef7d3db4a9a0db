package archive

import (
	"os"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// If every copy of a bucket of last uses is ruined, the folders look as if its keys had never been used. So the log has
// each bucket's size. One that is smaller takes no new uses, which could hide that, until it is copied again or the log
// has recorded the loss. After a loss, no key that is older than that is ever called unused.

// lostAfter is how long a bucket must stay short while a majority is level. By then any list that had it has been copied.
const lostAfter = 2 * staleList

// bucketFile returns a bucket's file and its size, which is zero if there is none. One that has vanished is set aside, and so copied again.
func (d *folder) bucketFile(number int64) (f file, size int64, err error) {
	err = d.open(key{kind: keyBucket, number: number}, func(found file, r *os.File, _ *blockSums) error {
		info, err := r.Stat()
		if err == nil {
			f, size = found, info.Size()
		}
		return err
	})
	return f, size, err
}

func (a *Archive) isShort(row *nodev1.UsesBucket) bool {
	_, size, err := a.folder.bucketFile(row.Number)
	return err != nil || size < row.Bytes
}

func (a *Archive) shortBuckets() (numbers []int64) {
	a.view(func(v *store.View) {
		for number := range int64(keyBuckets) {
			if a.isShort(v.UsesBucket(number)) {
				numbers = append(numbers, number)
			}
		}
	})
	return numbers
}

// mayHaveLostUses reports whether a bucket may lack the use of a key that was created at some time, which is zero if it is not known.
func (a *Archive) mayHaveLostUses(number int64, created time.Time) (may bool) {
	read := a.view(func(v *store.View) {
		row := v.UsesBucket(number)
		may = a.isShort(row) || row.LostAt != 0 && created.UnixMilli() <= row.LostAt || gatesMayHaveUse(v, created)
	})
	return may || !read
}

// addBuckets adds the buckets that have grown in a majority of regions, and those that are lost.
func (w *writer) addBuckets(c *nodev1.UsageCommand, v *store.View) {
	members := w.Members()
	level, busy := w.level(w.folder.progress())
	isLevel := !busy && isMajority(members, func(m *nodev1.Member) bool { _, ok := level[m.Name]; return ok })
	for number := range int64(keyBuckets) {
		row, since := v.UsesBucket(number), &w.shortSince[number]
		f, size, err := w.folder.bucketFile(number)
		switch {
		case err != nil || size >= row.Bytes || !isLevel:
			if *since = (time.Time{}); size > row.Bytes && w.isSpread(f, members) {
				c.Buckets = append(c.Buckets, &nodev1.UsesBucket{Number: number, Bytes: size, LostAt: row.LostAt})
			}
		case since.IsZero():
			*since = time.Now()
		case time.Since(*since) > lostAfter:
			w.Logger.Error("every copy of a file of last uses lacks some; keys that may be among them will show as unknown", "bucket", number)
			c.Buckets = append(c.Buckets, &nodev1.UsesBucket{Number: number, Bytes: size, LostAt: max(v.Head.Position.Time, row.LostAt+1)})
		}
	}
}
