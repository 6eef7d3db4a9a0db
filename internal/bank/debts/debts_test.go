package debts

import (
	"math/rand/v2"
	"testing"
)

func TestATableAgreesWithAMap(t *testing.T) {
	random, table, want := rand.New(rand.NewPCG(1, 2)), New(NewMemory(1<<30, 3)), map[uint64]int64{}
	for step := range 200_000 {
		subject := random.Uint64N(30_000)
		place, debt := table.Find(subject)
		if debt != want[subject] {
			t.Fatalf("at step %d, subject %d owes %d; want %d", step, subject, debt, want[subject])
		}
		place, _ = table.MakeRoom(place, subject, false)
		want[subject] += 1 + random.Int64N(9)
		table.Set(place, subject, want[subject])
		if step%20_000 == 0 {
			table.Forgive(7)
			table.Tidy(int64(step))
			for subject := range want {
				want[subject] = max(want[subject]-7, 0)
			}
		}
	}
	if table.Segments() == 1 {
		t.Error("the table was never split")
	}
	for segment := range table.Segments() {
		table.Each(segment, func(subject uint64, debt int64) { want[subject] -= debt })
	}
	for subject, unlisted := range want {
		if unlisted != 0 {
			t.Fatalf("the listing of subject %d is %d short", subject, unlisted)
		}
	}
}

func TestAFloodFillsOnlyItsOwnTable(t *testing.T) {
	const bytes = 1 << 20
	memory := NewMemory(bytes, 1)
	fill := func(table *Table) (subjects uint64) {
		for ; ; subjects++ {
			place, _ := table.Find(subjects)
			place, ok := table.MakeRoom(place, subjects, false)
			if !ok {
				return subjects
			}
			table.Set(place, subjects, 1)
		}
	}
	flooded, other := New(memory), New(memory)
	fill(&flooded)
	if _, debt := flooded.Find(0); debt != 1 {
		t.Errorf("in a full table the first subject owes %d; want 1", debt)
	}
	if subjects := fill(&other); subjects < 250 || memory.Used() > bytes {
		t.Errorf("beside a flood a table took %d subjects, and both use %d of %d bytes", subjects, memory.Used(), bytes)
	}
}
