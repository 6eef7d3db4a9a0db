package scenario

import (
	"cmp"
	"iter"
	"time"

	"github.com/tollgate/tollgate/lab/wan"
)

// Shape says how a tenant's calls depart from the plain kind, which arrive one by one as a Poisson
// process, in regions drawn by the weights of the phase.
type Shape struct {
	// Home is the share of a tenant's calls that arrive in its home region. The other regions get
	// equal parts of the rest, and the weights of the phases no longer apply to calls.
	Home Number `yaml:"home"`
	// Homes divides the tenants among home regions, by their traffic. By default it is even.
	Homes Weights `yaml:"homes"`
	// MovesEvery is the mean time for which a tenant keeps a home, before it moves to any other.
	MovesEvery time.Duration `yaml:"moves_every"`
	// MovesAt is when every tenant makes one such move, in place of that.
	MovesAt time.Duration `yaml:"moves_at"`

	// Clump is the mean number of calls that a tenant sends together, all to one region.
	Clump Number `yaml:"clump"`
	// Gap is the mean time between the calls of a clump.
	Gap time.Duration `yaml:"gap"`
	// OneGate sends all of a clump to one gate, as a caller does that keeps its connection.
	OneGate bool `yaml:"one_gate"`
}

// Plain reports whether the shape changes nothing.
func (s *Shape) Plain() bool { return s.Home == 0 && s.Clump <= 1 }

func (s *Shape) fill() {
	s.Clump, s.Gap = cmp.Or(s.Clump, 1), cmp.Or(s.Gap, 20*time.Millisecond)
	if s.Homes == nil {
		s.Homes = Weights{}
		for _, region := range wan.Regions {
			s.Homes[region] = 1
		}
	}
}

func (f *flaws) shape(s Shape) {
	f.weights("region", s.Homes, wan.Regions...)
	f.require(s.Home == 0 || 0.2 <= s.Home && s.Home <= 1, "shape: home must be from 20%% to 100%%")
	f.require(s.MovesEvery == 0 || s.MovesEvery >= time.Second && s.Home > 0, "shape: moves_every needs a home, and a second or more")
	f.require(s.MovesAt == 0 || s.MovesEvery == 0, "shape: give moves_at or moves_every, and not both")
	f.require(s.Clump >= 1 && s.Gap > 0, "shape: a clump is of one call or more, with a gap above zero")
}

// Burst is a run of calls that each tenant of a group sends to its home region.
type Burst struct {
	// Each tenant begins at a time drawn from At to At+Within.
	At     time.Duration `yaml:"at"`
	Within time.Duration `yaml:"within"`

	Calls Number        `yaml:"calls"`
	Gap   time.Duration `yaml:"gap"` // between two calls; zero sends them all at once
	// Least, if set, has each tenant draw the number of its calls from Least to Calls.
	Least Number `yaml:"least"`
	// Over, in place of Gap, has each tenant spread its calls over a time that it draws from zero to this.
	Over time.Duration `yaml:"over"`
	// Every repeats the burst until the run ends, with new draws each time.
	Every time.Duration `yaml:"every"`
	// Everywhere sends each call to any region, in place of the home.
	Everywhere bool `yaml:"everywhere"`

	// Retry sends a call that is told share_empty once more, after its Retry-After.
	// That shows what a client which obeys the header gets of a burst: journal/superseded/long-windows.md tells of a fault by which
	// a burst of 1,000 got only 415 of its 800 retries. It is off because the load would then depend on the gates'
	// answers. Turn it on to measure such a client, as quota/bursts.yaml does. See journal/decisions/off-by-default.md
	// and lab/scenario/README.md.
	Retry bool `yaml:"retry"`
}

// Times yields the earliest time of each repeat of the burst that fits in a run.
func (b Burst) Times(run time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for at := b.At; at+b.Within < run; at += b.Every {
			if !yield(at) || b.Every == 0 {
				return
			}
		}
	}
}
