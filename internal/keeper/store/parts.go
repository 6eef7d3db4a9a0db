package store

import (
	"iter"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/part"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// About how many bytes of rows make one part of a gate's snapshot.
const (
	partBytes     = 1 << 20
	rulePartBytes = 256 << 10
)

// Feed sends the policy as a gate takes it: the Feed messages of one snapshot, marshalled.
// Each is valid until send returns.
func (v *View) Feed(send func([]byte) error) error { return v.feed(v.updates, send) }

// Outline is Feed without the keys and sessions, for a gate that has those already.
func (v *View) Outline(send func([]byte) error) error { return v.feed(v.outline, send) }

func (v *View) feed(updates iter.Seq[*nodev1.Update], send func([]byte) error) error {
	totals := v.Totals()
	w := &feedWriter{send: send}
	w.write(&nodev1.Feed{Index: v.FeedIndex(), Time: v.Head.FeedTime, Kind: &nodev1.Feed_SnapshotStart{SnapshotStart: &nodev1.SnapshotStart{
		History: v.Head.Position.GetHistory(), Version: v.Head.Version, Lost: v.Head.Lost,
		Keys: totals.Keys, Sessions: totals.Sessions,
	}}})
	for part := range v.ledgerParts {
		w.write(&nodev1.Feed{Ledger: part})
	}
	// One part is packed and sent while the next is read.
	sent := make(chan error, 1)
	sent <- w.err
	for u := range updates {
		if err := <-sent; err != nil {
			return err
		}
		go func() { sent <- w.pack(u) }()
	}
	if <-sent; v.err != nil {
		return v.err // a gate must not take a part for the whole
	}
	return w.write(&nodev1.Feed{Kind: &nodev1.Feed_SnapshotEnd{SnapshotEnd: new(nodev1.SnapshotEnd)}})
}

// FeedIndex returns the place in the feed to which the snapshot takes a gate.
func (v *View) FeedIndex() uint64 { return feedIndex(v.Head) }

// updates yields the whole policy. Rules are few bytes and much work for a gate, and keys the
// reverse. So rules go between keys, and the link is busy while they are compiled.
func (v *View) updates(yield func(*nodev1.Update) bool) {
	someRules, stop := iter.Pull(v.parts(rules, rulePartBytes, v.addChange))
	defer stop()
	for _, t := range []source{
		{tenants, v.addChange}, {limits, v.addLimit}, {profiles, v.addProfile},
		{keys, addKey}, {revocations, addRevocation}, {sessions, addSession},
	} {
		for u := range v.parts(t.table, partBytes, t.add) {
			if !yield(u) {
				return
			}
			if u, ok := someRules(); ok && !yield(u) {
				return
			}
		}
	}
	for u, ok := someRules(); ok && yield(u); u, ok = someRules() {
	}
}

// outline yields all of the policy but its keys and sessions.
func (v *View) outline(yield func(*nodev1.Update) bool) {
	for _, t := range []source{{tenants, v.addChange}, {limits, v.addLimit}, {profiles, v.addProfile}, {rules, v.addChange}} {
		for u := range v.parts(t.table, rulePartBytes, t.add) {
			if !yield(u) {
				return
			}
		}
	}
}

// A source is a table, and the way to put its rows in a snapshot.
type source struct {
	table
	add addRow
}

// An addRow puts one row in a part.
type addRow func(part *nodev1.Update, key, value []byte)

// parts yields a table in as many parts as it takes.
func (v *View) parts(t table, most int, add addRow) iter.Seq[*nodev1.Update] {
	empty := func() *nodev1.Update {
		return &nodev1.Update{Version: v.Head.Version, LogTime: logtime.Settled(v.Head.Position)}
	}
	return func(yield func(*nodev1.Update) bool) {
		u, size := empty(), 0
		for key, value := range v.under(t.row()) {
			add(u, key[1:], value)
			if size += len(key) + len(value); size < most {
				continue
			} else if v.err != nil || !yield(u) {
				return
			}
			u, size = empty(), 0
		}
		if size > 0 && v.err == nil {
			yield(u)
		}
	}
}

func (v *View) addChange(u *nodev1.Update, _, value []byte) {
	u.Changes = append(u.Changes, v.change(value))
}

func (v *View) addLimit(u *nodev1.Update, _, value []byte) {
	c := v.change(value)
	account, _ := v.account(c.GetPutLimit())
	u.Changes, u.LimitVersions, u.LimitAccounts = append(u.Changes, c), append(u.LimitVersions, numberIn(value)), append(u.LimitAccounts, account)
}

func (v *View) addProfile(u *nodev1.Update, _, value []byte) {
	p := new(nodev1.Profile)
	v.decode(value, p)
	u.Profiles = append(u.Profiles, p)
}

func addKey(u *nodev1.Update, id, value []byte) {
	if u.Keys == nil {
		const n = partBytes/(1+idSize+2) + 1
		u.Keys = &nodev1.Keys{Ids: make([]byte, 0, n*idSize), Profiles: make([]uint32, 0, n), Expiries: make([]uint32, 0, n)}
	}
	profile, expiry := keyValueIn(value)
	appendKey(u.Keys, id, profile, expiry)
}

func addRevocation(u *nodev1.Update, id, _ []byte) { u.Revoked = append(u.Revoked, id...) }

func addSession(u *nodev1.Update, key, keyID []byte) {
	if u.Started == nil {
		u.Started = new(nodev1.Sessions)
	}
	s := u.Started
	s.Ids = append(s.Ids, key[min(8, len(key)):]...)
	s.Keys = append(s.Keys, keyID...)
	s.Expiries = append(s.Expiries, int64(numberIn(key)))
}

// A feedWriter sends nothing after its first error.
type feedWriter struct {
	send func([]byte) error
	buf  []byte
	err  error
}

func (w *feedWriter) pack(u *nodev1.Update) error {
	var p *nodev1.Part
	p, w.err = part.Pack(u)
	return w.write(&nodev1.Feed{Kind: &nodev1.Feed_Part{Part: p}})
}

func (w *feedWriter) write(m *nodev1.Feed) error {
	if w.err == nil {
		w.buf, w.err = proto.MarshalOptions{}.MarshalAppend(w.buf[:0], m)
	}
	if w.err == nil {
		w.err = w.send(w.buf)
	}
	return w.err
}
