package ledger

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// This is TestFormat8IsAppliedAsItWasReleased for format 9, with a history that also has what that format added.
// The digests are those of commit b16d4dae. Never change them, or the history.
func TestFormat9IsAppliedAsItWasReleased(t *testing.T) {
	t.Parallel()
	wantDigests(t, 9, map[string]string{
		"updates":                   "1aef2721aac4ccb0",
		"rows":                      "38ce2781706b1fc8",
		"openings of short windows": "3abde9fa5f9f73b3",
		"reserves of short windows": "c0f26f8a38bb117c",
		"hand-overs and lowerings":  "96e6eaf1f77825ae",
		"buckets":                   "c2094f8c5bc6e745",
		"shares of long windows":    "086b6a48635c6e33",
		"exposures of long windows": "50b1b0d59f9a3556",
		"units of missing gates":    "53cc05aa9d2dea17",
	})
}

func (h *frozenHistory) home() string { return pick(h, append([]string{"", ""}, frozenRegions...)) }

// addFormat9ToTerms may make a new account one for each subject. An account that exists stays what it is.
func (h *frozenHistory) addFormat9ToTerms(id uint32, terms *account.Terms) {
	terms.Home, terms.PerSubject = h.home(), h.oneIn(8)
	if a := h.keeper.Account(id); a != nil {
		terms.PerSubject = a.PerSubject
	}
}

func (h *frozenHistory) operateInFormat9() {
	if !h.oneIn(4) {
		h.commit(func() { h.keeper.SetHome(h.account(), h.home()) })
		return
	}
	r := &tollgatev1.Region{Name: pick(h, frozenRegions), Weight: h.Uint32N(4), State: tollgatev1.RegionState_REGION_STATE_ACTIVE}
	if r.Name == "c" && h.oneIn(2) {
		r.State = pick(h, []tollgatev1.RegionState{tollgatev1.RegionState_REGION_STATE_RETIRING, tollgatev1.RegionState_REGION_STATE_RETIRED})
	}
	h.commit(func() { h.keeper.SetRegion(r) })
}

func (h *frozenHistory) addFormat9ToCommand(c *nodev1.QuotaCommand) {
	for _, s := range c.Standings {
		s.Bursts = h.Uint32N(8) * h.Uint32N(2)
	}
	for _, d := range c.Deposits {
		if h.oneIn(5) {
			d.LeftBy = h.Uint32N(uint32(len(h.gates)))
		}
	}
	if c.Broker == nil {
		return
	}
	c.Broker.Settled = (h.entry.Index - h.Uint64N(12)) * h.Uint64N(2)
	for _, change := range c.Broker.Changes {
		if h.oneIn(4) {
			change.RaiseTo = h.keeper.Account(change.Account).Limit
		}
		if h.oneIn(4) {
			got, gave := h.units(), h.units()
			change.WantSinceMoved = new(got - gave)
		}
	}
	if closing := c.Broker.Closing; closing != nil {
		closing.Settled = c.Broker.Settled
	}
	for _, use := range c.Broker.Closing.GetUses() {
		use.Uncounted = h.Uint32N(2) * h.Uint32N(2)
		for _, holding := range use.Holdings {
			holding.Uncounted = use.Uncounted > 0
		}
	}
	for _, mark := range c.Broker.Unlisted.GetMarks() {
		mark.Held = h.Int64N(3)
	}
}
