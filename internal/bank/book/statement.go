package book

import "slices"

// A Statement is all that the log knows of one window, for operators. It needs no horizon, and nothing is spent by it.
type Statement struct {
	Account
	Reopening
	Window Window
	// Limit and Burst are those that hold once every edit does. A balance's Limit is its grants. Home is the declared one, or "".
	Limit, Burst int64
	Home         string
	// Raise is by how much operators have raised the limit. The reserve includes it.
	Raise, Reserve int64
	// IsDealt is false while the window is closed, or has no sealed deal. Nobody then has any of it.
	IsClosed, IsDealt bool
	Holdings          []Holding
}

// A Holding is what the log knows of one line's part of a window.
type Holding struct {
	Line   Line
	Region string // "" if the line is forgotten
	Ended  bool

	Report
	Base, Drawn, Deposited, Replaced int64
}

// A Report is what a line has said of a window. It lags by up to a hundredth of the limit, and has no bearing on the bound.
type Report struct {
	Spent  int64
	Traded int64 // what it has had from other lines, less what they have had from it
	Lost   int64 // with its gates
}

// Left estimates what the line has not spent.
func (h *Holding) Left() int64 { return max(h.Base+h.Traded+h.Drawn-h.Deposited-h.Spent, 0) }

// Statement describes a window of an account that exists. It lists every line that goes on, and those that have ended with a part in it.
func (b *Book) Statement(id uint32, w Window) Statement {
	var scratch [1]step
	terms := b.latestTerms(id)
	s := Statement{
		Account: b.accounts[id], Reopening: b.Reopening(id, w), Window: w, Limit: terms.limit, Burst: terms.burst,
		Raise: b.Raise(id, w), Reserve: b.Reserve(id, w, Never), IsClosed: !b.accounts[id].Bucket && b.IsClosed(id, w),
	}
	s.Limit, s.Raise = s.Limit+s.Net(), s.Raise-s.Net()
	if home := b.steps(id, &scratch).last().home; home != 0 {
		s.Home = b.regions[home-1]
	}
	var r Regime
	var bases [MaxRegions]Share
	dealtAt, ok := b.opening(&r, id, w)
	if s.IsDealt = ok && !s.IsClosed; s.IsDealt {
		r.Bases(&bases)
	} else if !s.IsClosed && !s.Bucket {
		s.Reserve = s.Limit + s.Raise - s.Again - s.SpentEarlier - s.Withheld
	}
	add := func(line Line, region int, ended bool) {
		m := b.moveOf(id, w, line)
		h := Holding{Line: line, Ended: ended, Report: m.Report, Replaced: m.replaced}
		if h.Drawn, h.Deposited = b.Granted(id, w, line); region >= 0 {
			if h.Region = b.regions[region]; s.IsDealt && r.Deal.Lines[region] == line {
				h.Base = int64(bases[region].Flow)
			}
		}
		s.Holdings = append(s.Holdings, h)
	}
	for region := range b.regions {
		p := b.Post(region)
		for _, e := range p.Ended {
			if s.IsDealt && (e.At > dealtAt || r.Deal.Lines[region] == e.Line) {
				add(e.Line, region, true)
			}
		}
		if p.Line != 0 {
			add(p.Line, region, false)
		}
	}
	for _, m := range b.moves(id) {
		if m.end == w.End && !slices.ContainsFunc(s.Holdings, func(h Holding) bool { return h.Line == m.line }) {
			add(m.line, -1, true)
		}
	}
	return s
}

// Gone estimates how much of a window is spent or forfeited, if an operator has granted units in place of any. Otherwise it is zero.
func (b *Book) Gone(id uint32, w Window) int64 {
	r := b.Reopening(id, w)
	if b.Raise(id, w) == r.Net()+r.Forgiven {
		return 0
	}
	gone := r.Again + r.Lost + r.SpentEarlier
	for _, h := range b.Statement(id, w).Holdings {
		gone += h.Spent + min(h.Replaced, h.Left())
	}
	return gone
}

// Reported returns what a line has last said of a window.
func (b *Book) Reported(id uint32, w Window, l Line) Report { return b.moveOf(id, w, l).Report }

// expectedLossPercent of a limit may go with a crash, and nobody need be told.
const expectedLossPercent = 3

// HasForfeited reports whether the window is closed, or has lost much with lines or gates and has not been granted as much.
// A balance goes by what it had after its last grant.
func (s *Statement) HasForfeited() bool {
	return s.IsClosed || s.lost() > max(s.Limit-s.spentAtGrant, 0)*expectedLossPercent/100
}

// lost estimates what the window has lost with lines and gates, less what has been granted in its place.
func (s *Statement) lost() int64 {
	var lost, atGates int64
	for _, h := range s.Holdings {
		if h.Ended {
			lost += h.Left() - h.Replaced
		} else {
			atGates += h.Lost
		}
	}
	return lost + max(atGates-s.Lost, 0) + s.Withheld
}

// InUse reports whether the account's limit has not been deleted.
func (a *Account) InUse() bool { return !a.deleted }
