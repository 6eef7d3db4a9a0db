package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// A View is the state at one moment, for one goroutine.
//
// It rests on an iterator, not on one of Pebble's snapshots, because only an iterator
// keeps its rows when InstallSnapshot replaces them all.
type View struct {
	reader
	Head *nodev1.Head     // as of the same moment; its Position is nil if the store is empty
	root *pebble.Iterator // each walk uses a clone of it
	// seekers has a clone for each table's look-ups. Tables lie in different files, and one iterator would reopen a file at every turn.
	seekers map[table]*pebble.Iterator

	accounts int // about how many the book holds

	abandoned atomic.Bool // once it is set, every walk through the rows ends early
}

// ViewUntil is View for a reader who may lose interest. If ctx ends, it returns soon, with ctx's error.
func (s *Store) ViewUntil(ctx context.Context, use func(*View) error) error {
	err := s.View(func(v *View) error {
		defer context.AfterFunc(ctx, func() { v.abandoned.Store(true) })()
		return use(v)
	})
	return cmp.Or(ctx.Err(), err)
}

// View calls use with the state as it is now. If the disk fails, the View finds nothing
// more and View returns the failure: act on what was read only after that.
func (s *Store) View(use func(*View) error) error {
	root, err := s.db.NewIter(nil)
	if err != nil {
		return s.fail(err)
	}
	v := newView(root, &nodev1.Head{Format: release.Format, Totals: new(tollgatev1.Totals)})
	v.accounts = int(s.accounts.Load())
	if value, found := v.get(heads.row()); found {
		v.Head, err = parseHead(value)
	}
	if errors.Is(err, errCorrupt) {
		v.check(err)
	} else if err == nil && v.err == nil {
		err = use(v)
	}
	v.check(v.close())
	if v.err != nil {
		return s.fail(v.err)
	}
	return err
}

func newView(root *pebble.Iterator, head *nodev1.Head) *View {
	v := &View{root: root, Head: head, seekers: map[table]*pebble.Iterator{}}
	v.lookup = func(key []byte) ([]byte, bool, error) {
		it, err := v.seekerOf(table(key[0]))
		if err != nil {
			return nil, false, err
		} else if !seekExactly(it, key) {
			return nil, false, it.Error()
		}
		value, err := it.ValueAndErr()
		return slices.Clone(value), err == nil, err
	}
	return v
}

func (v *View) seekerOf(t table) (it *pebble.Iterator, err error) {
	if it = v.seekers[t]; it != nil {
		return it, nil
	}
	if it, err = v.root.Clone(pebble.CloneOptions{}); err == nil {
		v.seekers[t] = it
	}
	return it, err
}

func (v *View) close() (err error) {
	for _, it := range v.seekers {
		err = errors.Join(err, it.Close())
	}
	return errors.Join(err, v.root.Close())
}

// seekExactly moves to a row, and reports whether there is one. A plain seek would go on through every deleted row that follows.
func seekExactly(it *pebble.Iterator, key []byte) bool {
	next := append(slices.Clip(key), 0)
	return it.SeekGEWithLimit(key, next) == pebble.IterValid && bytes.Equal(it.Key(), key)
}

// iterate calls use with an iterator over [from, to), unless that range is empty.
func (v *View) iterate(from, to []byte, use func(*pebble.Iterator)) {
	if bytes.Compare(from, to) >= 0 {
		return
	}
	it, err := v.root.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: from, UpperBound: to}})
	if err == nil {
		use(it)
		err = it.Close()
	}
	v.check(err)
}

// between yields the rows in [from, to). Each is valid until the next.
func (v *View) between(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		v.iterate(from, to, func(it *pebble.Iterator) {
			for ok := it.First(); ok && !v.abandoned.Load() && yield(it.Key(), it.Value()); ok = it.Next() {
			}
		})
	}
}

// under yields the rows whose keys begin with a prefix.
func (v *View) under(prefix []byte) iter.Seq2[[]byte, []byte] {
	return v.between(prefix, prefixEnd(prefix))
}

// Totals returns how many there are of each thing. A key is put without a look at whether it exists, so the
// head counts a key that is put twice as two. Ids are hashes, so the keys in a 1,024th of their range are a
// fair sample. If that shows the head's count to be far too high, the estimate takes its place.
func (v *View) Totals() *tollgatev1.Totals {
	const parts, leastSample = 1024, 100
	totals := proto.CloneOf(v.Head.Totals)
	sample := uint64(0)
	for range v.between(keys.row([]byte{0x80}), keys.row([]byte{0x80, 65536 / parts})) {
		sample++
		if sample*parts > totals.Keys {
			break
		}
	}
	if estimate := max(sample, leastSample) * parts; estimate < totals.Keys/4*3 {
		totals.Keys = estimate
	}
	return totals
}

// Key returns a key as it stands, or nil if it was neither put nor revoked.
func (v *View) Key(id []byte) *tollgatev1.KeyInfo {
	k := v.keyRecord(id)
	if info := v.infoOf(id, k, v.Profile(k.GetProfile())); k.KeyRecord != nil || info.Revoked {
		return info
	}
	return nil
}

func (v *View) infoOf(id []byte, k keyRecord, profile *nodev1.Profile) *tollgatev1.KeyInfo {
	info := &tollgatev1.KeyInfo{Key: k.key(id, profile), Revoked: v.has(revocations.row(id))}
	hasMark := len(profile.FormerIds) > 0 && v.has(voidedClaims.row(id))
	for id := range slices.Chunk(profile.FormerIds, idSize) {
		if former, _ := v.profileOf(id); former == nil { // it is no key's id, and a replay brings back only the mark
			hasMark = true
		} else if former.Tenant == profile.Tenant { // gates heed no other, and its id is not this tenant's to see
			info.InheritsFrom = append(info.InheritsFrom, hex.EncodeToString(id))
		}
	}
	info.MaybeRevoked = hasMark && !info.Revoked
	if k.GetCreated() != 0 {
		info.CreatedAt = &timestamppb.Timestamp{Seconds: k.Created}
	}
	return info
}

// Excerpt returns all of the policy that bears on the calls of one key, with one session or
// none. Nothing else looks for a session by its id, so that takes a walk through them all.
func (v *View) Excerpt(keyID, sessionID []byte) *nodev1.Update {
	u := &nodev1.Update{Version: v.Head.Version, LogTime: logtime.Settled(v.Head.Position), Format: v.Head.Format}
	if v.has(revocations.row(keyID)) {
		u.Revoked = keyID
	}
	profile, expiry := v.profileOf(keyID)
	if bytes.Equal(keyID, hash("")) { // the call has no credential
		if profile = nil; v.AnonymousTenant() != "" {
			profile = &nodev1.Profile{Tenant: v.AnonymousTenant()}
		}
	}
	if profile == nil {
		return u
	}
	profile.Number = 1
	u.Profiles = []*nodev1.Profile{profile}
	u.Keys = &nodev1.Keys{Ids: slices.Clone(keyID), Profiles: []uint32{1}, Expiries: []uint32{expiry}}
	for id := range slices.Chunk(profile.FormerIds, idSize) { // which count only while they are the same tenant's
		// A key that was rotated away and back is its own former id. A second mention would take away its expiry.
		if former, _ := v.profileOf(id); former.GetTenant() == profile.Tenant && !bytes.Equal(id, keyID) {
			appendKey(u.Keys, id, 1, 0)
		}
	}
	u.Changes = []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: v.Tenant(profile.Tenant)}}}
	for _, prefix := range [][]byte{rules.named("", ""), rules.named(profile.Tenant, "")} {
		for _, value := range v.under(prefix) {
			u.Changes = append(u.Changes, v.changeIn(value))
		}
	}
	u.Changes = append(u.Changes, v.limitsInForce(profile.Tenant)...)
	if parent := v.Tenant(profile.Tenant).GetParent(); parent != "" {
		u.Changes = append(u.Changes, v.limitsInForce(parent)...)
	}
	if len(sessionID) == idSize {
		for key, value := range v.under(sessions.row()) {
			if bytes.HasSuffix(key, sessionID) {
				u.Started = &nodev1.Sessions{Ids: sessionID, Keys: slices.Clone(value), Expiries: []int64{int64(numberIn(key[1:]))}}
				break
			}
		}
	}
	return u
}
