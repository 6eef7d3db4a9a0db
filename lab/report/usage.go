package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/verify"
)

// Usage is what the nodes and the network used in each interval of the run.
type Usage struct {
	At     []float64            `json:"at"`     // when each interval ended
	Cores  map[string][]float64 `json:"cores"`  // by node, and for the lab itself
	Memory map[string][]float64 `json:"memory"` // resident bytes, by node
	Sent   map[string][]float64 `json:"sent"`   // bytes a second to other regions, by region

	cpu, lab time.Duration // in all
	bytes    uint64
}

// usageOf joins the samples of every process. Each takes them at the same times, and of its own nodes.
func usageOf(processes []Process, start int64) Usage {
	u := Usage{Cores: map[string][]float64{}, Memory: map[string][]float64{}, Sent: map[string][]float64{}}
	for _, p := range processes {
		for i := 1; i < len(p.Usage); i++ {
			if i > len(u.At) {
				u.At = append(u.At, time.Duration(p.Usage[i].At-start).Seconds())
			}
			u.add(i-1, p.Usage[i-1], p.Usage[i])
		}
	}
	for name, series := range u.Cores {
		u.Cores[name] = append(series, make([]float64, len(u.At)-len(series))...) // if a machine took fewer
	}
	return u
}

func (u *Usage) add(interval int, before, now Sample) {
	seconds := time.Duration(now.At - before.At).Seconds()
	for j, node := range now.Nodes {
		spent := max(0, node.CPU-before.Nodes[j].CPU)
		u.cpu += spent
		u.Cores[node.Name] = append(u.Cores[node.Name], spent.Seconds()/seconds)
		u.Memory[node.Name] = append(u.Memory[node.Name], float64(node.Memory))
	}
	if len(u.Cores["lab"]) == interval {
		u.Cores["lab"] = append(u.Cores["lab"], 0)
	}
	u.lab += now.Lab.CPU - before.Lab.CPU
	u.Cores["lab"][interval] += (now.Lab.CPU - before.Lab.CPU).Seconds() / seconds
	earlier := sentBy(before)
	for region, total := range sentBy(now) {
		u.bytes += total - earlier[region]
		u.Sent[region] = append(u.Sent[region], float64(total-earlier[region])/seconds)
	}
}

func sentBy(s Sample) map[string]uint64 {
	sent := map[string]uint64{}
	for _, t := range s.Traffic {
		sent[t.From] += t.Bytes
	}
	return sent
}

// peakMemory is the most that any one node with a role held.
func (u Usage) peakMemory(role string) (peak float64) {
	for name, series := range u.Memory {
		if strings.Contains(name, "/"+role) {
			peak = max(peak, slices.Max(series))
		}
	}
	return peak
}

// Spending is one limit, window by window. For tenants that come in numbers it is their sum.
type Spending struct {
	Tenant  string             `json:"tenant"`
	Name    string             `json:"name"`
	Windows []verify.WindowUse `json:"windows"`
}

func (r *run) spending() []Spending {
	label := Groups(r.Data)
	all := []Spending{}
	for _, w := range r.Input.Verdict.Windows {
		w.Tenant = cmp.Or(label[w.Tenant], "tenant "+strings.TrimPrefix(w.Tenant, r.Data.Prefix()))
		i := slices.IndexFunc(all, func(s Spending) bool { return s.Tenant == w.Tenant && s.Name == w.Name })
		if i < 0 {
			i, all = len(all), append(all, Spending{Tenant: w.Tenant, Name: w.Name})
		}
		all[i].add(w)
	}
	return all
}

func (s *Spending) add(w verify.WindowUse) {
	if n := len(s.Windows) - 1; n >= 0 && s.Windows[n].Start == w.Start {
		last := &s.Windows[n]
		last.Limit, last.Demand, last.Central, last.Spent = last.Limit+w.Limit, last.Demand+w.Demand, last.Central+w.Central, last.Spent+w.Spent
	} else {
		s.Windows = append(s.Windows, w)
	}
}
