package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// TestTranscripts plays the files in testdata/transcripts on real replicas, in virtual time. Each command is followed
// by what it must print. After a change to the protocol, run it with -rewrite and read the difference.
//
//	voters a b c     name the founders of a new cluster, each in a region of its own
//	start a ...      start keepers from whatever their disks hold
//	kill a ...       stop them, and keep their disks
//	stop a ...       the same, but cleanly
//	stall a ...      let no write finish until they next start
//	boot a ...       boot the machines of stopped keepers
//	wipe a ...       empty the disks of stopped keepers
//	back-up a        copy a keeper's disk
//	put-back a       replace a stopped keeper's disk with that copy
//	cut a ...        lose every message to and from them
//	heal a ...       end that
//	propose a text   submit a payload
//	vouch a          do what `tollgate vouch` does
//	run 1s [quietly] let time pass, and print what happens
//	status           print what each keeper would tell an operator, and the payloads that it has applied
//
// A message takes 10 ms and a disk no time. Reports, heartbeats, appends and marks of time are too many to print.
// Whatever a transcript says, the test fails if two keepers apply different entries at one index.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		w := &world{t: t, now: time.Second, decided: map[[2]uint64]string{}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var args []string
			for _, arg := range d.CmdArgs {
				args = append(args, arg.Key)
			}
			w.printed.Reset()
			w.began = w.now
			w.do(d.Cmd, args)
			return cmp.Or(w.printed.String(), "ok")
		})
	})
}

const messageDelay = 10 * time.Millisecond

// A world is a whole cluster, with a network that delivers in order.
type world struct {
	t          *testing.T
	now, began time.Duration // began is the start of the present command
	nodes      []*node
	founders   []*nodev1.Member
	starts     uint64
	inFlight   []letter             // all arrive at the next step
	decided    map[[2]uint64]string // the entry at each history and index
	printed    strings.Builder
	losesBulk  bool // no entry or proposal arrives

	applies func(Entry) // if set, is told of each entry that any keeper applies
	stepped func()      // if set, is called whenever a replica has done something
}

type letter struct {
	from *node
	Send
}

type node struct {
	*Replica   // nil while it is down
	name       string
	disk, copy disk
	isCut      bool
	skew       time.Duration // of its wall clock
	stalled    bool          // its disk finishes no write
	slow       bool          // its state applies nothing
	unapplied  []*Batch
	reboots    uint64   // of its machine, whose uptime is the world's time
	staged     []string // the payloads of the snapshot that it has pulled
	toConfirm  []Entry  // its own, applied and not yet acknowledged
	was        Status   // as last printed
}

// A disk holds a keeper's log and its state, which here is the list of payloads.
type disk struct {
	log      Stored
	position *nodev1.Position
	payloads []string
}

func (d disk) clone() disk {
	d.log.Entries, d.payloads = slices.Clone(d.log.Entries), slices.Clone(d.payloads)
	return d
}

func (d *disk) write(w *Write) {
	if w.Clear {
		d.log.Entries = nil
	}
	if w.Base != nil {
		d.log.Base = *w.Base
		d.log.Entries = slices.DeleteFunc(d.log.Entries, func(e *pb.Entry) bool { return e.GetIndex() <= w.Base.Index })
	}
	if len(w.Entries) > 0 {
		kept := slices.DeleteFunc(d.log.Entries, func(e *pb.Entry) bool { return e.GetIndex() >= w.Entries[0].GetIndex() })
		d.log.Entries = append(kept, w.Entries...)
	}
	d.log.Hard = cmp.Or(w.Hard, d.log.Hard)
}

func (w *world) do(command string, args []string) {
	switch command {
	case "voters":
		for _, name := range args {
			w.nodes = append(w.nodes, &node{name: name})
			w.founders = append(w.founders, &nodev1.Member{Name: name, Voter: true})
		}
	case "run":
		length, err := time.ParseDuration(args[0])
		w.check(err)
		for end := w.now + length; w.now < end; {
			w.step()
		}
		if slices.Contains(args, "quietly") {
			w.printed.Reset()
		}
	case "status":
		for _, n := range w.nodes {
			fmt.Fprintf(&w.printed, "%s: %s\n", n.name, n.describe())
		}
	case "propose":
		n := w.node(args[0])
		_, err := n.Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte(args[1])}})
		w.check(err)
	default:
		for _, name := range args {
			w.doTo(command, w.node(name))
		}
	}
}

func (w *world) doTo(command string, n *node) {
	switch command {
	case "start":
		w.starts++
		cfg := Config{Name: n.name, Nonce: w.starts, Founders: w.founders, RetainBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler)}
		cfg.Boot.ID = 1 + n.reboots
		r, err := New(cfg, w.clock(), n.disk.position, n.disk.clone().log)
		w.check(err)
		n.Replica, n.was, n.toConfirm, n.stalled = r, r.Status(), nil, false
	case "kill":
		n.Replica = nil
	case "stop":
		if last := n.Stop(); last != nil {
			n.disk.write(last)
		}
		n.Replica = nil
	case "stall":
		n.stalled = true
	case "boot":
		n.reboots++
	case "wipe":
		n.disk = disk{}
	case "back-up":
		n.copy = n.disk.clone()
	case "put-back":
		n.disk = n.copy.clone()
	case "cut", "heal":
		n.isCut = command == "cut"
	case "vouch":
		n.Vouch()
	default:
		w.t.Fatalf("no such command: %s", command)
	}
}

func (w *world) step() {
	w.now += messageDelay
	arriving := w.inFlight
	w.inFlight = nil
	for _, n := range w.nodes {
		if n.Replica == nil {
			continue
		}
		now := w.clock()
		now.Wall += int64(n.skew)
		now.System = now.Wall
		n.At(now)
		for _, l := range arriving {
			if l.To == n.name && !n.isCut && !l.from.isCut && !(l.Bulk && w.losesBulk) {
				n.Receive(l.from.name, l.Message)
				w.drive(n)
			}
		}
		if w.now%TickEvery == 0 {
			n.Tick()
		}
		w.drive(n)
	}
}

// drive carries out a replica's output, as package replog does.
func (w *world) drive(n *node) {
	for busy := true; busy; {
		out := n.Output()
		w.check(out.Fatal)
		for _, s := range out.Sends {
			w.inFlight = append(w.inFlight, letter{n, s})
			w.printVote(n, s)
		}
		for _, write := range out.Writes {
			if !n.stalled {
				n.disk.write(write)
				n.Written(write)
			}
		}
		if n.unapplied = append(n.unapplied, out.Batches...); !n.slow {
			out.Batches, n.unapplied = n.unapplied, nil
			for _, b := range out.Batches {
				w.apply(n, b)
			}
		}
		if out.Pull != "" {
			w.pull(n, w.node(out.Pull))
		}
		busy = len(out.Writes) > 0 || len(out.Batches) > 0 || out.Pull != ""
		w.printChanges(n)
	}
	if w.stepped != nil {
		w.stepped()
	}
}

func (w *world) pull(n, from *node) {
	if n == from {
		w.print(n, "founds the cluster")
		n.Pulled(n.Found())
		return
	}
	w.print(n, "pulls a snapshot from %s", from.name)
	n.staged = slices.Clone(from.disk.payloads)
	n.Pulled(from.disk.position)
}

func (w *world) apply(n *node, b *Batch) {
	if b.Install {
		n.disk.payloads, n.staged = n.staged, nil
	}
	for _, e := range b.Entries {
		at, entry := [2]uint64{b.Position.History, e.Index}, fmt.Sprintf("%s %d %d %q", e.Member, e.Incarnation, e.Seq, e.Payload)
		if other, ok := w.decided[at]; ok && other != entry {
			w.t.Errorf("%s applied %s at index %d, where another applied %s", n.name, entry, e.Index, other)
		}
		w.decided[at] = entry
		if w.applies != nil {
			w.applies(e)
		}
		switch {
		case e.Begin && e.Mine:
			w.print(n, "applies the entry that begins its incarnation")
		case len(e.Payload) > 0:
			w.print(n, "applies %q", e.Payload)
			n.disk.payloads = append(n.disk.payloads, string(e.Payload))
			if e.Mine {
				n.toConfirm = append(n.toConfirm, e)
			}
		}
	}
	n.disk.position = b.Position
	n.Applied(b)
}

func (w *world) printVote(n *node, s Send) {
	m := new(pb.Message)
	w.check(proto.Unmarshal(s.Message.GetRaft(), m))
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		w.print(n, "-> %s %s, term %d", s.To, m.GetType(), m.GetTerm())
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		w.print(n, "-> %s %s, granted: %v", s.To, m.GetType(), !m.GetReject())
	}
}

func (w *world) printChanges(n *node) {
	is := n.Status()
	if is.Standing != n.was.Standing {
		w.print(n, "is %s", standingName(is.Standing))
	}
	switch is.Leader {
	case n.was.Leader:
	case "":
		w.print(n, "has no leader")
	case n.name:
		w.print(n, "leads in term %d", is.Term)
	default:
		w.print(n, "follows %s in term %d", is.Leader, is.Term)
	}
	n.was = is
	for len(n.toConfirm) > 0 && n.toConfirm[0].Index <= n.Confirmed() {
		w.print(n, "acknowledges %q", n.toConfirm[0].Payload)
		n.toConfirm = n.toConfirm[1:]
	}
}

func (n *node) describe() string {
	if n.Replica == nil {
		return "down"
	}
	s := n.Status()
	canProve := n.Proven() != 0 && n.now.Mono-n.Proven() < 4*TickEvery
	line := fmt.Sprintf("%s, term %d, leader %s, gives proofs: %v, has %q", standingName(s.Standing), s.Term, cmp.Or(s.Leader, "none"), canProve, n.disk.payloads)
	if s.WaitingFor != "" {
		line += "\n   waits for " + s.WaitingFor
	}
	return line
}

func standingName(s nodev1.Standing) string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "STANDING_"))
}

func (w *world) print(n *node, format string, args ...any) {
	fmt.Fprintf(&w.printed, "%4d ms  %s %s\n", (w.now - w.began).Milliseconds(), n.name, fmt.Sprintf(format, args...))
}

func (w *world) clock() Now {
	wall := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(w.now).UnixNano()
	return Now{Mono: w.now, Wall: wall, System: wall}
}

func (w *world) node(name string) *node {
	i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == name })
	if i < 0 {
		w.t.Fatalf("no such keeper: %s", name)
	}
	return w.nodes[i]
}

func (w *world) check(err error) {
	if err != nil {
		w.t.Helper()
		w.t.Fatal(err)
	}
}
