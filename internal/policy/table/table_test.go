package table

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

type wide = [3]uint64

// Ids differ in few bits, as an adversary's might.
func id(n uint64) (id ID) {
	binary.BigEndian.PutUint64(id[8:], n)
	return id
}

func never(uint64) bool { return false }

// findAll takes some ids through all the steps of a batch.
func findAll[R Row](table *Table[R], ids ...ID) []R {
	b := &Batch[R]{Len: len(ids)}
	copy(b.IDs[:], ids)
	table.LocateAll(b)
	table.FindNear(b)
	table.FindFar(b)
	return b.Rows[:b.Len]
}

func TestABatchFindsWhatGetDoes(t *testing.T) {
	t.Run("narrow", testBatch[[1]uint64])
	t.Run("wide", testBatch[wide])
}

// Half of the ids share their first word, by which FindNear tells slots apart, with each other and with an empty slot.
func testBatch[R Row](t *testing.T) {
	table := New[R](0, never)
	draw := func() ID {
		n := rand.Uint64N(20_000)
		key := id(n)
		binary.BigEndian.PutUint64(key[:], n*(n%2))
		return key
	}
	for n := range uint64(20_000) {
		ids := make([]ID, rand.N(FetchedTogether+1))
		for i := range ids {
			ids[i] = draw()
		}
		for i, got := range findAll(table, ids...) {
			if want := table.Get(ids[i]); got != want {
				t.Fatalf("%x has the row %v; want %v", ids[i], got, want)
			}
		}
		var row R
		row[len(row)-1], row[0] = n, n+1
		table.Put(draw(), row)
	}
}

func TestAgreesWithAMap(t *testing.T) {
	table, twin := New[wide](0, never), map[ID]wide{}
	for range 100_000 {
		key, row := id(rand.Uint64N(50_000)), wide{1 + rand.Uint64N(9), rand.Uint64(), rand.Uint64()}
		if got := table.Get(key); got != twin[key] {
			t.Fatalf("Get(%x) = %v; want %v", key, got, twin[key])
		}
		table.Put(key, row)
		twin[key] = row
	}
	if table.Len() != len(twin) {
		t.Errorf("Len() = %d; want %d", table.Len(), len(twin))
	}
}

func TestUpdateKeepsTheOrderOfEachID(t *testing.T) {
	const distinct, mentions = 20_000, 3
	var ids []byte
	for i := range uint64(distinct * mentions) {
		key := id(i % distinct)
		ids = append(ids, key[:]...)
	}
	table := New[wide](distinct/2, never)
	table.Update(ids, func(i int, old wide) wide {
		if i%2 == 1 {
			return wide{}
		}
		return wide{old[0]*10 + uint64(1+i/distinct)}
	})
	for i := range uint64(distinct) {
		if got, want := table.Get(id(i)), (wide{123 * (1 - i%2)}); got != want || table.Len() != distinct/2 {
			t.Fatalf("row %d of %d is %v; want %v", i, table.Len(), got, want)
		}
	}
}

func TestReadersNeverMissARowWhileShardsAreSwapped(t *testing.T) {
	table := New[wide](0, never)
	var written atomic.Uint64
	var readers sync.WaitGroup
	const rows = 200_000
	for range 2 {
		readers.Go(func() {
			for n := uint64(0); n < rows; n = written.Load() {
				if i := rand.Uint64N(n + 1); i > 0 && (table.Get(id(i)) != wide{i, i, i} || findAll(table, id(i))[0] != wide{i, i, i}) {
					t.Errorf("row %d of %d was missed", i, n)
					return
				}
			}
		})
	}
	for i := uint64(1); i <= rows; i++ {
		table.Put(id(i), wide{i, i, i})
		written.Store(i)
		if i%20_000 == 0 {
			runtime.GC() // unmaps the shards that nobody holds
		}
	}
	readers.Wait()
}

func TestMemoryFollowsTheLivingRows(t *testing.T) {
	const living = 20_000
	var now uint64
	table := New[wide](0, func(first uint64) bool { return first+living <= now })
	for now = 1; now < 20*living; now++ {
		table.Put(id(now), wide{now})
		if table.Bytes() > 3*living*40 {
			t.Fatalf("%d bytes for %d living rows", table.Bytes(), living)
		}
	}
	for i := now - living + 1; i < now; i++ {
		if table.Get(id(i))[0] != i {
			t.Fatalf("living row %d was forgotten", i)
		}
	}
	now += living
	for range shardCount {
		table.Sweep()
	}
	if table.Len() != 0 {
		t.Errorf("%d dead rows outlived a full sweep", table.Len())
	}
}
