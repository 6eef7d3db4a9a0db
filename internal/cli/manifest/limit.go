package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// limit is a limit as a file has it.
type limit struct {
	Limit      *uint64 `yaml:"limit"`
	Window     string  `yaml:"window"`
	Burst      uint64  `yaml:"burst"`
	Key        string  `yaml:"key"`
	Method     string  `yaml:"method"`
	PathPrefix string  `yaml:"path_prefix"`
	Cost       *uint32 `yaml:"cost"`
	WaitMs     uint32  `yaml:"wait_ms"`
	Shadow     bool    `yaml:"shadow"`

	Per          string   `yaml:"per"`
	Scope        string   `yaml:"scope"`
	Path         string   `yaml:"path"`
	Methods      []string `yaml:"methods"`
	CostFromCall bool     `yaml:"cost_from_call"`
	Notify       []uint32 `yaml:"notify"`
	Meter        string   `yaml:"meter"`

	CostFromAnswer bool     `yaml:"cost_from_answer"`
	FreeOn         []string `yaml:"free_on"`
	HoldSeconds    *uint32  `yaml:"hold_seconds"`

	// These are the API's names for the windows "open" and "forever".
	Open    bool `yaml:"open"`
	Forever bool `yaml:"forever"`

	Envoy *envoy `yaml:"envoy"`
}

// ErrFree refuses a cost of 0, which the API cannot tell from none, and so would take for 1.
var ErrFree = errors.New("a call that a limit charges costs 1 or more: for calls to be free, narrow the limit so that it leaves them out")

// ErrNoHold refuses a hold of 0, which the API cannot tell from none, and so would take for 60.
var ErrNoHold = errors.New("a hold lasts a second or more")

// limitsOf returns a tenant's limits in order of name, or with no tenant a plan's.
func limitsOf(tenant string, byName map[string]limit) (limits []*tollgatev1.Limit, err error) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		l := byName[name]
		if err := cmp.Or(l.nameWindow(open, l.Open), l.nameWindow(forever, l.Forever)); err != nil {
			return nil, fmt.Errorf("limit %s: %w", name, err)
		}
		if l.Limit == nil && l.Window == forever {
			l.Limit = new(uint64)
		}
		if l.Limit == nil || l.Window == "" {
			return nil, fmt.Errorf("limit %s: give it a limit and a window, as in {limit: 600, window: 1m}", name)
		}
		limit := &tollgatev1.Limit{
			Tenant: tenant, Name: name, Limit: *l.Limit, Burst: l.Burst, Key: l.Key, Method: l.Method, PathPrefix: l.PathPrefix, Shadow: l.Shadow, WaitMs: l.WaitMs,
			Per: l.Per, Scope: l.Scope, Path: l.Path, Methods: l.Methods, CostFromCall: l.CostFromCall, Notify: l.Notify, Meter: l.Meter, Envoy: l.Envoy.proto(),
		}
		if limit.CostFromAnswer, limit.FreeOn = l.CostFromAnswer, l.FreeOn; l.HoldSeconds != nil {
			if limit.HoldSeconds = *l.HoldSeconds; limit.HoldSeconds == 0 {
				return nil, fmt.Errorf("limit %s: hold_seconds: %w", name, ErrNoHold)
			}
		}
		if l.Cost != nil {
			if limit.Cost = *l.Cost; limit.Cost == 0 {
				return nil, fmt.Errorf("limit %s: cost: %w", name, ErrFree)
			}
		}
		if err := setWindow(limit, l.Window); err != nil {
			return nil, fmt.Errorf("limit %s: %w", name, err)
		}
		limits = append(limits, limit)
	}
	return limits, nil
}

// nameWindow gives a limit the window that a field of the same name stands for, if that field is set.
func (l *limit) nameWindow(window string, isSet bool) error {
	if isSet && cmp.Or(l.Window, window) != window {
		return fmt.Errorf("%s takes the place of a window, so leave that out", window)
	} else if isSet {
		l.Window = window
	}
	return nil
}

// SetRate sets a limit's units and window from text such as 600/1m, 100/1d, 5000/month, 0/forever or 20/open.
func SetRate(l *tollgatev1.Limit, rate string) (err error) {
	units, window, found := strings.Cut(rate, "/")
	if l.Limit, err = strconv.ParseUint(units, 10, 64); err != nil || !found {
		return fmt.Errorf("%q is not UNITS/WINDOW, such as 600/1m, 10000/1d or 500000/month", rate)
	}
	return setWindow(l, window)
}

var namedWindows = map[string]time.Duration{
	"s": time.Second, "second": time.Second, "m": time.Minute, "minute": time.Minute,
	"h": time.Hour, "hour": time.Hour, "d": 24 * time.Hour, "day": 24 * time.Hour,
}

// forever is the window of a prepaid balance.
const forever = "forever"

// open is in place of the window of a limit on open calls. Only one scope goes with it.
const open = "open"

func setWindow(l *tollgatev1.Limit, window string) error {
	if l.Open = window == open; l.Open {
		l.Scope = cmp.Or(l.Scope, "region")
		return nil
	}
	if l.Forever = window == forever; l.Forever {
		return nil
	}
	name := strings.TrimPrefix(window, "1")
	if name == "month" || name == "mo" {
		l.CalendarMonth = true
		return nil
	}
	length, named := namedWindows[name]
	if !named {
		length, _ = time.ParseDuration(window) // a failure leaves zero
	}
	tooLong := length > policy.MaxWindowSeconds*time.Second && (l.Envoy == nil || length > descriptor.LongestWindow)
	if length%time.Second != 0 || length < time.Second || tooLong {
		return fmt.Errorf("a window is whole seconds from 1s to 24h (or 1d), or else month, forever or open, and not %q", window)
	}
	l.WindowSeconds = uint32(length / time.Second)
	return nil
}

// PlanLimitOptions lists the options that ParsePlanLimit takes.
const PlanLimitOptions = "burst=UNITS, cost=UNITS, cost-from-call, cost-from-answer, free-on=STATUS+STATUS, hold-seconds=SECONDS, " +
	"meter=NAME, wait-ms=MILLISECONDS, method=METHOD, methods=METHOD+METHOD, " +
	"path=PATTERN, path-prefix=PATH, per=SUBJECT, scope=region|global, notify=PERCENT+PERCENT or shadow"

// ParsePlanLimit reads one limit of a plan from a command line: NAME=UNITS/WINDOW, and then any options, with commas between.
func ParsePlanLimit(text string) (*tollgatev1.Limit, error) {
	parts := strings.Split(text, ",")
	name, rate, found := strings.Cut(parts[0], "=")
	if !found {
		return nil, fmt.Errorf("%q is not NAME=UNITS/WINDOW, such as api=100/1s", text)
	}
	l := &tollgatev1.Limit{Name: name}
	if err := SetRate(l, rate); err != nil {
		return nil, err
	}
	given := map[string]string{}
	for _, option := range parts[1:] {
		key, value, _ := strings.Cut(option, "=")
		if before, ok := given[key]; ok && before != value {
			return nil, fmt.Errorf("limit %s: %s takes one value, so give it once", name, key)
		}
		given[key] = value
		number, notNumber := strconv.ParseUint(value, 10, 64)
		switch {
		case key == "burst" && notNumber == nil:
			l.Burst = number
		case key == "cost" && notNumber == nil && number == 0:
			return nil, fmt.Errorf("limit %s: cost: %w", name, ErrFree)
		case key == "cost" && notNumber == nil && number == uint64(uint32(number)):
			l.Cost = uint32(number)
		case key == "wait-ms" && notNumber == nil && number == uint64(uint32(number)):
			l.WaitMs = uint32(number)
		case key == "method" && value != "":
			l.Method = value
		case key == "path-prefix" && value != "":
			l.PathPrefix = value
		case key == "methods" && value != "":
			l.Methods = strings.Split(value, "+")
		case key == "path" && value != "":
			l.Path = value
		case key == "meter" && value != "":
			l.Meter = value
		case key == "per" && value != "":
			l.Per = value
		case key == "scope" && value != "":
			l.Scope = value
		case key == "notify":
			var err error
			if l.Notify, err = ParsePercents(strings.Split(value, "+")); err != nil {
				return nil, fmt.Errorf("limit %s: notify: %w", name, err)
			}
		case option == "cost-from-call":
			l.CostFromCall = true
		case option == "cost-from-answer":
			l.CostFromAnswer = true
		case key == "free-on" && value != "":
			l.FreeOn = strings.Split(value, "+")
		case key == "hold-seconds" && notNumber == nil && number > 0 && number == uint64(uint32(number)):
			l.HoldSeconds = uint32(number)
		case option == "shadow":
			l.Shadow = true
		default:
			return nil, fmt.Errorf("limit %s: %q is not %s", name, option, PlanLimitOptions)
		}
	}
	return l, nil
}

// ParsePercents reads a limit's notify. The keeper judges the numbers.
func ParsePercents(texts []string) (percents []uint32, _ error) {
	for _, text := range texts {
		n, err := strconv.ParseUint(strings.TrimSuffix(text, "%"), 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%q is not a whole percentage, such as 80", text)
		}
		percents = append(percents, uint32(n))
	}
	return percents, nil
}

// DescribePlan puts a plan's limits into words, one on each line.
func DescribePlan(p *tollgatev1.Plan) string {
	var lines []string
	for _, l := range p.GetLimits() {
		lines = append(lines, l.Name+": "+DescribeLimit(l))
	}
	slices.Sort(lines)
	if len(lines) == 0 {
		lines = append(lines, "no limits")
	}
	if p.GetHome() != "" {
		lines = append(lines, "its home in "+p.Home)
	}
	return strings.Join(lines, "\n")
}
