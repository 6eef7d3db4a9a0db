package tuning

// A Hand is what one gate of a region has of a window, in units.
type Hand struct {
	Has     int64
	Need    int64   // for calls that are waiting, or that the holder has promised to another region
	Rate    float32 // calls a second
	Absent  bool    // it does not answer, and is left out
	Leaving bool    // it has had its last call, so it should have nothing; never set for the holder
	Target  int64   // Level sets this
}

// LikelyCall is the number of expected calls above which a gate is sent units unasked. One that expects fewer is left to ask when a call comes.
const LikelyCall = 0.6

// Level sets what each gate of a region should have, and reports whether any is so far below that as
// to be worth a message. The first hand is the holder's. left is the seconds that the window has to run.
func Level(hands []Hand, cost int64, left float64) (uneven bool) {
	var free int64 // the units that are not yet in any gate's target
	var rates, present float64
	for _, h := range hands {
		free += max(h.Has, 0)
		rates += float64(h.Rate)
		if !h.Absent && !h.Leaving {
			present++
		}
	}
	// Needs are met first, and the rest is divided by rate.
	for i := range hands {
		h := &hands[i]
		h.Target = min(h.Need, free)
		free -= h.Target
		uneven = uneven || h.Has < h.Target
	}
	// A few calls say little about where the next will land, so each gate is taken to get some.
	prior := (rates/4 + 2/min(max(left, 1), 60)) / present
	calls, sum := float64(free/cost), rates+prior*present
	for i := len(hands) - 1; i >= 0; i-- {
		h := &hands[i]
		if h.Absent || h.Leaving {
			continue
		}
		weight := float64(h.Rate) + prior
		part := int64(calls*weight/sum+0.49) * cost
		if i == 0 || part > free {
			part = free
		}
		h.Target += part
		free -= part
		calls -= float64(part / cost)
		sum -= weight
		expected := rates * left * weight / (rates + prior*present)
		halfPart := (part + cost) / 2 / cost * cost // in whole calls, rounded up
		low := part >= cost && h.Has-h.Need < min(halfPart, part)
		uneven = uneven || low && expected > LikelyCall
	}
	return uneven
}
