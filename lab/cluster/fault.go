package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/skew"
	"github.com/tollgate/tollgate/lab/wan"
)

// A Fault is something done to a cluster, repairs included.
type Fault struct {
	Verb Verb `json:"verb"`
	// Target is a region, a node, a region with a Role, or one of All, Leader and LeaderRegion.
	Target string `json:"target"`
	// Peer narrows a cut or a heal to the link with one other region. For a delay it is the receiver.
	Peer string `json:"peer,omitempty"`
	// By is the size of a skew or of a delay.
	By time.Duration `json:"by,omitempty"`
	// Weight is what Weigh gives its region.
	Weight uint32 `json:"weight,omitempty"`
}

// Targets that are not names.
const (
	All          = "all"
	Leader       = "leader" // the keeper that leads; for a cut, its region
	LeaderRegion = "leader-region"
	AllKeepers   = "keepers"
	AllGates     = "gates"
)

// A Verb says what a fault does.
type Verb string

const (
	Kill   Verb = "kill"   // SIGKILL
	Stop   Verb = "stop"   // SIGTERM, and wait for the exit
	Start  Verb = "start"  // does not wait for readiness
	Pause  Verb = "pause"  // SIGSTOP
	Resume Verb = "resume" // SIGCONT; it also ends the next three

	Starve   Verb = "starve"   // let it run for 5 ms in every 250
	Throttle Verb = "throttle" // let it have By of processor time in every 100 ms, as a container's limit would
	Stall    Verb = "stall"    // hold up a keeper's syncs to disk; needs strace

	Cut    Verb = "cut"     // silently, both ways
	CutOut Verb = "cut-out" // only what the target sends
	CutIn  Verb = "cut-in"  // only what is sent to it
	Slow   Verb = "slow"    // half a second more for a round trip, and 256 KiB/s a connection
	Delay  Verb = "delay"   // what the target sends to the peer takes By longer
	Heal   Verb = "heal"    // lifts each of those that named the target

	Skew Verb = "skew" // step the wall clock to By from true; needs Options.Clocks

	Wipe    Verb = "wipe"    // kill a keeper, or a gate that is named, and empty its disk; it stays down until Start
	Save    Verb = "save"    // copy such a node's disk, pausing it meanwhile
	Restore Verb = "restore" // kill it and put that copy back; it stays down until Start
	Damage  Verb = "damage"  // stop a gate cleanly and corrupt the files on its disk; it stays down until Start

	Promote Verb = "promote" // give a standby its region's vote
	Remove  Verb = "remove"  // take a standby out of the cluster
	Add     Verb = "add"     // make a keeper a standby

	Weigh  Verb = "weigh"  // give a region a weight
	Retire Verb = "retire" // take a region out for good; its nodes may then end by themselves

	// These four need Options.Upgrades. The next release is that of package next.
	Upgrade   Verb = "upgrade"   // stop a node; Start then runs the next release
	Downgrade Verb = "downgrade" // stop a node; Start then runs this release
	Rush      Verb = "rush"      // try to raise the format and use the new kind of change; it fails unless both are refused
	Finish    Verb = "finish"    // raise the format, and use the new kind of change
)

// Upgrades reports whether a fault of this kind needs the next release.
func (v Verb) Upgrades() bool { return v == Upgrade || v == Downgrade || v == Rush || v == Finish }

// Sized reports whether a fault of this kind takes a duration.
func (v Verb) Sized() bool { return v == Skew || v == Delay || v == Throttle }

var onNodes = map[Verb]func(*process) error{
	Kill: (*process).kill, Stop: (*process).stop, Start: (*process).start,
	Pause: (*process).pause, Resume: (*process).resume, Starve: (*process).starve, Stall: (*process).stall,
	Wipe: (*process).wipe, Save: (*process).save, Restore: (*process).restore, Damage: (*process).damage,
}

var onLinks = map[Verb]func(network, Fault){
	Cut:    func(n network, f Fault) { n.Cut(f.Target, f.Peer); n.Cut(f.Peer, f.Target) },
	CutOut: func(n network, f Fault) { n.Cut(f.Target, f.Peer) },
	CutIn:  func(n network, f Fault) { n.Cut(f.Peer, f.Target) },
	Slow:   func(n network, f Fault) { n.Slow(f.Target, f.Peer) },
	Delay:  func(n network, f Fault) { n.Delay(f.Target, f.Peer, f.By) },
	Heal:   func(n network, f Fault) { n.Heal(f.Target, f.Peer) },
}

// Verbs lists every verb.
var Verbs = []Verb{Kill, Stop, Start, Pause, Resume, Starve, Throttle, Stall, Cut, CutOut, CutIn, Slow, Delay, Heal, Skew, Wipe, Save, Restore, Damage, Promote, Remove, Add, Weigh, Retire, Upgrade, Downgrade, Rush, Finish}

func (f Fault) String() string {
	text := strings.TrimSpace(fmt.Sprint(f.Verb, " ", f.Target, " ", f.Peer))
	if f.Verb.Sized() {
		text += " " + f.By.String()
	} else if f.Verb == Weigh {
		text += fmt.Sprint(" ", f.Weight)
	}
	return text
}

// Named lists what a fault that has been injected struck, as regions and nodes. For everything, it lists nothing.
func (c *Cluster) Named(f Fault) (names []string) {
	switch f.Target {
	case All:
	case AllKeepers:
		for _, k := range c.Keepers() {
			names = append(names, k.Name)
		}
	case AllGates:
		for _, g := range c.Gates() {
			names = append(names, g.Name)
		}
	default:
		if names = append(names, f.Target); f.Peer != "" {
			names = append(names, f.Peer)
		}
	}
	return names
}

func (l *Lab) inject(ctx context.Context, f Fault) (Fault, error) {
	if !slices.Contains(Verbs, f.Verb) {
		return f, fmt.Errorf("there is no fault called %q: choose from %v", f.Verb, Verbs)
	}
	if f.Verb == Delay && f.By < 0 {
		return f, errors.New("a delay cannot be negative")
	}
	if f.Verb == Throttle && f.By <= 0 {
		return f, errors.New("a throttle needs some processor time for every 100 ms, as in 20ms")
	}
	if f.Verb == Skew && !l.opts.Clocks {
		return f, errors.New("this cluster's clocks cannot be skewed: start it with `tollgate-lab up --clocks`")
	}
	if f.Verb.Upgrades() && !l.opts.Upgrades {
		return f, errors.New("this cluster has no next release: start it with `tollgate-lab up --upgrades`")
	}
	if step := map[Verb]func(context.Context) error{Rush: l.rush, Finish: l.finish}[f.Verb]; step != nil {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return f, step(ctx)
	}
	if f.Target == Leader || f.Target == LeaderRegion {
		leader, err := l.Leader(ctx)
		if err != nil {
			return f, err
		}
		if f.Target == LeaderRegion || onLinks[f.Verb] != nil {
			leader = pki.Region(leader)
		}
		f.Target = leader
	}
	if region, role, ok := cutRole(f.Target); ok {
		name, err := l.NodeWithRole(ctx, region, role)
		if err != nil {
			return f, err
		}
		f.Target = name
	}
	if onLinks[f.Verb] != nil {
		return f, l.injectOnLinks(f)
	}
	if f.Verb == Promote || f.Verb == Remove || f.Verb == Add {
		return f, l.changeMember(ctx, f)
	}
	if f.Verb == Weigh || f.Verb == Retire {
		return f, l.changeRegion(ctx, f)
	}
	return f, l.injectOnNodes(f)
}

func (l *Lab) injectOnLinks(f Fault) error {
	ends := []string{f.Target, cmp.Or(f.Peer, All)}
	for i, end := range ends {
		if end == All {
			ends[i] = wan.Any
		} else if !slices.Contains(wan.Regions, end) {
			return fmt.Errorf("%s takes a region, and %q is none: choose from %v", f.Verb, end, wan.Regions)
		}
	}
	f.Target, f.Peer = ends[0], ends[1]
	onLinks[f.Verb](l.network, f)
	return nil
}

func (l *Lab) injectOnNodes(f Fault) error {
	if f.Peer != "" {
		return fmt.Errorf("%s takes one target", f.Verb)
	}
	onDisks := f.Verb == Wipe || f.Verb == Save || f.Verb == Restore // which strike a gate only if they name it
	targets := slices.DeleteFunc(slices.Clone(l.processes), func(p *process) bool {
		named := f.Target == All || f.Target == p.Name || f.Target == pki.Region(p.Name) ||
			f.Target == AllKeepers && p.role == pki.Keeper || f.Target == AllGates && p.role == pki.Gate
		forKeepers := f.Verb == Stall || onDisks && f.Target != p.Name
		return !named || forKeepers && p.role != pki.Keeper || f.Verb == Damage && p.role != pki.Gate
	})
	if len(targets) == 0 {
		return fmt.Errorf("there is nothing called %q to %s: name one of %v, or a node such as %s", f.Target, f.Verb, wan.Regions, l.processes[0].Name)
	}
	act := onNodes[f.Verb]
	switch f.Verb {
	case Skew:
		act = func(p *process) error { return skew.Set(p.skewFile(), f.By) }
	case Throttle:
		act = func(p *process) error { return p.throttle(f.By) }
	case Upgrade:
		act = replaceProgram(l.opts.Next)
	case Downgrade:
		act = replaceProgram(l.opts.Binary)
	}
	return errors.Join(each(targets, act), l.publish())
}

// each acts on processes at the same moment, as the loss of a region would.
func each(processes []*process, act func(*process) error) error {
	errs := make([]error, len(processes))
	var all sync.WaitGroup
	for i, p := range processes {
		all.Go(func() {
			p.acting.Lock()
			defer p.acting.Unlock()
			if err := act(p); err != nil {
				errs[i] = fmt.Errorf("%s: %w", p.Name, err)
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
