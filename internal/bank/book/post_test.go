package book

import (
	"fmt"
	"testing"
	"time"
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
