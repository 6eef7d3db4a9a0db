package holder

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// viewed is how many windows a holder follows: the open one, and those on either side of it.
const viewed = 3

// A share is a holder's picture of one account: what each gate of its region has, and each other region.
// All of it is hearsay and can be dropped at any time. The units themselves are in the gates' tables.
type share struct {
	terms      *ledger.Account
	generation int // of the holder's neighbours, to which gates corresponds

	ends    [viewed]ledger.Time // of the windows that the views are of, by their numbers
	gates   []gateView          // the first is this gate
	regions []regionView        // by index; this region's is unused

	watchedUntil time.Duration // the gates have been asked to report their calls until then
	busyUntil    time.Duration // another region has needed units, and none are claimed back until then
	drawUntil    time.Duration // a draw is on its way until then
	drySince     time.Duration // when every region was first known to have nothing of the open window
	strikes      int           // see considerScattering

	standing
}

type gateView struct {
	demand    tuning.Demand
	heardAt   tuning.Moment
	serial    int64 // of the last order
	orderedAt tuning.Moment
	windows   [viewed]gateWindow
}

type gateWindow struct {
	has, spent int64
	need       int64 // for calls that are waiting there
	heardAt    tuning.Moment
	recalled   bool // it has been asked for units, and has not answered
	dry        bool // it has been told that the region has none
}

// A regionView holds no pointers, since these are most of a gate's heap.
type regionView struct {
	demand  tuning.Demand
	heardAt tuning.Moment
	asker   uint32 // the number of the gate that sent its last request
	windows [viewed]regionWindow
}

type regionWindow struct {
	has, spent int64
	owed       int64         // to it, once the units have been recalled from this region's gates
	asked      float32       // by this region, at askedAt
	askedAt    tuning.Moment // zero once it has answered
	heardAt    tuning.Moment // zero if has is only its opening
	repliedAt  tuning.Moment // to this region, last
	replyDue   bool
	dry        bool // that reply said that it had asked all of its gates, and none had units
}

// shareOf returns the holder's picture of an account, and starts one if need be.
func (h *Holder) shareOf(terms *ledger.Account) *share {
	track := &h.tracks[terms.ID]
	if track.share == nil {
		track.share = &share{terms: terms, generation: -1}
	}
	s := track.share
	if s.generation != h.generation {
		s.generation, s.ends, s.watchedUntil = h.generation, [viewed]ledger.Time{}, 0
		s.gates = make([]gateView, len(h.neighbours))
		for i := range s.gates {
			s.gates[i].demand.Idle = tuning.Forever
		}
	}
	if len(h.regions) > 0 {
		s.includeRegion(h.regions[len(h.regions)-1])
	}
	return s
}

func (s *share) includeRegion(region int) {
	if len(s.regions) <= region {
		s.regions, s.ends = slices.Grow(s.regions, region+1-len(s.regions)), [viewed]ledger.Time{}
	}
	for len(s.regions) <= region {
		s.regions = append(s.regions, regionView{demand: tuning.Demand{Idle: tuning.Forever}})
	}
}

// view returns the place of a window in the views. If it is new to them, everybody is taken to have their opening.
// It fails for a window that is not the open one or next to it.
func (h *Holder) view(s *share, w ledger.Window) (place int, ok bool) {
	period := s.terms.Period
	number := period.Number(w.Start)
	if open := period.Number(h.time()); number+1 < open || number > open+1 {
		return 0, false
	}
	place = int(number % viewed)
	if s.ends[place] == w.End {
		return place, true
	}
	carry := s.guessCarry(w)
	s.ends[place], s.drySince = w.End, 0
	roster, shares := h.table.Deal().Expected(s.terms, w)
	for region := range s.regions {
		r := &s.regions[region]
		r.windows[place] = regionWindow{has: carry.has(shares[region], r.windows[carry.place].has, r.demand)}
	}
	for i, n := range h.neighbours {
		opening, view := int64(0), &s.gates[i]
		if g := roster.Find(n.gate.Incarnation); g != nil && i > 0 {
			opening = roster.Part(s.terms, s.terms.Expected(w), g, shares[g.Region])
		} else if i > 0 {
			opening, _ = h.table.Deal().Opening(s.terms, w, n.gate.Incarnation)
		}
		view.windows[place] = gateWindow{has: carry.has(opening, view.windows[carry.place].has, view.demand)}
	}
	return place, true
}

// lookAtSelf brings the view of this gate's demand up to date.
func (h *Holder) lookAtSelf(s *share) {
	s.gates[0].demand, s.gates[0].heardAt = h.table.TakeDemand(s.terms.ID, h.now), h.moment()
	s.countCalls(s.gates[0].demand, h.moment())
}

// gateDemand returns a gate's likely demand now.
func (h *Holder) gateDemand(s *share, i int) tuning.Demand {
	age, watched := h.moment().Since(s.gates[i].heardAt), h.now.Mono < s.watchedUntil
	if watched && s.gates[i].demand.Fast > 20 { // a busy gate reports only so often
		age -= float32(tuning.WatchedEvery.Seconds())
	}
	// Silence says nothing about the time before the gate was watched.
	watched = watched && age <= float32(tuning.WatchFor.Seconds())
	return s.gates[i].demand.After(age, watched, s.terms.Period)
}

// regionDemand returns this region's likely demand now.
func (h *Holder) regionDemand(s *share) tuning.Demand {
	d := s.gates[0].demand
	d.Fresh, d.FreshFor = 0, 0
	for i := 1; i < len(s.gates); i++ {
		d.Add(h.gateDemand(s, i))
	}
	return d
}

// elapsed returns the seconds of a window that have passed since something was heard of it. A moment of zero stands for its start.
func (h *Holder) elapsed(w ledger.Window, heardAt tuning.Moment) float64 {
	running := max(h.time().Sub(w.Start).Seconds(), 0)
	if heardAt == 0 {
		return running
	}
	return min(running, float64(h.moment().Since(heardAt)))
}

// regionHolding returns what this region's gates are likely to have of a window, and what they are known to have spent.
func (h *Holder) regionHolding(s *share, w ledger.Window, place int) (has, spent int64) {
	for i, n := range h.neighbours {
		v := s.gates[i].windows[place]
		if spent += v.spent; i == 0 {
			has += v.has
		} else if h.answers(n) {
			// A gate may spend this much before it would have reported.
			silently := v.has - tuning.NextAlarm(v.has, s.terms.Cost) - s.terms.Cost
			if h.now.Mono >= s.watchedUntil && !tuning.Long(s.terms.Period) {
				silently = v.has / 2
			}
			likely := float64(s.gates[i].demand.Steady) * h.elapsed(w, v.heardAt)
			has += v.has - min(int64(likely)*s.terms.Cost, silently)
		}
	}
	return max(has, 0), spent
}

// spentAbroad returns what other regions are known to have spent of a window.
func (s *share) spentAbroad(place int) (spent int64) {
	for i := range s.regions {
		spent += s.regions[i].windows[place].spent
	}
	return spent
}

// manage does all that is due for an account that this gate holds.
func (h *Holder) manage(s *share) {
	now, period := h.time(), s.terms.Period
	open := period.At(now)
	h.lookAtSelf(s)
	h.tend(s, open)
	if !looksAhead(s.terms) {
		return
	}
	if open.End.Sub(now).Seconds() <= h.params.Lookahead || open.End.Sub(now) <= time.Second && h.regionDemand(s).Backlog > 2 {
		h.tend(s, period.At(open.End))
	}
}

// manageWindow is manage for one window, of which a message or a waiting call has spoken.
func (h *Holder) manageWindow(s *share, w ledger.Window) {
	if now := h.time(); w.Start <= now && now < w.End {
		h.manage(s)
	} else {
		h.lookAtSelf(s)
		h.tend(s, w)
	}
}

func (h *Holder) tend(s *share, w ledger.Window) {
	h.effort.Look()
	place, ok := h.view(s, w)
	if !ok {
		h.wake(s.terms.ID, w)
		return
	}
	own, mine := h.table.Holding(s.terms.ID, w), &s.gates[0].windows[place]
	mine.has, mine.spent = own.Units, own.Spent
	h.level(s, w, place)
	h.askNeighbours(s, w, place)
	h.sendReplies(s, w, place)
	if h.time() < w.End && h.neighbours[0].listed {
		h.trade(s, w, place)
	}
	h.advise(s, w, place)
}
