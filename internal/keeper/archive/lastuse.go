package archive

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
)

var errUsesUnknown = errors.New("this keeper may lack some keys' last uses")

// A UseQuery asks for the last day on which a key is known to have been used, and takes the answer.
type UseQuery struct {
	ID      policy.KeyID
	Created time.Time

	Day  usage.Day
	Used bool
	// Err is set rather than say that the key is unused, if the use may be in a file that is damaged or
	// has not been copied, or that was lost after the key was created.
	Err error
}

// FindLastUses answers some queries. It reads each block of a file once, so many keys with neighbouring ids cost little more than one.
func (a *Archive) FindLastUses(queries []UseQuery) {
	byBucket := map[key][]*UseQuery{}
	for i := range queries {
		bucket := bucketOf(usage.NewKeyUse(queries[i].ID, 0))
		byBucket[bucket] = append(byBucket[bucket], &queries[i])
	}
	for bucket, queries := range byBucket {
		a.findInBucket(bucket, queries)
	}
}

func (a *Archive) findInBucket(bucket key, queries []*UseQuery) {
	losses := a.Losses()
	whole := a.hasCaughtUp() && len(a.Silent()) == 0 && !slices.ContainsFunc(a.folder.unmended(), func(f file) bool { return f.key == bucket })
	isDoubted := a.doubtsOf(bucket, queries)
	pending := a.keys.lastPending(bucket) // first, since they may be moving to the file
	for _, q := range queries {
		q.Day, q.Used = pending[usage.NewKeyUse(q.ID, 0).Key()]
	}
	err := a.folder.use(bucket, func(_ file, f checkedFile) error {
		r := useReader{file: f, runs: map[int][]byte{}}
		for _, q := range queries {
			if day, found := r.find(usage.NewKeyUse(q.ID, 0).Key()); found {
				q.Day, q.Used = max(q.Day, day), true
			}
		}
		return r.err
	})
	whole, today := whole && a.Losses() == losses, a.today()
	for _, q := range queries {
		switch {
		case err != nil:
			q.Err = err
		case q.Used && q.Day > today+1: // a wrong clock wrote it, and it hides every use since
			q.Day, q.Used, q.Err = 0, false, errUsesUnknown
		case !q.Used && (!whole || isDoubted(q.Created)):
			q.Err = errUsesUnknown
		}
	}
}

// doubtsOf returns mayHaveLostUses for the keys of some queries. What may have lost a key's use may have lost an older key's too.
func (a *Archive) doubtsOf(bucket key, queries []*UseQuery) func(created time.Time) bool {
	times := make([]time.Time, len(queries))
	for i, q := range queries {
		times[i] = q.Created
	}
	slices.SortFunc(times, time.Time.Compare)
	times = slices.CompactFunc(times, time.Time.Equal)
	doubted := sort.Search(len(times), func(i int) bool { return !a.mayHaveLostUses(bucket.number, times[i]) })
	return func(created time.Time) bool { return doubted > 0 && !created.After(times[doubted-1]) }
}

// lastPending returns the last day of each key among the uses that are not yet in a bucket's file.
func (u *lastUses) lastPending(bucket key) map[uint64]usage.Day {
	u.mu.Lock()
	pending := u.pending[bucket.number] // only ever appended to or replaced
	u.mu.Unlock()
	last := map[uint64]usage.Day{}
	for _, use := range pending {
		last[use.Key()] = max(last[use.Key()], use.Day())
	}
	return last
}

// runUses is how many uses are read at once: about a block.
const runUses = blockBytes / usage.KeyUseSize

// A useReader searches a bucket's file, and keeps what it has read.
type useReader struct {
	file checkedFile
	runs map[int][]byte
	err  error // the first
}

func (r *useReader) find(key uint64) (day usage.Day, found bool) {
	count := int(r.file.size / usage.KeyUseSize)
	at := sort.Search(count, func(i int) bool { return r.at(i).Key() >= key })
	if at == count || r.at(at).Key() != key {
		return 0, false
	}
	return r.at(at).Day(), r.err == nil
}

func (r *useReader) at(i int) usage.KeyUse {
	run := r.runs[i/runUses]
	if run == nil {
		from := int64(i/runUses) * runUses * usage.KeyUseSize
		run = make([]byte, min(runUses*usage.KeyUseSize, r.file.size-from))
		if r.runs[i/runUses] = run; r.err == nil {
			r.err = r.file.readAt(run, from)
		}
	}
	return usage.KeyUse(run[i%runUses*usage.KeyUseSize:])
}
