package ledger

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"sync"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Gate is one incarnation of a gate: one life of its process.
type Gate struct {
	Incarnation uint64 // drawn at random when the process starts
	Number      uint32 // a short name for messages; never reused in an epoch
	Region      int    // below MaxRegions
	Name        string
	Address     string
	Owns        ShardSet // the shards whose calls are routed to it (affinity.go)
	Owner       uint32   // its number among the owners of an owned region (owners.go); zero if it is none

	place int    // among its region's gates
	seed  uint64 // for choosing holders; from its name or its Owner number, so that it survives a restart
	spare bool   // its region is owned, and it is no owner
}

// A Roster lists the gates that are dealt the windows of one stretch of time. It never changes.
type Roster struct {
	Number uint64
	account.Change
	// Until is the From of the next roster, once that is sealed, and zero before.
	Until account.Time
	// LastGate is the highest number that any gate had been given when the roster was made.
	LastGate uint32

	Gates   []*Gate
	Regions [account.MaxRegions][]*Gate
	// RegionWeights are those that an operator has given the regions (regions.go).
	RegionWeights account.Weights

	bytes      int                      // about the size of its row; keepers act on it, so it can change only with the format
	present    int                      // how many regions have gates
	owned      [account.MaxRegions]bool // some gate of the region has an Owner number
	absences   []absence                // those that have returned come first, in the order in which they did
	departures []departure              // oldest first (fate.go)
	forgotten  []*nodev1.ForgottenRow   // see turns.go

	deposited account.Time // about when the newest deposit that still waits was made; zero if none waits
	revision  uint32       // how often departures or deposited has changed

	byNumber      map[uint32]*Gate
	byIncarnation map[uint64]*Gate
	holders       [account.MaxRegions]func() *[account.Shards]*Gate // by shard; worked out when first needed
}

// gateRowBytes is about what a gate's numbers take in a roster's row.
const gateRowBytes = 24

func rosterOf(row *nodev1.RosterRow) *Roster {
	r := &Roster{
		Number: row.Number, Change: account.Change{From: account.Time(row.From), Unsealed: row.Unsealed}, Until: account.Time(row.Until), LastGate: row.LastGate,
		byNumber: map[uint32]*Gate{}, byIncarnation: map[uint64]*Gate{}, absences: absencesOf(row.Absences),
		deposited: account.Time(row.Deposited), revision: row.Revision, forgotten: row.Forgotten,
	}
	r.RegionWeights = account.EvenWeights()
	copy(r.RegionWeights[:], row.RegionWeights)
	for _, m := range row.Missing {
		r.bytes += gateRowBytes + len(m.Name)
		r.departures = append(r.departures, departureOf(m))
	}
	for _, listed := range row.Gates {
		region := int(listed.Region % account.MaxRegions)
		g := &Gate{
			Incarnation: listed.Incarnation, Number: listed.Number, Region: region, Name: listed.Name, Address: listed.Address,
			place: len(r.Regions[region]), seed: hash(listed.Name), Owns: shardSetOf(listed.Shards), Owner: listed.Owner,
		}
		r.owned[region] = r.owned[region] || g.Owner != 0
		r.bytes += gateRowBytes + len(listed.Name) + len(listed.Address) + len(g.Owns.Bytes())
		r.Gates, r.Regions[region] = append(r.Gates, g), append(r.Regions[region], g)
		r.byNumber[g.Number], r.byIncarnation[g.Incarnation] = g, g
	}
	for region, gates := range r.Regions {
		r.holders[region] = sync.OnceValue(func() *[account.Shards]*Gate { return holdersAmong(gates) })
		r.present += min(len(gates), 1)
		seen := map[uint64]bool{}
		for _, g := range gates {
			if seen[g.seed] { // gates that share a certificate share a name
				g.seed = g.Incarnation
			}
			seen[g.seed] = true
			if g.spare = r.owned[region] && g.Owner == 0; g.Owner != 0 {
				g.seed = hash(fmt.Sprint(g.Owner, " among the owners"))
			}
		}
	}
	return r
}

func (r *Roster) row() *nodev1.RosterRow {
	row := &nodev1.RosterRow{Number: r.Number, From: int64(r.From), Until: int64(r.Until), Unsealed: r.Unsealed, LastGate: r.LastGate}
	row.Absences, row.Missing = absenceRows(r.absences), departureRows(r.departures)
	row.RegionWeights = weightsRow(r.RegionWeights)
	row.Deposited, row.Revision, row.Forgotten = int64(r.deposited), r.revision, r.forgotten
	for _, g := range r.Gates {
		row.Gates = append(row.Gates, &nodev1.GateRow{
			Incarnation: g.Incarnation, Name: g.Name, Address: g.Address, Number: g.Number, Region: uint32(g.Region), Shards: g.Owns.Bytes(), Owner: g.Owner,
		})
	}
	return row
}

// Revision counts the changes to what the roster says of the gates that have left, and of their deposits.
func (r *Roster) Revision() uint32 { return r.revision }

// Find returns a gate of the roster, or nil.
func (r *Roster) Find(incarnation uint64) *Gate { return r.byIncarnation[incarnation] }

// Holder returns the gate that looks after a shard in a region, or nil if the region has none.
func (r *Roster) Holder(region int, shard uint16) *Gate {
	if len(r.Regions[region]) == 0 {
		return nil
	}
	return r.holders[region]()[shard]
}

// After returns the next gate of the same region. They form a ring.
func (r *Roster) After(g *Gate) *Gate {
	gates := r.Regions[g.Region]
	return gates[(g.place+1)%len(gates)]
}

func holdersAmong(gates []*Gate) *[account.Shards]*Gate {
	holders := new([account.Shards]*Gate)
	for shard := range uint16(account.Shards) {
		holders[shard] = slices.MaxFunc(gates, func(a, b *Gate) int { return cmp.Compare(a.Rank(shard), b.Rank(shard)) })
	}
	return holders
}

// Rank orders the gates that could hold a shard, highest first. The one that its calls are routed to comes first,
// and owners before other gates. The rest is rendezvous hashing, so a gate that comes or goes changes only its own shards.
func (g *Gate) Rank(shard uint16) uint64 {
	if g.Owns.Has(shard) {
		return math.MaxUint64
	}
	return g.hashedRank(shard)
}

func (g *Gate) hashedRank(shard uint16) uint64 {
	x := (g.seed ^ uint64(shard)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>31) * 0x94d049bb133111eb
	switch {
	case g.Owner != 0:
		return 1<<63 | x>>2
	case g.spare:
		return x >> 1
	}
	return x
}

func hash(s string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(s))
	sum := h.Sum64()
	return sum ^ sum>>32
}

// Shares divides what an account deals of a window among the regions that have gates.
func (r *Roster) Shares(a *account.Account, s account.Standing) [account.MaxRegions]int64 {
	var regions [account.MaxRegions]int
	live := regions[:0]
	for region := range account.MaxRegions {
		if len(r.Regions[region]) > 0 {
			live = append(live, region)
		}
	}
	if s.Whole() {
		return a.Apportion(a.Limit, a.GrainBy(s), live, r.WeightsBy(s))
	}
	return a.Apportion(a.Dealt()-r.keptFor(a, 0), a.GrainBy(s), live, r.WeightsBy(s))
}

// Part returns one gate's part of its region's share.
//
// The share goes round the gates a grain at a time, like a pack of cards, beginning at the holder. Where
// there are many gates the holder first takes a few for itself, since the others can reach those in one hop.
// A holder that owns the shard takes more (owners.go).
func (r *Roster) Part(a *account.Account, s account.Standing, g *Gate, share int64) int64 {
	gates, holder := int64(len(r.Regions[g.Region])), r.Holder(g.Region, a.Shard)
	turn := (int64(g.place-holder.place) + gates) % gates
	cards := func(pack int64) int64 {
		kept := r.keptByHolder(a, s, holder, pack)
		dealt := (pack - kept + gates - 1 - turn) / gates
		if g == holder {
			return kept + dealt
		}
		return dealt
	}
	grain := a.GrainBy(s)
	whole, broken := share/grain, share%grain
	return cards(whole)*grain + (cards(whole+1)-cards(whole))*broken
}
