package verify

import "github.com/tollgate/tollgate/lab/record"

// Replay compares the cluster with one central counter, call by call.
type Replay struct {
	Central int64 `json:"central"` // calls that the counter allowed; it is not handed retries
	Allowed int64 `json:"allowed"` // calls that the cluster allowed, retries included
	// Refused counts the first tries that the counter allowed, and that got a 429 or quota_unavailable.
	Refused int64 `json:"refused"`
	// Down counts those that a gate left unanswered or found stale during a fault of its own, and DownProbes the probes among them.
	Down       int64 `json:"down"`
	DownProbes int64 `json:"down_probes"`
}

// Plus is the sum of two.
func (a Replay) Plus(b Replay) Replay {
	return Replay{a.Central + b.Central, a.Allowed + b.Allowed, a.Refused + b.Refused, a.Down + b.Down, a.DownProbes + b.DownProbes}
}

// Moment is the calls that one group of tenants sent in one second.
type Moment struct {
	Group  string // see Options.Groups
	Second int64  // Unix
	Away   bool   // they went to another region than the one in Options.Homes
}

// replay notes how a call fared with the cluster, and whether the central counter allowed it.
func (k *counter) replay(d *demand, fits bool) {
	at := Moment{d.tenant.group, d.sent / 1e9, d.away}
	if k.replays == nil {
		k.replays = map[Moment]*Replay{}
	}
	if k.latest == nil || at != k.latestAt {
		if k.replays[at] == nil {
			k.replays[at] = new(Replay)
		}
		k.latest, k.latestAt = k.replays[at], at
	}
	if fits {
		k.latest.Central++
	}
	if d.status == 200 {
		k.latest.Allowed++
	} else if fits && (d.status == 429 || d.reason == record.QuotaUnavailable) {
		k.latest.Refused++
	} else if fits && d.down {
		k.latest.Down++
		if d.probe {
			k.latest.DownProbes++
		}
	}
}

// GateSecond is the calls that one gate was sent in one second.
type GateSecond struct {
	Gate   uint32 // in the record's Setup.Gates
	Second int64  // Unix
}

// Service counts the calls that the central counter allowed, and those of them that the cluster did not.
type Service struct{ Due, Failed int64 }

// serve notes whether a gate allowed a call that the central counter did. Calls come in order of time.
func (k *counter) serve(v *verifier, d *demand) {
	if second := d.sent / 1e9; len(k.served) == 0 || k.served[len(k.served)-1].second != second {
		k.served = append(k.served, servedIn{second, make([]Service, len(v.gates))})
	}
	s := &k.served[len(k.served)-1].byGate[d.gate]
	if s.Due++; d.status != 200 {
		s.Failed++
	}
}

type servedIn struct {
	second int64
	byGate []Service
}

func (k *counter) report(r *Report) {
	for at, replay := range k.replays {
		r.Replays[at] = r.Replays[at].Plus(*replay)
	}
	for _, in := range k.served {
		for gate, s := range in.byGate {
			at := GateSecond{uint32(gate), in.second}
			r.Served[at] = Service{r.Served[at].Due + s.Due, r.Served[at].Failed + s.Failed}
		}
	}
}
