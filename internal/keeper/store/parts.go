package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/wire/snapcodec"
)

// About how many bytes of rows make one part of a gate's snapshot.
const (
	partBytes     = 1 << 20
	rulePartBytes = 256 << 10
)

// packers bounds the cores that make snapshots for gates, so that the log and proofs always find one free.
var packers = semaphore.NewWeighted(int64(max(procs.Most()/2, 1)))

// A source is a range of rows, and the way to put them in the parts of a snapshot.
type source struct {
	from, to []byte
	most     int                                                   // bytes of rows in a part
	add      func(v *View, part *nodev1.Update, key, value []byte) // nil for the book, whose rows go as they are
}

func wholeTable(t table, most int, add func(*View, *nodev1.Update, []byte, []byte)) source {
	return source{t.row(), prefixEnd(t.row()), most, add}
}

// Feed sends the policy as a gate takes it: the Feed messages of one snapshot, marshalled.
//
// Rules are few bytes and much work for a gate, and keys the reverse. So rules go between keys, and the
// link is busy while they are compiled. Keys are most of the work here, so each quarter is a source of its own.
func (v *View) Feed(send func([]byte) error) error { return v.FeedAs(0, send) }

// FeedAs is Feed for a snapshot that a gate can ask for again, by the given id.
func (v *View) FeedAs(id uint64, send func([]byte) error) error {
	quarter := func(from, to []byte) source { return source{from, to, partBytes, (*View).addKey} }
	first := keys.row([]byte{0x40})
	second := keys.row([]byte{0x80})
	third := keys.row([]byte{0xc0})
	return v.feed(id, send,
		quarter(keys.row(), first), quarter(first, second), quarter(second, third), quarter(third, prefixEnd(keys.row())),
		wholeTable(revocations, partBytes, (*View).addRevocation), wholeTable(sessions, partBytes, (*View).addSession))
}

// Outline is Feed without the keys and sessions, for a gate that has those already.
func (v *View) Outline(send func([]byte) error) error { return v.feed(0, send) }

// FeedIndex returns the place in the feed to which the snapshot takes a gate.
func (v *View) FeedIndex() uint64 { return feedIndex(v.Head) }

// feed sends a snapshot with the given rows. Each stage is sent whole before the next, whose rows refer to it.
func (v *View) feed(id uint64, send func([]byte) error, rows ...source) (err error) {
	write := func(m *nodev1.Feed) {
		if err = errors.Join(err, v.err); err != nil { // a gate must not take a part for the whole
			return
		}
		var data []byte
		if data, err = proto.Marshal(m); err == nil {
			err = send(data)
		}
	}
	totals := v.Totals()
	write(&nodev1.Feed{Index: v.FeedIndex(), Time: v.Head.FeedTime, Format: v.Head.Format, Kind: &nodev1.Feed_SnapshotStart{SnapshotStart: &nodev1.SnapshotStart{
		History: v.Head.Position.GetHistory(), Version: v.Head.Version, Lost: v.lost(), Chapters: v.past(),
		Keys: totals.Keys, Sessions: totals.Sessions, Id: id, FoundedEmpty: wasFoundedEmpty(v.Head),
	}}})
	for _, stage := range [][]source{
		{wholeTable(bookRows, partBytes, nil), wholeTable(tenants, rulePartBytes, (*View).addChange), wholeTable(plans, rulePartBytes, (*View).addSlots)},
		{wholeTable(issuers, rulePartBytes, (*View).addIssuer), wholeTable(jwtRevocations, partBytes, addJWTRevocation)},
		{wholeTable(limits, rulePartBytes, (*View).addLimit), wholeTable(profiles, rulePartBytes, (*View).addProfile), wholeTable(planAccounts, rulePartBytes, (*View).addPlanAccounts)},
		append(rows, wholeTable(rules, rulePartBytes, (*View).addChange)),
	} {
		if err == nil {
			err = v.sendParts(stage, send)
		}
	}
	write(&nodev1.Feed{Kind: &nodev1.Feed_SnapshotEnd{SnapshotEnd: new(nodev1.SnapshotEnd)}})
	return err
}

// sendParts reads sources side by side, and sends a part of each in turn.
func (v *View) sendParts(sources []source, send func([]byte) error) error {
	work, ctx := errgroup.WithContext(context.Background())
	var forks []*View
	var queues []chan []byte
	for _, s := range sources {
		root, err := v.root.Clone(pebble.CloneOptions{})
		v.check(err)
		if err != nil {
			break
		}
		fork, queue := newView(root, v.Head), make(chan []byte, 1)
		forks, queues = append(forks, fork), append(queues, queue)
		work.Go(func() error {
			defer close(queue)
			return fork.packParts(ctx, s, queue)
		})
	}
	work.Go(func() error {
		for i := 0; len(queues) > 0; i++ {
			i %= len(queues)
			if message, ok := <-queues[i]; !ok {
				queues = slices.Delete(queues, i, i+1)
			} else if err := send(message); err != nil {
				return err
			}
		}
		return nil
	})
	err := work.Wait()
	for _, fork := range forks {
		v.check(errors.Join(fork.err, fork.close()))
	}
	return errors.Join(err, v.err)
}

// packParts puts a source's parts in a queue, as marshalled Feed messages.
func (v *View) packParts(ctx context.Context, s source, queue chan<- []byte) error {
	for from := s.from; from != nil && v.err == nil; {
		if err := packers.Acquire(ctx, 1); err != nil {
			return err
		}
		message, next, err := v.packPart(s, from)
		packers.Release(1)
		if err != nil || message == nil {
			return err
		}
		select {
		case queue <- message:
			from = next
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return v.err
}

// packPart returns the part that begins at a key, if any does, and the key at which the next one begins.
func (v *View) packPart(s source, from []byte) (message, next []byte, err error) {
	if s.add == nil {
		message, next = v.packBook(s, from)
		return message, next, v.err
	}
	u := &nodev1.Update{Version: v.Head.Version, LogTime: logtime.Settled(v.Head.Position), Format: v.Head.Format}
	size := 0
	for key, value := range v.between(from, s.to) {
		if size >= s.most {
			next = slices.Clone(key)
			break
		}
		changes, bytes := len(u.Changes), len(value)
		if s.add(v, u, key[1:], value); len(u.Changes) > changes {
			bytes = proto.Size(u.Changes[changes]) // a change can have more than its row, such as an issuer's fetched keys
		}
		size += len(key) + bytes
	}
	if size == 0 || v.err != nil {
		return nil, nil, v.err
	}
	p, err := snapcodec.Pack(u)
	if err != nil {
		return nil, nil, err
	}
	message, err = proto.Marshal(&nodev1.Feed{Kind: &nodev1.Feed_Part{Part: p}})
	return message, next, err
}

// bookField is the number of Feed.book.
var bookField = new(nodev1.Feed).ProtoReflect().Descriptor().Fields().ByName("book").Number()

// packBook is packPart for the book. Each row is a BookUpdate, and messages that are laid end to end decode as one.
func (v *View) packBook(s source, from []byte) (message, next []byte) {
	var rows []byte
	for key, value := range v.between(from, s.to) {
		if len(rows) >= s.most {
			next = slices.Clone(key)
			break
		}
		rows = append(rows, value...)
	}
	if len(rows) == 0 {
		return nil, nil
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, bookField, protowire.BytesType), rows), next
}

func (v *View) addChange(u *nodev1.Update, _, value []byte) {
	u.Changes = append(u.Changes, v.changeIn(value))
}

func (v *View) addLimit(u *nodev1.Update, _, value []byte) {
	c := v.changeIn(value)
	account, _ := v.account(c.GetPutLimit())
	u.Changes = append(u.Changes, c)
	u.LimitAccounts = append(u.LimitAccounts, account)
}

func (v *View) addProfile(u *nodev1.Update, _, value []byte) {
	p := new(nodev1.Profile)
	v.decode(value, p)
	u.Profiles = append(u.Profiles, p)
}

func (*View) addKey(u *nodev1.Update, id, value []byte) {
	if u.Keys == nil {
		const n = partBytes/(1+idSize+2) + 1
		u.Keys = &nodev1.Keys{Ids: make([]byte, 0, n*idSize), Profiles: make([]uint32, 0, n), Expiries: make([]uint32, 0, n)}
	}
	profile, expiry := keyValueIn(value)
	appendKey(u.Keys, id, profile, expiry)
}

func (*View) addRevocation(u *nodev1.Update, id, _ []byte) { u.Revoked = append(u.Revoked, id...) }

func (*View) addSession(u *nodev1.Update, key, keyID []byte) {
	if u.Started == nil {
		u.Started = new(nodev1.Sessions)
	}
	s := u.Started
	s.Ids = append(s.Ids, afterNumber(key)...)
	s.Keys = append(s.Keys, keyID...)
	s.Expiries = append(s.Expiries, int64(numberIn(key)))
}
