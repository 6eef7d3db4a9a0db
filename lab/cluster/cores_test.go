package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func TestCoresAreDealtToEachPart(t *testing.T) {
	var all []int
	for core := range 32 {
		all = append(all, 100+core)
	}
	site := Site{Keepers: make([]string, 1), Gates: make([]string, 2)}
	gates := layOut("", slices.Repeat([]Site{site}, 5), func(string, string) string { return "" }).Gates()
	for want, counts := range map[string][]int{
		"keeper 100-104, generator 105-112, gate 113-131": nil,
		"keeper 100-103, generator 104-108, gate 115-117": {4, 5, 6, 3, 3, 2, 2},
		"keeper 100-103, generator 104-108, gate 115-116": {4, 5, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2},
	} {
		c, err := divide(all, counts, 0.25)
		if err != nil || c.fit(gates) != nil {
			t.Fatal(err, c.fit(gates))
		}
		span := func(cores []int) string { return fmt.Sprint(cores[0], "-", cores[len(cores)-1]) }
		keeper, _ := c.of("eu-west/keeper-0", gates)
		gate, _ := c.of("us-west/gate-1", gates)
		if got := fmt.Sprintf("keeper %s, generator %s, gate %s", span(keeper), span(c.generator), span(gate)); got != want {
			t.Errorf("%v gave %s, want %s", counts, got, want)
		}
	}
	for _, counts := range [][]int{{6, 6}, {6, 0, 20}, {6, 6, 21}, {6, 6, 10, 10}} {
		if c, err := divide(all, counts, 0.25); err == nil && c.fit(gates) == nil {
			t.Errorf("%v was accepted", counts)
		}
	}
	if c, _ := divide(all[:15], nil, 0.25); c.gates != nil {
		t.Errorf("a small machine was divided: %v", c)
	}
}
