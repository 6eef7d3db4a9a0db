package load

// An agenda holds the arrivals that are yet to come. It is a hashed timing wheel: each lies in the slot of its time,
// and one that is more than a turn ahead is passed over until it is due. A heap cost a quarter of the generator's time.
type agenda struct {
	slots [agendaSlots][]arrival
	taken int64 // the time up to which arrivals have been taken
	size  int
}

// A slot is 131 µs long, and a turn 134 ms, by when most clumps have ended.
const agendaSlotBits, agendaSlots = 17, 1024

func (g *agenda) slot(n int64) *[]arrival { return &g.slots[n&(agendaSlots-1)] }

func (g *agenda) add(a arrival) {
	slot := g.slot(max(a.at, g.taken) >> agendaSlotBits)
	*slot = append(*slot, a)
	g.size++
}

// take appends the arrivals that are due by a time, which is never earlier than the last.
func (g *agenda) take(due []arrival, by int64) []arrival {
	first, last := g.taken>>agendaSlotBits, by>>agendaSlotBits
	for n := max(first, last-agendaSlots+1); n <= last && g.size > 0; n++ {
		slot := g.slot(n)
		later := (*slot)[:0]
		for _, a := range *slot {
			if a.at <= by {
				due = append(due, a)
			} else {
				later = append(later, a)
			}
		}
		g.size -= len(*slot) - len(later)
		*slot = later
	}
	g.taken = by
	return due
}

// next returns when the next arrival is due, or latest if that is sooner. latest is less than a turn ahead.
func (g *agenda) next(latest int64) int64 {
	for n := g.taken >> agendaSlotBits; n <= latest>>agendaSlotBits && g.size > 0; n++ {
		for _, a := range *g.slot(n) {
			latest = min(latest, a.at)
		}
	}
	return latest
}
