package cluster

import (
	"time"

	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/wan"
)

// Usage is what a cluster has used since its lab began. Subtract one from a
// later one for a rate.
type Usage struct {
	Nodes   []NodeUsage   `json:"nodes"`
	Traffic []wan.Traffic `json:"traffic"`
}

// NodeUsage is what one node has used.
type NodeUsage struct {
	Name    string `json:"name"`
	Running bool   `json:"running"` // paused counts too
	// Ready is how long its first run took to pass /readyz, if the lab waited for that.
	Ready    time.Duration `json:"ready_ns"`
	host.Use               // its CPU is that of all of its runs
}

func (l *Lab) usage() Usage {
	u, meter := Usage{Traffic: l.network.Traffic()}, host.NewMeter()
	for _, p := range l.processes {
		u.Nodes = append(u.Nodes, p.usage(meter))
	}
	return u
}

func (p *process) usage(meter host.Meter) NodeUsage {
	r, u := p.latest.Load(), NodeUsage{Name: p.Name, Running: true, Ready: time.Duration(p.tookToBeReady.Load())}
	var err error
	if u.Use, err = meter.Of(r.Process.Pid); err == nil && !r.ended() {
		u.CPU += r.before
	} else if r.endsWithin(time.Second) {
		u.Running, u.Use = false, host.Use{CPU: r.cpu()}
	} else {
		u.CPU = r.before // /proc is out of reach
	}
	return u
}

// cpu is the time of all runs up to the end of this one.
func (r *run) cpu() time.Duration {
	return r.before + r.ProcessState.UserTime() + r.ProcessState.SystemTime()
}
