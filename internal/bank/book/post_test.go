package book

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAThirteenthRegionTakesThePlaceOfOneThatIsGone(t *testing.T) {
	for _, isThirteenth := range []bool{false, true} {
		var names []string
		for region := range MaxRegions {
			names = append(names, fmt.Sprint("region-", region))
		}
		if !isThirteenth {
			names = names[1:]
		}
		r := newRig(names...)
		last := names[len(names)-1]
		r.entry(func() { r.SetRetiring(last, true) })
		r.deal(len(names) - 1)
		r.sealAll()
		r.wait(time.Minute)
		r.entry(func() { r.EndLine(last) })
		r.sealAll()
		r.wait(2 * time.Hour)
		r.found("new")
		if region, known := r.b.Region("new"); !known || r.b.Post(region).Line == 0 {
			t.Error("the new region has no bank")
		}
	}
}

// A slow log's seal can put a deal off, and an account that is born meanwhile is dealt to the old lines.
func TestARetiredRegionsLineEndsOnlyOnceTheDealWithoutItIsSealed(t *testing.T) {
	r := newRig("a", "b")
	r.entry(func() { r.SetRetiring("b", true) })
	r.deal(1)
	end := func() Line {
		r.wait(2 * Lead)
		r.command(&nodev1.BankCommand{Region: "b", Sender: 2, Ending: &nodev1.Ending{Post: r.b.Post(1).Number}})
		return r.b.Post(1).Line
	}
	equal(t, "the line before the seal", end(), 2)
	r.sealAll()
	equal(t, "the line after the seal", end(), 0)
}
