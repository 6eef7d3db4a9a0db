package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// state stands for all that a keeper has applied: a digest of every entry so far.
type state struct {
	at     *nodev1.Position
	digest uint64

	ledger    rows   // the quota ledger's rows; never changed in place
	feedIndex uint64 // of the last entry that changed what gates know of the ledger
}

// disk is what survives a crash. A copy of it is an old disk.
type disk struct {
	log   replica.Stored
	state state
	// These are set in a copy: when it was made, and how often the machine had booted by then.
	copiedAt time.Duration
	reboots  uint64
}

// keeper drives a replica as package replog does.
type keeper struct {
	process
	founders []*nodev1.Member
	disk     disk
	copies   []disk
	putBack  []disk // those of them that have been
	lost     bool   // its disk was emptied or rolled back, and it is not current yet
	slow     bool
	ousted   bool // an operator has asked to remove it, so it may stop for that reason

	writeDelay, applyDelay time.Duration // added to each write and each batch
	entryTime              time.Duration // that its state takes over each entry, even a mark
	applyRate              int           // the bytes a second that its state takes; zero for any number

	replica        *replica.Replica
	state, staged  state
	writer, reader line
	proven         time.Duration
	unconfirmed    []uint64  // indexes of its own changes
	awaited        []awaited // its proposals that are neither applied nor abandoned, in order
	asks           []ask
	lastSaved      time.Duration
	quota          *keeperQuota
}

// ask is a gate's, waiting for a round that began after it arrived.
type ask struct {
	arrived time.Duration
	answer  func(version uint64)
}

func (k *keeper) now() replica.Now {
	return replica.Now{Mono: k.mono(), Wall: k.wall(), System: k.wall()}
}

func (k *keeper) start() {
	if k.up {
		return
	}
	w := k.w
	w.note("start", k.name)
	k.begin()
	k.state, k.writer, k.reader, k.proven, k.unconfirmed, k.asks = k.disk.state, line{}, line{}, 0, nil, nil
	k.awaited = nil

	var err error
	k.replica, err = replica.New(replica.Config{
		Name: k.name, Nonce: w.rand.Uint64() | 1, Boot: k.boot(), Founders: k.founders,
		RetainBytes: max(pick(w, []int{10 << 10, 40 << 10, 1 << 20}), w.retain), Logger: slog.New(narrator{k}),
	}, k.now(), k.state.at, k.disk.log)
	if err != nil {
		panic(err)
	}
	w.started(k)
	k.every(replica.TickEvery, replica.TickEvery, k.tick)
	k.every(0, 600*time.Millisecond, k.change)
	k.every(0, 5*time.Second, func() { k.disk.state = k.state }) // the store flushes when it likes
	if w.quota != nil {
		k.startQuota()
	}
}

func (k *keeper) tick() {
	k.do((*replica.Replica).Tick)
	status := k.replica.Status()
	if status.Standing == nodev1.Standing_STANDING_CURRENT {
		k.lost = false
	}
	if status.Leader == k.name {
		k.w.leads(k, status.Term)
	}
}

type awaited struct {
	seq     *uint64
	payload []byte
}

// change proposes a payload that no other proposal shares, and sometimes gives up on it.
func (k *keeper) change() {
	k.w.serial++
	hastes := []replica.Haste{replica.Ordinary, replica.Urgent, replica.Bulk}
	seq := k.submitWith(hastes[int(k.w.serial)%len(hastes)], &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: fmt.Append(nil, k.w.serial)}})
	if k.w.chance(0.1) {
		k.after(k.w.between(0, time.Second), func() { k.abandon(seq) })
	}
}

func (k *keeper) submit(p *nodev1.Proposal) (seq *uint64) { return k.submitWith(replica.Ordinary, p) }

// submitWith returns a proposal's place, which changes if it is overtaken, or nil if it was not taken.
func (k *keeper) submitWith(haste replica.Haste, p *nodev1.Proposal) (seq *uint64) {
	k.do(func(r *replica.Replica) {
		place, err := r.SubmitWith(haste, p)
		if err != nil {
			return
		}
		i := len(k.awaited)
		for ; i > 0 && *k.awaited[i-1].seq >= place; i-- {
			*k.awaited[i-1].seq++
			k.w.tally["a proposal is overtaken"]++
		}
		seq, k.awaited = &place, slices.Insert(k.awaited, i, awaited{&place, p.GetPayload()})
	})
	return seq
}

func (k *keeper) abandon(seq *uint64) {
	if seq != nil {
		k.awaited = slices.DeleteFunc(k.awaited, func(a awaited) bool { return a.seq == seq })
		k.do(func(r *replica.Replica) { r.Abandon(*seq) })
	}
}

func (k *keeper) do(f func(*replica.Replica)) {
	k.replica.At(k.now())
	f(k.replica)
	out := k.replica.Output()
	if out.Fatal != nil && !(k.ousted && strings.Contains(out.Fatal.Error(), "was removed from the cluster")) {
		k.w.fail("%s stopped: %v", k.name, out.Fatal)
	} else if out.Fatal != nil {
		k.after(0, func() { k.w.note("stopped", k.name, out.Fatal); k.w.kill(k) })
	}
	for _, s := range out.Sends {
		to := k.w.keeper(s.To)
		k.w.sent(k, s)
		k.w.net.queue(&k.process, &to.process, s, func() {
			to.do(func(r *replica.Replica) { r.Receive(k.name, s.Message) })
		})
	}
	for _, write := range out.Writes {
		k.after(k.writer.wait(k.w.now, k.diskTime()+k.writeDelay), func() { k.write(write) })
	}
	for _, b := range out.Batches {
		k.after(k.reader.wait(k.w.now, k.diskTime()+k.applyTime(b)), func() { k.apply(b) })
	}
	if out.Wake > 0 {
		k.after(out.Wake, func() { k.do(func(*replica.Replica) {}) })
	}
	if out.Pull != "" {
		k.pull(k.w.keeper(out.Pull))
	}
	if out.Sync {
		k.after(k.diskTime(), k.sync)
	}
	k.acknowledge()
	k.prove()
}

func (k *keeper) diskTime() time.Duration {
	if k.slow {
		return k.w.between(0, 800*time.Millisecond)
	}
	return k.w.between(0, 4*time.Millisecond)
}

// applyTime is how much longer than usual it is until a batch is applied. Its bytes are worked on only after those before it.
func (k *keeper) applyTime(b *replica.Batch) time.Duration {
	if k.entryTime > 0 {
		return max(k.reader.free-k.w.now, 0) + time.Duration(len(b.Entries))*k.entryTime
	}
	if k.applyRate == 0 {
		return k.applyDelay
	}
	bytes := 0
	for _, e := range b.Entries {
		bytes += len(e.Payload)
	}
	return max(k.reader.free-k.w.now, 0) + time.Duration(bytes)*time.Second/time.Duration(k.applyRate)
}

func (k *keeper) write(w *replica.Write) {
	log := &k.disk.log
	switch {
	case w.Clear:
		log.Base, log.Entries = *w.Base, nil
		k.w.moment = moment{installs, k}
	case w.Base != nil:
		log.Base, log.Entries = *w.Base, log.Entries[w.Base.Index-log.Base.Index:]
		k.w.tally["compaction"]++
	}
	if len(w.Entries) > 0 {
		keep := w.Entries[0].GetIndex() - log.Base.Index - 1
		if keep < uint64(len(log.Entries)) {
			k.w.note("overwrite", k.name, w.Entries[0].GetIndex())
			log.Entries = slices.Clone(log.Entries[:keep])
		}
		log.Entries = append(log.Entries, w.Entries...)
	}
	if w.Hard != nil {
		log.Hard = w.Hard
	}
	k.do(func(r *replica.Replica) { r.Written(w) })
}

// answer checks one of the keeper's own entries against the oldest proposal that a caller awaits.
func (k *keeper) answer(e replica.Entry) {
	switch a := k.awaited[0]; {
	case *a.seq > e.Seq: // a mark, or one that was abandoned
	case *a.seq < e.Seq:
		k.w.fail("saved: the log has passed over proposal %d of %s, which was not abandoned", *a.seq, k.name)
	case !slices.Equal(a.payload, e.Payload):
		k.w.fail("saved: proposal %d of %s is answered with the outcome of another", *a.seq, k.name)
	default:
		k.awaited = k.awaited[1:]
	}
}

func (k *keeper) apply(b *replica.Batch) {
	if b.Install {
		k.state, k.disk.state = k.staged, k.staged
		k.w.moment = moment{installs, k}
	}
	k.state.at = b.Position
	if b.Install {
		k.awaited = slices.DeleteFunc(k.awaited, func(a awaited) bool { return !k.inFlight(a.seq) })
	}
	k.w.reached(b.Position)
	for _, e := range b.Entries {
		k.state.digest = k.w.applied(k, e)
		if e.Mine && len(k.awaited) > 0 {
			k.answer(e)
		}
		if e.Mine && len(e.Payload) > 0 {
			k.unconfirmed = append(k.unconfirmed, e.Index)
		}
	}
	if b.GivesUp != 0 && !k.ousted {
		k.w.fail("saved: %s has given up its proposals, though nobody removed it", k.name)
	}
	k.awaited = slices.DeleteFunc(k.awaited, func(a awaited) bool { return *a.seq <= b.GivesUp })
	if k.quota != nil {
		k.applyToLedger(b)
	}
	k.do(func(r *replica.Replica) { r.Applied(b) })
}

func (k *keeper) sync() {
	k.disk.state = k.state
	k.do(func(r *replica.Replica) { r.Synced(k.state.at.GetIndex()) })
}

func (k *keeper) pull(from *keeper) {
	var snapshot state
	switch {
	case from == k:
		snapshot.at = k.replica.Found()
	case from.up && !k.w.net.cut[from.region][k.region]:
		snapshot = from.state
	}
	k.after(k.w.between(0, 600*time.Millisecond), func() {
		k.staged = snapshot
		k.do(func(r *replica.Replica) { r.Pulled(snapshot.at) })
	})
}

func (k *keeper) acknowledge() {
	for len(k.unconfirmed) > 0 && k.unconfirmed[0] <= k.replica.Confirmed() {
		k.w.acknowledged(k.unconfirmed[0])
		k.w.moment = moment{acknowledges, k}
		k.unconfirmed, k.lastSaved = k.unconfirmed[1:], k.w.now
	}
}

func (k *keeper) prove() {
	if proven := k.replica.Proven(); proven > k.proven {
		k.proven = proven
		k.w.covers(k.name, k.state.at.GetIndex(), k.trueTime(proven))
	}
	for len(k.asks) > 0 && k.asks[0].arrived < k.proven {
		k.asks[0].answer(k.state.at.GetIndex())
		k.asks = k.asks[1:]
	}
}

// copy returns a disk that later writes to d leave alone.
func (d disk) copy() disk {
	d.log.Entries = append([]*pb.Entry(nil), d.log.Entries...)
	return d
}

func (w *world) keeper(name string) *keeper {
	return w.keepers[slices.IndexFunc(w.keepers, func(k *keeper) bool { return k.name == name })]
}

// narrator puts a replica's log into the story and the tally.
type narrator struct{ k *keeper }

func (narrator) Enabled(context.Context, slog.Level) bool { return true }
func (n narrator) WithAttrs([]slog.Attr) slog.Handler     { return n }
func (n narrator) WithGroup(string) slog.Handler          { return n }
func (n narrator) Handle(_ context.Context, r slog.Record) error {
	details := []any{n.k.name}
	if strings.HasPrefix(r.Message, "deposing") || strings.HasPrefix(r.Message, "giving up the lead") {
		n.k.w.tally[deposition]++
	}
	if r.Level > slog.LevelInfo {
		r.Message, details = "warning", append(details, r.Message)
	}
	for a := range r.Attrs {
		details = append(details, a)
	}
	if strings.HasPrefix(r.Message, "recovering") {
		n.k.w.moment = moment{recovers, n.k}
	}
	n.k.w.note(r.Message, details...)
	return nil
}
