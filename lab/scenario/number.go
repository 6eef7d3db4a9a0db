package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Number is a quantity as people write it: 40M, 120k, 99.8%, 3GiB, or 5ms, which is 0.005.
type Number float64

var suffixes = map[string]float64{"": 1, "k": 1e3, "M": 1e6, "%": 0.01, "MiB": 1 << 20, "GiB": 1 << 30}

// ParseNumber reads a Number that is not negative.
func ParseNumber(text string) (Number, error) {
	for suffix, factor := range suffixes {
		digits, ok := strings.CutSuffix(text, suffix)
		if v, err := strconv.ParseFloat(digits, 64); ok && err == nil && v >= 0 && !math.IsInf(v, 0) {
			return Number(v * factor), nil
		}
	}
	if d, err := time.ParseDuration(text); err == nil && d >= 0 {
		return Number(d.Seconds()), nil
	}
	return 0, fmt.Errorf("%q is not a number: write one like 12, 120k, 40M, 99.8%%, 5ms or 3GiB", text)
}

// UnmarshalYAML implements yaml.InterfaceUnmarshaler.
func (n *Number) UnmarshalYAML(unmarshal func(any) error) (err error) {
	var text string
	if err = unmarshal(&text); err == nil {
		*n, err = ParseNumber(text)
	}
	return err
}

// Int is the nearest whole number.
func (n Number) Int() int { return int(math.Round(float64(n))) }

// Weights shares a whole among names, in proportion to their numbers.
type Weights map[string]Number

// Share is the part that goes to one name.
func (w Weights) Share(name string) float64 {
	var sum Number
	for _, n := range w {
		sum += n
	}
	return float64(w[name] / sum)
}

// Picker returns a function that maps numbers uniform in [0, 1) to names.
func (w Weights) Picker() func(u float64) string {
	names := slices.Sorted(maps.Keys(w))
	ends, sum := make([]float64, len(names)), 0.0
	for i, name := range names {
		sum += w.Share(name)
		ends[i] = sum
	}
	return func(u float64) string {
		i := 0
		for i < len(names)-1 && u >= ends[i] {
			i++
		}
		return names[i]
	}
}
