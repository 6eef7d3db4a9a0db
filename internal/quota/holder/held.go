package holder

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file fetches units for calls that gates are holding. Those calls are here, so unlike a trade this needs no forecast:
// the holder asks the reserve and every other region at once, and goes on asking until no call is held.

const (
	// heldMargin is how many times its lack a region asks for, since the burst may not be over and some regions may have nothing.
	heldMargin = 2
	// A region that had nothing is asked again after askEmptyAgain seconds, or after askHoldingAgain if it holds calls too.
	askEmptyAgain, askHoldingAgain = 0.05, 0.25
	// requestStands is for how many seconds a region goes on filling a request that it could not fill at once.
	requestStands = 0.4
)

// heldDraws is what has been asked of one window's reserve for held calls.
type heldDraws struct {
	end   account.Time
	total int64         // what the gate will have drawn of the window, once all are awarded
	until time.Duration // they are then taken to be lost
}

// fetchForHeld asks for what the region's held calls lack of the open window, and reports whether they lack any.
func (h *Holder) fetchForHeld(s *shareView, w account.Window, place int) (lacking bool) {
	if s.holdingAbroad {
		h.passOnSpare(s, w, place)
	}
	if !s.anyHeld() || h.time() < w.Start {
		return false
	}
	cost, demand := s.terms.Cost, h.regionDemand(s)
	has, spent := h.regionHolding(s, w, place)
	lack := min(int64(demand.Held), s.terms.Most()/cost)*cost - has
	if gathers := s.terms.Bucket.Burst != 0 && demand.Whole > 0; gathers && lack+has > fullPart(s.terms, s.opening) {
		lack += s.terms.Limit // which the gathered units may give up before the retry comes
	}
	if lack <= 0 {
		return false
	}
	h.schedule(soonTimer, s.terms.ID)
	h.drawForHeld(s, w, lack)

	abroad := int64(1)
	for _, region := range h.Regions() {
		if region != h.Me().Region {
			abroad += s.regions[region].windows[place].has
		}
	}
	for _, region := range h.Regions() {
		if r := &s.regions[region]; region != h.Me().Region && h.mayAskForHeld(r, place) {
			part := max(float64(r.windows[place].has)/float64(abroad), 1/float64(len(h.Regions())-1))
			want := int64(math.Ceil(heldMargin*part*float64(lack)/float64(cost))) * cost
			h.request(s, region, w, place, custody.Note{Has: has, Spent: spent, Want: want, Demand: demand})
		}
	}
	return true
}

// anyHeld reports whether any gate of the region held calls when it last reported.
func (s *shareView) anyHeld() bool {
	for i := range s.gates {
		if s.gates[i].demand.Held > 0 {
			return true
		}
	}
	return false
}

func (h *Holder) mayAskForHeld(r *regionView, place int) bool {
	v := &r.windows[place]
	switch {
	case h.awaitingReply(v) || h.budget.Empty():
		return false
	case v.has > 0 || v.heardAt == 0:
		return true
	case h.budget.Low():
		return false
	case r.demand.Held > 0:
		return h.moment().Since(v.heardAt) > askHoldingAgain
	}
	return h.moment().Since(v.heardAt) > askEmptyAgain
}

// drawForHeld draws from the reserve, unless the draws that are on their way will cover the lack.
func (h *Holder) drawForHeld(s *shareView, w account.Window, lack int64) {
	reserve := h.Reserve(s.terms, w)
	if reserve < s.terms.Cost || h.table.HoldsGains(s.terms.ID, w) {
		return
	}
	drawn, coming := h.table.Holding(s.terms.ID, w).Drawn, int64(0)
	if d := s.heldDraws; d != nil && d.end == w.End && h.Now().Mono < d.until {
		coming = max(d.total-drawn, 0)
	}
	if coming >= min(lack, reserve) {
		return
	}
	wanted := min(heldMargin*lack, reserve)
	h.Draw(s.terms.ID, w, wanted-coming)
	s.drawUntil = h.Now().Mono + drawTimeout
	s.heldDraws = &heldDraws{end: w.End, total: drawn + wanted, until: s.drawUntil}
}

// giveForHeld returns how much of what this region has it gives to one that holds calls, and remembers the rest of the request.
func (h *Holder) giveForHeld(s *shareView, region int, w account.Window, place int, has, want int64) int64 {
	if s.terms.Bucket.Burst != 0 && !h.arrivesWithin(w, region) {
		has = 0 // most of a bucket's units are lost if their second ends on the way, so the region must ask again in the next
	}
	units := giftForHeld(max(has, 0), want, s.terms.Cost, h.demandAgainst(s, region, has))
	s.regions[region].windows[place].unmet = float32(want - units)
	s.holdingAbroad = s.holdingAbroad || units < want
	return units
}

// demandAgainst returns this region's demand, as it counts against another's request. A region keeps nothing for a
// large call that it cannot pay, if the asker's need comes first. And it holds on to the units of cheap calls against a large one.
func (h *Holder) demandAgainst(s *shareView, asker int, has int64) tuning.Demand {
	own, theirs := h.regionDemand(s), s.regions[asker].demand
	isWaiting := theirs.Held > 0 || theirs.Whole == 0 && theirs.Backlog > 0
	if isWaiting && s.needOf(own, h.Me().Region).YieldsTo(s.needOf(theirs, asker), has) {
		return tuning.Demand{Idle: tuning.Forever}
	}
	if own.Whole == 0 && theirs.Whole > 0 && own.Idle < tuning.BacklogFor {
		const keptFor = 3                                                  // seconds
		coming := math.Ceil(float64(own.Mid * keptFor / max(own.Size, 1))) // one dear call looks like many cheap ones in a rate
		own.Held = max(own.Held, own.Backlog+float32(coming))
	}
	return own
}

// arrivesWithin reports whether units that are sent to a region now can be spent there before a window ends.
func (h *Holder) arrivesWithin(w account.Window, region int) bool {
	const handlingTakes = 0.04 // seconds
	return w.End.Sub(h.time()).Seconds() > h.roundTrips[region]/2+handlingTakes
}

// passOnSpare goes on filling the requests of regions that hold calls, as units come here or turn out not to be needed.
// When several regions have bursts at once, one is sent too much, and to be asked again would take a round trip.
func (h *Holder) passOnSpare(s *shareView, w account.Window, place int) {
	if now := h.time(); now < w.Start {
		return
	}
	s.holdingAbroad = false
	has, _ := h.regionHolding(s, w, place)
	for i := range s.regions {
		has -= s.regions[i].windows[place].owed
	}
	gave := false
	for i := range s.regions {
		r := &s.regions[i]
		if v := &r.windows[place]; v.unmet > 0 && r.demand.Held > 0 && h.moment().Since(v.heardAt) < requestStands {
			if units := h.giveForHeld(s, i, w, place, has, int64(v.unmet)); units > 0 {
				v.owed, v.replyDue = v.owed+units, true
				has, gave = has-units, true
			}
		}
	}
	if gave {
		h.level(s, w, place)
		h.sendReplies(s, w, place)
	}
	if s.holdingAbroad {
		h.schedule(soonTimer, s.terms.ID)
	}
}

// giftForHeld returns how much of its units a region gives to another that holds calls. It keeps what its own held
// calls need. If calls are still coming, it also keeps what those will need until it could fetch units back.
func giftForHeld(has, want, cost int64, own tuning.Demand) int64 {
	const stillComing, fetchTakes = 0.1, 0.2 // seconds
	spare := has - min(int64(own.Held), has/cost)*cost
	if own.Idle < stillComing {
		spare -= min(int64(own.Fast*fetchTakes), spare/cost/2) * cost
	}
	return min(want, spare)
}
