// Package cost reads and writes what a call costs, as the header Tollgate-Cost spells it:
// a bare number, items such as tokens=1200, or both, with commas between them.
package cost

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
)

// Header carries a Cost: to a gate with a check or a settlement, and from an API with its answer.
const Header = "Tollgate-Cost"

// Bounds on a cost.
const (
	MaxUnits  = 1<<31 - 1
	MaxMeters = 8
	MaxName   = 64
)

// A Cost is what one call spends.
type Cost struct {
	Units    int64 // for limits with no meter, if HasUnits is set
	HasUnits bool
	Meters   []Meter
}

// A Meter is what a call spends of the limits that name that meter.
type Meter struct {
	Name  []byte
	Units int64
}

// ErrMalformed says what a cost must be. It never quotes the one that was given.
var ErrMalformed = errors.New("the cost must be a whole number up to 2147483647, or up to 8 items such as tokens=1200, or both, with commas between them " +
	"and no meter twice; only a settlement may give 0")

// Parse reads a header's value, reusing c.Meters, whose names become views of text. It takes zeros, as a settlement does.
// After an error c is empty.
func (c *Cost) Parse(text []byte) error {
	*c = Cost{Meters: c.Meters[:0]}
	ok := true
	for more := true; more && ok; {
		var item []byte
		item, text, more = bytes.Cut(text, []byte(","))
		ok = c.add(bytes.Trim(item, " \t"))
	}
	if !ok || !c.IsValid(0) {
		*c = Cost{Meters: c.Meters[:0]}
		return ErrMalformed
	}
	return nil
}

func (c *Cost) add(item []byte) (ok bool) {
	name, digits, isNamed := bytes.Cut(item, []byte("="))
	if !isNamed {
		digits = name
	}
	units, err := strconv.ParseUint(string(digits), 10, 31)
	switch {
	case err != nil:
		return false
	case isNamed && len(c.Meters) < MaxMeters:
		c.Meters = append(c.Meters, Meter{name, int64(units)})
	case !isNamed && !c.HasUnits:
		c.Units, c.HasUnits = int64(units), true
	default:
		return false
	}
	return true
}

// Update takes a later word on a settlement's cost, whose items replace any of the same meters. It copies their names.
// If that word or the result is not valid, c stays as it was.
func (c *Cost) Update(later *Cost) error {
	next := Cost{Units: c.Units, HasUnits: c.HasUnits || later.HasUnits}
	if later.HasUnits {
		next.Units = later.Units
	}
	for _, m := range later.Meters {
		next.Meters = append(next.Meters, Meter{bytes.Clone(m.Name), m.Units})
	}
	for _, m := range c.Meters {
		if !slices.ContainsFunc(later.Meters, func(l Meter) bool { return bytes.Equal(l.Name, m.Name) }) {
			next.Meters = append(next.Meters, m)
		}
	}
	if !next.IsValid(0) {
		return ErrMalformed
	}
	*c = next
	return nil
}

// UpdateFrom is Update with a header's value.
func (c *Cost) UpdateFrom(text []byte) error {
	var later Cost
	if err := later.Parse(text); err != nil {
		return err
	}
	return c.Update(&later)
}

// IsValid reports whether each number is from least to MaxUnits, and each meter has a name of its own.
// A check's least is 1, and a settlement's 0.
func (c *Cost) IsValid(least int64) bool {
	if c.HasUnits && (c.Units < least || c.Units > MaxUnits) || len(c.Meters) > MaxMeters {
		return false
	}
	for i, m := range c.Meters {
		if m.Units < least || m.Units > MaxUnits || !IsName(m.Name) {
			return false
		}
		for _, earlier := range c.Meters[:i] {
			if bytes.Equal(earlier.Name, m.Name) {
				return false
			}
		}
	}
	return true
}

// IsName reports whether a meter may have a name: up to MaxName letters, digits, dots, hyphens and underscores. Case matters.
func IsName[T string | []byte](name T) bool {
	for i := range len(name) {
		c := name[i]
		if isLetter := 'a' <= c|0x20 && c|0x20 <= 'z'; !isLetter && (c < '0' || c > '9') && c != '.' && c != '-' && c != '_' {
			return false
		}
	}
	return 0 < len(name) && len(name) <= MaxName
}

// IsEmpty reports whether nothing is said of the cost.
func (c *Cost) IsEmpty() bool { return !c.HasUnits && len(c.Meters) == 0 }

// Append writes the cost as Parse reads it.
func (c *Cost) Append(b []byte) []byte {
	if c.HasUnits {
		b = strconv.AppendInt(b, c.Units, 10)
	}
	for i, m := range c.Meters {
		if i > 0 || c.HasUnits {
			b = append(b, ", "...)
		}
		b = strconv.AppendInt(append(append(b, m.Name...), '='), m.Units, 10)
	}
	return b
}
