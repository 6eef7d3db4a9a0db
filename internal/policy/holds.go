package policy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file has the terms of the limits that settle: those with costFromAnswer, freeOn or open.

// Bounds on those terms.
const (
	DefaultHoldSeconds = 60
	MaxHoldSeconds     = 60 * 60
	MaxFreeOn          = 8
)

// Settles reports whether the calls that a limit allows carry tickets.
func Settles(l *tollgatev1.Limit) bool {
	return l.GetCostFromAnswer() || len(l.GetFreeOn()) > 0 || l.GetOpen()
}

// HoldSeconds returns for how long a limit holds a call's units or its place. It is zero for a limit that does not settle.
func HoldSeconds(l *tollgatev1.Limit) uint16 {
	if !Settles(l) {
		return 0
	}
	return uint16(min(cmp.Or(l.HoldSeconds, DefaultHoldSeconds), MaxHoldSeconds))
}

// FreeOn has the statuses that make a call free, and then zeros. A number below 100 is a class, so 5 stands for 5xx.
type FreeOn [MaxFreeOn]uint16

// Has reports whether a status makes a call free. Zero never does.
func (f *FreeOn) Has(status int) bool {
	return status >= 100 && (slices.Contains(f[:], uint16(status)) || slices.Contains(f[:], uint16(status/100)))
}

func parseFreeOn(text string) (status uint16, ok bool) {
	digits, isClass := strings.CutSuffix(text, "xx")
	n, err := strconv.ParseUint(digits, 10, 16)
	return uint16(n), err == nil && len(text) == 3 && text[0] >= '1' && text[0] <= '5' && (isClass || n >= 100)
}

// HoldTerms say how one of a verdict's limits settles.
type HoldTerms struct {
	Account    uint32
	FromAnswer bool
	Open       bool
	FreeOn     FreeOn
}

// A limit with a cost or with such terms ends in a tail:
//
//	cost(4) seconds of the hold(2) costFromAnswer(1) open(1) freeOn(16)
const tailSize = 8 + 2*MaxFreeOn

func appendTail(b []byte, spec *tollgatev1.Limit, cost int64) []byte {
	tail := struct {
		Cost             uint32
		Hold             uint16
		FromAnswer, Open bool
		FreeOn           FreeOn
	}{Cost: uint32(cost), Hold: HoldSeconds(spec), FromAnswer: spec.CostFromAnswer, Open: spec.Open}
	for i, text := range spec.FreeOn[:min(len(spec.FreeOn), MaxFreeOn)] {
		tail.FreeOn[i], _ = parseFreeOn(text)
	}
	b, _ = binary.Append(b, binary.LittleEndian, &tail) // which fails only for a type of no fixed size
	return b
}

// readTail gives a limit that has been found its cost, unless it has the call's own, and its hold.
func (v *Verdict) readTail(spec limits, found *Limit) {
	tail, le := []byte(spec[spec.head().size()-tailSize:][:tailSize]), binary.LittleEndian
	if found.Cost, found.Hold = cmp.Or(found.Cost, int64(le.Uint32(tail))), le.Uint16(tail[4:]); found.Hold == 0 {
		return
	}
	terms := HoldTerms{Account: found.Account, FromAnswer: tail[6] != 0, Open: tail[7] != 0}
	for i := range terms.FreeOn {
		terms.FreeOn[i] = le.Uint16(tail[8+2*i:])
	}
	found.PerSubject, v.Holds = found.PerSubject || terms.Open, append(v.Holds, terms)
}

func validHolds(l *tollgatev1.Limit) error {
	switch {
	case l.GetHoldSeconds() > MaxHoldSeconds:
		return fmt.Errorf("holdSeconds: is %d, and must be at most %d (an hour)", l.HoldSeconds, MaxHoldSeconds)
	case l.GetHoldSeconds() > 0 && !Settles(l):
		return errors.New("holdSeconds: it goes with costFromAnswer, freeOn or open, since no other limit holds anything")
	case len(l.GetFreeOn()) > MaxFreeOn:
		return fmt.Errorf("freeOn: there are %d, and a limit has at most %d; a class such as 5xx stands for a hundred statuses", len(l.FreeOn), MaxFreeOn)
	}
	for i, text := range l.GetFreeOn() {
		if _, ok := parseFreeOn(text); !ok {
			return fmt.Errorf("freeOn: %.40q is neither a class from 1xx to 5xx nor a status from 100 to 599", text)
		} else if slices.Contains(l.FreeOn[:i], text) {
			return fmt.Errorf("freeOn: %q is given twice", text)
		}
	}
	if l.GetOpen() {
		return validOpen(l)
	}
	return nil
}

func validOpen(l *tollgatev1.Limit) error {
	for _, f := range []struct {
		name  string
		isSet bool
	}{
		{"windowSeconds", l.WindowSeconds != 0}, {"calendarMonth", l.CalendarMonth}, {"forever", l.Forever}, {"burst", l.Burst != 0},
		{"cost", l.Cost > 1}, {"costFromCall", l.CostFromCall}, {"costFromAnswer", l.CostFromAnswer}, {"meter", l.Meter != ""},
		{"freeOn", len(l.FreeOn) > 0}, {"waitMs", l.WaitMs != 0}, {"notify", len(l.Notify) > 0},
	} {
		if f.isSet {
			return fmt.Errorf("%s: a limit with open counts the calls that are open at once, and nothing else: leave it out, or put it on another limit", f.name)
		}
	}
	if l.Scope != scopeRegion {
		return errors.New(`scope: a limit with open needs the scope "region", because each region counts it by itself: a tenant that calls in two regions has it twice`)
	}
	return nil
}
