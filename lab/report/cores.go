package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/host"
)

// use is how a process spent the time after the warm-up, and how the cores that it may use did. All is in cores.
type use struct {
	name                      string
	ready                     time.Duration
	computing, kernel, queued float64
	cores, idle, disk, stolen float64
	calls                     float64 // a second
}

// add counts one interval, as a part of the whole time. One in which the process was down or restarted counts as nothing.
func (u *use) add(before, now host.Use, whole time.Duration) {
	if before.Cores == 0 || now.Cores != before.Cores || now.Kernel < before.Kernel {
		return
	}
	part := func(d time.Duration) float64 { return float64(max(d, 0)) / float64(whole) }
	u.computing += part(now.CPU - now.Kernel - before.CPU + before.Kernel)
	u.kernel += part(now.Kernel - before.Kernel)
	u.queued += part(now.Queued - before.Queued)
	u.idle += part(now.Idle - before.Idle)
	u.disk += part(now.Disk - before.Disk)
	u.stolen += part(now.Stolen - before.Stolen)
	u.cores = float64(now.Cores)
}

const generator = "generator"

// warmUse lists every node and every generator.
func (r *run) warmUse() (all []use) {
	for _, p := range r.Processes {
		from := slices.IndexFunc(p.Usage, func(s Sample) bool { return r.seconds(s.At) >= r.WarmUp })
		if from < 0 || from == len(p.Usage)-1 {
			continue
		}
		samples := p.Usage[from:]
		whole := time.Duration(samples[len(samples)-1].At - samples[0].At)
		own, nodes := use{name: generator}, make([]use, len(samples[0].Nodes))
		for i, now := range samples[1:] {
			own.add(samples[i].Lab, now.Lab, whole)
			for j, node := range now.Nodes {
				nodes[j].name, nodes[j].ready = node.Name, node.Ready
				nodes[j].add(samples[i].Nodes[j].Use, node.Use, whole)
			}
		}
		if all = append(all, nodes...); len(p.Gates) > 0 {
			all = append(all, own)
		}
	}
	for i := range all {
		if gate := slices.Index(r.gates, all[i].name); gate >= 0 && r.calls.legs[gate].whole != nil {
			all[i].calls = float64(r.calls.legs[gate].whole.TotalCount()) / (r.Seconds - r.WarmUp)
		}
	}
	return all
}

// kind is what a process has in common with those that it is shown with.
func (u use) kind() string {
	switch {
	case u.name == generator:
		return "A generator"
	case strings.Contains(u.name, "/keeper"):
		return "A keeper"
	case strings.Contains(u.name, "/front"):
		return "A front of " + pki.Region(u.name)
	}
	return "A gate of " + pki.Region(u.name)
}

func (r *run) coreTable(all []use) Table {
	t := Table{Head: []string{"Cores, warm", "Calls a second", "Computing", "In the kernel", "Queued for a core", "Its cores: on disk", "Withheld", "Idle"}}
	var kinds []string
	for _, u := range all {
		kinds = appendNew(kinds, u.kind())
	}
	for _, kind := range kinds {
		alike := slices.DeleteFunc(slices.Clone(all), func(u use) bool { return u.kind() != kind })
		mean := func(of func(use) float64) (sum float64) {
			for _, u := range alike {
				sum += of(u) / float64(len(alike))
			}
			return sum
		}
		t.add(fmt.Sprintf("%s (%d)", kind, len(alike)), Count(mean(func(u use) float64 { return u.calls })),
			cores(mean(func(u use) float64 { return u.computing })), cores(mean(func(u use) float64 { return u.kernel })),
			cores(mean(func(u use) float64 { return u.queued })), cores(mean(func(u use) float64 { return u.disk })),
			cores(mean(func(u use) float64 { return u.stolen })),
			fmt.Sprintf("%.1f of %.0f", mean(func(u use) float64 { return u.idle }), mean(func(u use) float64 { return u.cores })))
	}
	return t
}
