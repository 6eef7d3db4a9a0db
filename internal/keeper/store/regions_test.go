package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func weighing(name string, weight uint32, reuse bool) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_PutRegion{PutRegion: &tollgatev1.PutRegionRequest{Name: name, Weight: &weight, ReuseName: reuse}}}
}

func retiring(name string, state tollgatev1.RegionState) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_RetireRegion{RetireRegion: &tollgatev1.Region{Name: name, State: state}}}
}

func TestALateStepOfARetirementChangesNothing(t *testing.T) {
	r := open(t, vfs.NewMem())
	for i, step := range []struct {
		c    *nodev1.Command
		want tollgatev1.RegionState
	}{
		{retiring("east", RegionRetired), RegionActive},
		{retiring("east", RegionRetiring), RegionRetiring},
		{weighing("east", 1, true), RegionRetiring},
		{retiring("east", RegionRetired), RegionRetired},
		{retiring("east", RegionRetiring), RegionRetired},
		{weighing("east", 1, false), RegionRetired},
		{weighing("east", 1, true), RegionActive},
		{retiring("east", RegionRetired), RegionActive},
	} {
		r.do(step.c)
		must(t, r.load())
		if got := r.Regions().Of("east").State; got != step.want {
			t.Fatalf("after step %d it is %v, want %v", i, got, step.want)
		}
	}
}

func TestEveryHomeFollowsARegionThatGoesAndComesBack(t *testing.T) {
	t.Parallel()
	const tenants = 2 * homesInStep
	r := open(t, vfs.NewMem())
	for i := range tenants {
		r.saves(edit("", `{"putTenant":{"id":"t%d","home":"east"}}, {"putLimit":{"tenant":"t%[1]d","name":"api","limit":5,"windowSeconds":3600}}`, i))
	}
	wantHomes := func(want string) {
		for range 10 {
			r.pass(tidyEvery)
		}
		for i := range tenants {
			if home := r.homesOf(fmt.Sprint("t", i))["api"]; home != want {
				t.Fatalf("t%d has its home in %q, want %q", i, home, want)
			}
		}
	}
	r.saves(retiring("east", RegionRetiring))
	wantHomes("")
	r.saves(retiring("east", RegionRetired))
	r.saves(weighing("east", 1, true))
	wantHomes("east")
}
