// Package table maps 16-byte ids to small rows, in flat memory outside the Go
// heap, for one writer and any number of readers that take no lock.
//
// Forty million keys on the heap would double the collector's goal, and a map
// of them would be marked in every cycle. Here they are open-addressed arrays
// in anonymous mappings, which the collector never sees.
//
// A slot is never emptied and its id never changes, which is what lets readers
// probe beside the writer. Growing and forgetting are therefore one operation:
// the writer copies a shard's living rows to a new mapping of the right size
// and swaps it in. A shard is a 64th of the table, so that takes milliseconds
// and little extra memory.
//
// A reader may still be in the old mapping, so it is not unmapped then. Its
// pages are given back, and read as zeros; the reader notices the swap and looks
// again. The addresses are unmapped once the collector finds nobody holding them.
package table

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// An ID is the key of a row.
type ID [idSize]byte

const idSize = 16

// A Row is a few words. The first is never zero, except in the row that means absent.
type Row interface{ ~[1]uint64 | ~[3]uint64 }

const shardCount = 64

// A Table is a map from ID to R. Only Get, Prefetch and the methods for batches and marks may be called beside the writer.
type Table[R Row] struct {
	seed   [3]uint64 // ids may be chosen to collide
	shards atomic.Pointer[directory[R]]

	_         [64]byte   // keeps the writer's fields off the readers' cache lines
	replacing sync.Mutex // the writer's goroutines hold it to replace the directory
	used      [shardCount]int
	dead      func(first uint64) bool
	swept     int
}

// A directory has the shards themselves, side by side, since each would be one more cache miss if it lay apart.
// It never changes: the writer publishes another. So what a reader has found is good if the directory is still the table's.
type directory[R Row] [shardCount]shard[R]

func (t *Table[R]) shard(i int) *shard[R] { return &t.shards.Load()[i] }

// New returns a table with room for about n rows. It may forget any row of whose first word dead is true.
func New[R Row](n int, dead func(first uint64) bool) *Table[R] {
	t := &Table[R]{seed: [3]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64() | 1}, dead: dead}
	t.shards.Store(new(directory[R]))
	if n > 0 {
		for i := range shardCount {
			t.replace(i, newShard[R](capacity(i, n/shardCount)), 0)
		}
		go t.populate()
	}
	return t
}

// populate takes the page faults, which can come to seconds, off the writer.
func (t *Table[R]) populate() {
	for i := range shardCount {
		if s := t.shard(i); s.memory != nil {
			s.memory.Populate()
		}
	}
}

// A shard is full at 90%, and is rebuilt to between 72% and 84%. Each gets a
// different figure: they fill at one rate, and would otherwise all grow at once.
func full(used, slots int) bool { return used*100 >= slots*90 }

func capacity(shard, rows int) int {
	return int(float64(rows)/(0.72+0.12*float64(shard)/shardCount)) + 64
}

func (t *Table[R]) hash(id *ID) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^t.seed[0], binary.LittleEndian.Uint64(id[8:])^t.seed[1])
	high, low = bits.Mul64(high^low, t.seed[2])
	return high ^ low
}

// Get returns the row of an id, or the zero row. A row of several words that is
// being overwritten at that moment may come back mixed.
func (t *Table[R]) Get(id ID) R { return t.find(t.hash(&id), &id) }

// locate returns an id's hash, and where find will begin to read.
func (t *Table[R]) locate(id *ID) (uint64, prefetch.Address) {
	hash := t.hash(id)
	return hash, t.shard(int(hash % shardCount)).homeAddress(hash)
}

// FetchedTogether is how many ids' cache misses are made to overlap.
const FetchedTogether = 32

// Prefetch starts to fetch the slots of the first FetchedTogether of some packed ids. It is for ids that are
// mostly new, and the way to an empty slot is longer than that to a row.
func (t *Table[R]) Prefetch(ids []byte) {
	const linesToEmpty = 8
	homes := make([]prefetch.Address, 0, FetchedTogether)
	for ; len(homes) < cap(homes) && len(ids) >= idSize; ids = ids[idSize:] {
		_, home := t.locate((*ID)(ids))
		homes = append(homes, home)
	}
	prefetch.Each(homes, linesToEmpty)
}

func (t *Table[R]) find(h uint64, id *ID) (row R) {
	for {
		d := t.shards.Load()
		s := &d[h%shardCount]
		if s.memory == nil {
			var absent R
			return absent
		}
		_, row = s.find(h, id)
		if t.shards.Load() == d {
			return row
		}
	}
}

// Put sets the row of an id. The row's first word must not be zero.
func (t *Table[R]) Put(id ID, row R) {
	t.update(t.hash(&id), id, func(R) R { return row })
}

// update replaces a row, unless change returns the zero row.
func (t *Table[R]) update(hash uint64, id ID, change func(old R) R) {
	i := int(hash % shardCount)
	if s := t.shard(i); full(t.used[i], len(s.slots)) {
		t.rebuild(i, t.living(s))
	}
	s := t.shard(i)
	at, old := s.find(hash, &id)
	if row := change(old); row[0] != 0 {
		if old[0] == 0 {
			at.id = id
			t.used[i]++
		}
		row[0] ^= marksOf(row) ^ marksOf(old) // keeps the old marks
		at.publish(row)
	}
	runtime.KeepAlive(s)
}

// Update replaces the row of each of some packed ids with what change makes of
// its position and its row, unless that is the zero row. Many ids are shared out
// by shard among a few goroutines, so only the mentions of one id keep their order.
func (t *Table[R]) Update(ids []byte, change func(i int, old R) R) {
	parts := min(1+len(ids)/idSize/8192, procs.Most(), 4)
	var others sync.WaitGroup
	for part := 1; part < parts; part++ {
		others.Go(func() { t.updatePart(part, parts, ids, change) })
	}
	t.updatePart(0, parts, ids, change)
	others.Wait()
}

// updatePart works in batches, so that the cache misses of a batch overlap.
func (t *Table[R]) updatePart(part, parts int, ids []byte, change func(i int, old R) R) {
	var batch [FetchedTogether]struct {
		i    int
		hash uint64
	}
	var homes [len(batch)]prefetch.Address
	for i := 0; i < len(ids)/idSize; {
		n := 0
		for ; n < len(batch) && i < len(ids)/idSize; i++ {
			if h, home := t.locate((*ID)(ids[i*idSize:])); int(h%shardCount)*parts/shardCount == part {
				batch[n].i, batch[n].hash, homes[n] = i, h, home
				n++
			}
		}
		prefetch.Each(homes[:n], probeLines)
		for _, b := range batch[:n] {
			t.update(b.hash, ID(ids[b.i*idSize:]), func(old R) R { return change(b.i, old) })
		}
	}
}

// Sweep looks at the next shard in turn, and shrinks it if a quarter of its rows
// are dead. A table that keeps growing forgets by itself; this is for one that does not.
func (t *Table[R]) Sweep() {
	t.swept = (t.swept + 1) % shardCount
	if n := t.living(t.shard(t.swept)); n*4 < t.used[t.swept]*3 {
		t.rebuild(t.swept, n)
	}
}

// Purge drops every row that is dead.
func (t *Table[R]) Purge() {
	for i := range shardCount {
		t.rebuild(i, t.living(t.shard(i)))
	}
}

func (t *Table[R]) living(s *shard[R]) (n int) {
	for i := range s.slots { // it asks even of an empty slot, since a branch that cannot be guessed would cost more
		first := atomic.LoadUint64(&s.slots[i].row[0])
		if t.dead(first) {
			first = 0
		}
		n += int(min(first, 1))
	}
	return n
}

func (t *Table[R]) rebuild(i, living int) {
	fresh := newShard[R](capacity(i, living))
	fresh.memory.Populate() // a page that is read and then written faults twice, and the second time interrupts every thread
	for old := range t.shard(i).all {
		if !t.dead(old.row[0]) {
			*fresh.firstEmpty(t.hash(&old.id)) = *old
		}
	}
	t.replace(i, fresh, living)
}

func (t *Table[R]) replace(i int, s *shard[R], used int) {
	t.replacing.Lock()
	next := *t.shards.Load()
	old := next[i].memory
	next[i] = *s
	t.shards.Store(&next)
	t.replacing.Unlock()
	if old != nil {
		old.Release()
	}
	t.used[i] = used
}

// Clear empties the table and gives its memory back.
func (t *Table[R]) Clear() {
	for i := range shardCount {
		t.replace(i, new(shard[R]), 0)
	}
}

// Len returns the number of rows, dead ones that are not yet forgotten included.
func (t *Table[R]) Len() (n int) {
	for _, used := range t.used {
		n += used
	}
	return n
}

// Bytes returns the memory that the table has mapped.
func (t *Table[R]) Bytes() (n int) {
	for _, s := range t.shards.Load() {
		if s.memory != nil {
			n += len(s.memory.Bytes)
		}
	}
	return n
}
