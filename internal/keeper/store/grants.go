package store

import (
	"math"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file has what operators ask of the book.

// applyBank applies a command about quota. A keeper passes on no grants from a gate.
func (t *txn) applyBank(c *nodev1.BankCommand) Result {
	if c.Grants != nil {
		return Result{Version: t.head.Version, Granted: t.book.Grant(c.Grants, math.MaxUint64)}
	}
	t.book.Apply(c)
	return Result{Version: t.head.Version}
}

// putBookRegion tells the book of a region's weight and state.
func (t *txn) putBookRegion(r *tollgatev1.Region) {
	t.book.SetWeight(r.Name, uint8(r.Weight))
	if t.book.SetRetiring(r.Name, r.State != RegionActive); r.State == RegionRetired {
		t.book.EndLine(r.Name)
	}
}

// A BookedLimit is a limit with the ID of its account.
type BookedLimit struct {
	*tollgatev1.Limit
	Account uint32
}

// BookedLimits returns the limits that are in force for a tenant, in order of name.
func (v *View) BookedLimits(tenant string) (booked []BookedLimit) {
	inForce := v.PlanLimits(tenant)
	for _, value := range v.under(limits.named(tenant, "")) {
		inForce = append(inForce, v.changeIn(value).GetPutLimit())
	}
	for _, l := range inForce {
		if id, _ := v.account(l); id != 0 {
			booked = append(booked, BookedLimit{l, id})
		}
	}
	slices.SortFunc(booked, func(a, b BookedLimit) int { return strings.Compare(a.Name, b.Name) })
	return booked
}
