package escrow

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sort"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	// silence is how many ticks without an entry make a run dead. Every keeper writes four a second.
	silence = 2000
	// maxTick caps what one step of log time counts for. It leaps after an election, when those
	// who have not been heard yet are merely further away.
	maxTick = 400
	// longestWindow is how far back a roster can matter.
	longestWindow = 24 * 60 * 60 * 1000
)

// The roll says which runs are alive, and which of them has each region's seat.
//
// A seat earns opening shares and nothing else. Any run may draw, and a run keeps its shares when
// it loses its seat or is thought dead. So a wrong guess about who is alive costs little.
type roll struct {
	time    int64
	ticks   int64    // log time without its leaps
	runs    []run    // the latest of each member; the last to tell of its gates comes last
	rosters []roster // oldest first, numbered without gaps

	savedFrom, savedTo uint64 // the numbers of the rosters in the store
}

type run struct {
	member string
	home   home
	id     uint64
	seq    uint64 // of the last Moves applied
	heard  int64  // in ticks
	gates  uint32
	heir   uint64 // as its last Moves named it, until that one inherits
	left   bool
}

// A roster lists the runs that have seats, and says what passed from one run to another at that point.
type roster struct {
	number  uint64
	since   int64
	seats   []seat
	left    uint64 // a run that shut down cleanly, or zero
	bequest bequest
}

type seat struct {
	run  uint64
	home home
}

// A home stands for a region. If two had the same, one would go without opening shares.
type home uint32

func homeOf(member string) home {
	region, _, _ := strings.Cut(member, "/")
	return home(crc32.ChecksumIEEE([]byte(region)))
}

// home returns the region whose seat a run has, if it has one.
func (r roster) home(run uint64) (home, bool) {
	if i := slices.IndexFunc(r.seats, func(s seat) bool { return s.run == run }); i >= 0 {
		return r.seats[i].home, true
	}
	return 0, false
}

// hear notes an entry: the time, and that its writer is alive.
func (r *roll) hear(e Entry) {
	if e.Time > r.time {
		r.ticks += min(e.Time-r.time, maxTick)
		r.time = e.Time
	}
	if r.run(e.Run) == nil {
		r.runs = slices.DeleteFunc(r.runs, func(old run) bool { return old.member == e.Member })
		r.runs = slices.Insert(r.runs, 0, run{member: e.Member, home: homeOf(e.Member), id: e.Run})
	}
	r.run(e.Run).heard = r.ticks
	r.seat(roster{})
}

// conclude applies what a Moves says of its run, after what it says of windows.
func (r *roll) conclude(id uint64, m *nodev1.Moves) {
	run := r.run(id)
	run.seq, run.heir = run.seq+1, m.GetHeir()
	for _, b := range m.GetBequests() {
		r.inherit(id, b)
	}
	r.report(id, m.GetGates())
	if m.GetLeave() {
		r.run(id).left = true
		r.seat(roster{left: id})
	}
}

// report notes how many of its region's gates a run serves.
func (r *roll) report(id uint64, gates uint32) {
	if latest := *r.run(id); latest.gates != gates {
		latest.gates = gates
		r.runs = append(slices.DeleteFunc(r.runs, func(old run) bool { return old.id == id }), latest)
		r.seat(roster{})
	}
}

// seat gives each region's seat to its live run with the most gates. The latest to report wins a
// tie, so a standby takes over as soon as gates turn to it, before the other is known to be dead.
// It makes next a roster, if the seats have changed or next has something to pass on.
func (r *roll) seat(next roster) {
	seats := make([]seat, 0, 16)
	for i, a := range r.runs {
		best := r.lives(&a)
		for j, b := range r.runs {
			ahead := b.gates > a.gates || b.gates == a.gates && j > i
			if best && ahead && a.home == b.home && r.lives(&b) {
				best = false
			}
		}
		if best {
			seats = append(seats, seat{a.id, a.home})
		}
	}
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Compare(a.run, b.run) })
	if last := r.roster(); next.left != 0 || next.bequest.to != 0 || !slices.Equal(seats, last.seats) {
		next.number, next.since, next.seats = last.number+1, r.time, slices.Clone(seats)
		r.rosters = append(r.rosters, next)
		oldest := r.rosterAt(r.time - grace - longestWindow - lead)
		r.rosters = r.rosters[oldest.number-r.rosters[0].number:]
	}
}

func (r *roll) run(id uint64) *run {
	for i := range r.runs {
		if r.runs[i].id == id {
			return &r.runs[i]
		}
	}
	return nil
}

func (r *roll) lives(run *run) bool { return run != nil && !run.left && r.ticks-run.heard < silence }

func (r *roll) alive(id uint64) bool { return r.lives(r.run(id)) }

func (r *roll) roster() roster { return r.rosters[len(r.rosters)-1] }

// rosterAt returns the last roster made before log time reached t.
func (r *roll) rosterAt(t int64) roster {
	after := sort.Search(len(r.rosters), func(i int) bool { return r.rosters[i].since >= t })
	return r.rosters[max(0, after-1)]
}

func (r *roll) rostersAfter(number uint64) []roster {
	return r.rosters[max(number+1, r.rosters[0].number)-r.rosters[0].number:]
}

// A bequest passes one run's shares to another, in the frozen windows that are past a horizon.
type bequest struct {
	from, to uint64
	horizon  int64
}

// inherit honours a claim, if its maker is still the heir.
func (r *roll) inherit(heir uint64, b *nodev1.Bequest) {
	if from := r.run(b.GetFrom()); from != nil && from.heir == heir && from.id != heir {
		from.heir, from.gates = 0, 0
		r.seat(roster{bequest: bequest{from.id, heir, b.GetHorizon()}})
	}
}

// heirOf returns the run that may inherit from another, or zero.
func (r *roll) heirOf(id uint64) uint64 {
	if run := r.run(id); run != nil {
		return run.heir
	}
	return 0
}
