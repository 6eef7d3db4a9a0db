package verify

import "testing"

func TestAStallExplainsOnlyTheSlowCallsThatMetIt(t *testing.T) {
	// inEach puts a stall of some milliseconds into each of the first calls.
	inEach := func(calls, length int64) (all []Stall) {
		for i := range calls {
			all = append(all, Stall{ms(1000*i + 1), ms(1000*i + 1 + length)})
		}
		return all
	}
	var grazes []Stall
	for i := range int64(100) {
		grazes = append(grazes, Stall{ms(1000*i + 69), ms(1000*i + 500)})
	}
	for name, c := range map[string]struct {
		calls   int64 // one a second, and each takes 70 ms
		stalls  []Stall
		starved bool
	}{
		"no stall":                            {100, nil, false},
		"a stall throughout":                  {100, []Stall{{ms(0), ms(100_000)}}, true},
		"a long stall at another time":        {100, []Stall{{ms(100_000), ms(900_000)}}, false},
		"twenty slow calls met none":          {100, inEach(80, 50), false},
		"too few to judge met none":           {100, inEach(81, 50), true},
		"nine in ten met none":                {20, inEach(2, 50), false},
		"most of a few met none":              {20, inEach(3, 50), false},
		"long stalls only grazed them":        {100, grazes, false},
		"short stalls made them slow":         {100, inEach(100, 21), true},
		"they were slow without those":        {100, inEach(100, 20), false},
		"two witnesses saw the same of those": {100, append(inEach(100, 20), inEach(100, 20)...), false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHand()
			h.stalls = c.stalls
			for i := range c.calls {
				h.call(1000*i, 1).took(70)
			}
			r := h.verify(t)
			if expect(t, r, Local); r.Starved != c.starved {
				t.Errorf("starved is %v", r.Starved)
			}
		})
	}
}

func TestAStallThatExplainsOneGateDoesNotExcuseAnother(t *testing.T) {
	for _, stalled := range []int64{east, west} {
		h := newHand()
		h.stalls = []Stall{{ms(1000 * stalled), ms(1000*stalled + 100)}}
		for i := range int64(20) {
			h.call(i, 1).took(70)
			h.call(1000+i, 1).at(west).took(70)
		}
		if h.verify(t).Starved {
			t.Errorf("a stall during the calls to %s explained both gates", h.Gates[stalled])
		}
	}
}
