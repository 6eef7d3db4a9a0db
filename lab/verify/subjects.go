package verify

import (
	"cmp"
	"fmt"
	"slices"
)

// This file holds each key, address or attribute to its limit, in each region or over them all. A run may have ten million subjects that
// call once each, so a ledger keeps only a flat list of visits, and sorts it by subject at the end.

// subjects is what a ledger has more if its limit is for each subject.
type subjects struct {
	per      string
	isGlobal bool
	visits   []visit

	// The central counter: what each subject has spent of the window that began at centralFrom, or lacks of its bucket.
	centralSpent map[subject]lack
	centralFrom  int64
}

// A subject is one key, address or value of an attribute, in one region.
type subject struct {
	digest uint64
	region int32 // the number of the region's first gate, or everywhere
}

const everywhere = -1

func (c *subjectCharge) subjectAt(g *gate) subject {
	if c.isGlobal {
		return subject{c.whose, everywhere}
	}
	return subject{c.whose, g.regionNumber}
}

type lack struct {
	units float64
	at    int64
}

// A visit is one call's charge to one subject, whatever the answer was.
type visit struct {
	charge
	subject        subject
	sent, answered int64
	outcome        outcome
	alone          bool     // the call met no other limit
	down           bool     // see demand
	refusal        *refusal // if it was refused
}

type outcome uint8

const (
	allowed   outcome = iota
	refused           // a 429, which spends nothing
	undecided         // a 503 from before any charge
	unsure            // no answer, or a charge that timed out, which may stay spent
)

// admitSubjects reports whether the central counter has room for a call with each of its subjects. If told to, it spends that.
func (d *demand) admitSubjects(v *verifier, spend bool) bool {
	for _, c := range d.subjects {
		if start := c.startOf(d.sent / 1e9); c.centralSpent == nil || c.refillSeconds == 0 && start != c.centralFrom {
			c.centralSpent, c.centralFrom = map[subject]lack{}, start
		}
		who, room := c.subjectAt(v.gates[d.gate]), float64(c.units)
		spent := c.centralSpent[who]
		if c.refillSeconds > 0 {
			room, spent.units = float64(c.Burst), max(spent.units-c.rate()*float64(d.sent-spent.at), 0)
		}
		if spent.units+float64(c.cost) > room {
			return false
		}
		if spend {
			c.centralSpent[who] = lack{spent.units + float64(c.cost), d.sent}
		}
	}
	return true
}

// noteVisits adds a call to the ledgers of its subjects.
func (k *counter) noteVisits(v *verifier, d *demand) {
	if len(d.subjects) > 0 && d.status == 429 {
		d.refusal = &refusal{suspect: suspect{demand: *d}, explained: len(d.holds) > 0}
		k.refusedSubjects = append(k.refusedSubjects, d.refusal)
	}
	for _, c := range d.subjects {
		who := c.subjectAt(v.gates[d.gate])
		c.visits = append(c.visits, visit{c.charge, who, d.sent, max(d.sent, d.answered), d.outcome(), len(d.subjects)+len(d.charges) == 1, d.down, d.refusal})
	}
}

// A subjectRecord is all that one subject did under one ledger, in order of sending.
type subjectRecord struct {
	*verifier
	tenant *tenant
	name   *namedLimit
	ledger *ledger
	visits []visit
}

// checkSubjects judges each subject of a ledger, and sums up the admission of the calls that met no other limit.
func (v *verifier) checkSubjects(t *tenant, n *namedLimit, l *ledger) (sum Admission) {
	slices.SortFunc(l.visits, func(a, b visit) int {
		if a.subject.digest != b.subject.digest {
			return cmp.Compare(a.subject.digest, b.subject.digest)
		}
		return cmp.Or(cmp.Compare(a.subject.region, b.subject.region), cmp.Compare(a.sent, b.sent))
	})
	for rest := l.visits; len(rest) > 0; {
		end := 1
		for end < len(rest) && rest[end].subject == rest[0].subject {
			end++
		}
		s := subjectRecord{v, t, n, l, rest[:end]}
		if rest = rest[end:]; l.refillSeconds > 0 {
			s.checkBucket()
		} else {
			s.checkWindows()
		}
		s.explainRefusals()
		sum = sum.plus(s.admission())
	}
	v.checked(Bounded, int64(len(l.visits)))
	return sum
}

func (s subjectRecord) String() string {
	first, where := s.visits[0], "all regions"
	if !s.ledger.isGlobal {
		where = s.gates[first.subject.region].region
	}
	return fmt.Sprintf("tenant %s, limit %q for each %s, subject %x in %s", s.tenant.id, s.name.name, s.ledger.per, first.subject.digest, where)
}

func (s subjectRecord) checkBucket() {
	var allows []allow
	for _, c := range s.visits {
		if c.outcome == allowed {
			allows = append(allows, allow{c.sent, c.answered, c.cost})
		}
	}
	if len(allows) > 1 || len(allows) == 1 && allows[0].cost > int64(s.visits[0].Burst) {
		s.checkSpans(s.tenant, s.name, s.ledger, allows, s.String)
	}
}

func (s subjectRecord) checkWindows() {
	named, inside, least := map[int64]int64{}, map[int64]int64{}, int64(never)
	for _, c := range s.visits {
		if c.outcome != allowed {
			continue
		}
		named[c.named], least = named[c.named]+c.cost, min(least, c.units)
		clockError := int64(s.setup.ClockError)
		if start := c.startOf((c.sent - clockError) / 1e9); start == c.startOf((c.answered+clockError)/1e9) {
			inside[start] += c.cost
		}
	}
	hold := func(headline string, spent map[int64]int64) {
		for start, units := range spent {
			if units <= least {
				continue
			}
			if highest, most := s.ceiling(s.tenant, s.name, s.ledger, start); units > most {
				s.broke(Bounded, headline, func() []string {
					return []string{
						fmt.Sprintf("%v, the %d s from %s", s, s.ledger.seconds, clock(start*1e9)),
						fmt.Sprintf("allows spent %d units, and the limit was at most %d, set by %v", units, most, highest.by),
					}
				})
			}
		}
	}
	hold("A subject's window was overspent.", named)
	hold("A subject's window was overspent by the clients' clock.", inside)
}

// admission is as for a tenant's window. A subject's bucket is over for the whole run if a central one ever refused it.
func (s subjectRecord) admission() (sum Admission) {
	var within, over Admission
	var spent lack
	var isOver bool
	for i, c := range s.visits {
		room := float64(c.units)
		if c.refillSeconds > 0 {
			room, spent = float64(c.Burst), lack{max(spent.units-c.rate()*float64(c.sent-spent.at), 0), c.sent}
		}
		fits := spent.units+float64(c.cost) <= room
		if isOver = isOver || !fits; fits {
			spent.units += float64(c.cost)
		}
		if c.alone {
			within = within.plus(Admission{Within: 1, Allowed: count(c.outcome == allowed), Limited: count(c.outcome == refused), Down: count(c.down)})
			over = over.plus(Admission{Owed: c.cost * count(fits), Got: c.cost * count(c.outcome == allowed)})
		}
		if i+1 < len(s.visits) && (c.refillSeconds > 0 || c.startOf(s.visits[i+1].sent/1e9) == c.startOf(c.sent/1e9)) {
			continue
		}
		if isOver {
			within = over
		}
		sum, within, over, spent, isOver = sum.plus(within), Admission{}, Admission{}, lack{}, false
	}
	return sum
}

func count(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
