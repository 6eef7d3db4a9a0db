package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog"
)

const (
	history = 7
	epoch   = 1_800_000_000_000
)

// tester is what testing and rapid have in common.
type tester interface {
	Helper()
	Fatal(...any)
	Fatalf(string, ...any)
	Cleanup(func())
}

// A rig is a store, and the log's part in driving it.
type rig struct {
	*Store
	t     tester
	index uint64
	time  int64
}

var quiet = slog.New(slog.DiscardHandler)

func open(t tester, fs vfs.FS) *rig {
	t.Helper()
	s, err := Open(fs, "state", quiet)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return &rig{Store: s, t: t, index: s.Position().GetIndex(), time: max(epoch, s.Position().GetTime())}
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) entry(c *nodev1.Command) replog.Entry {
	payload, err := proto.Marshal(c)
	must(r.t, err)
	r.index++
	return replog.Entry{Index: r.index, Member: "a/keeper", Time: r.time, Settled: r.time, Payload: payload}
}

func (r *rig) apply(entries ...replog.Entry) []any {
	r.t.Helper()
	last := entries[len(entries)-1]
	results, err := r.Apply(entries, &nodev1.Position{History: history, Index: last.Index, Time: last.Time})
	must(r.t, err)
	return results
}

func (r *rig) do(c *nodev1.Command) Result { return r.apply(r.entry(c))[0].(Result) }

// saves runs a command that must not be refused.
func (r *rig) saves(c *nodev1.Command) Result {
	r.t.Helper()
	result := r.do(c)
	if result.Refusal != nil {
		r.t.Fatal(result.Refusal)
	}
	return result
}

func (r *rig) pass(d time.Duration) {
	r.time += d.Milliseconds()
	r.apply(r.entry(nil))
}

func (r *rig) view(use func(*View)) {
	r.t.Helper()
	must(r.t, r.View(func(v *View) error { use(v); return nil }))
}

func (r *rig) key(n int) (info *tollgatev1.KeyInfo) {
	r.view(func(v *View) { info = v.Key(id(n)) })
	return info
}

func (r *rig) dump() []byte {
	var b bytes.Buffer
	must(r.t, r.WriteSnapshot(&b))
	return b.Bytes()
}

// rows returns every row but the head.
func (r *rig) rows() (all string) {
	r.view(func(v *View) {
		for key, value := range v.between(prefixEnd(heads.row()), endOfTables.row()) {
			all += fmt.Sprintf("%q=%q\n", key, value)
		}
	})
	return all
}

func id(n int) []byte    { return hash(fmt.Sprint(n)) }
func hexID(n int) string { return hex.EncodeToString(id(n)) }

// edit makes a command of changes in JSON.
func edit(id, format string, args ...any) *nodev1.Command {
	changes := fmt.Sprintf(format, args...)
	var request tollgatev1.ApplyRequest
	if err := protojson.Unmarshal([]byte(`{"changes":[`+changes+`]}`), &request); err != nil {
		panic(err)
	}
	digest := sha256.Sum256([]byte(changes))
	return &nodev1.Command{Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Id: id, Digest: digest[:], Changes: request.Changes}}}
}

func putTenant(id string) *nodev1.Command { return edit("", `{"putTenant":{"id":%q}}`, id) }

// importing makes the batch of an import that holds the keys in [from, to).
func importing(name, tenant string, from, to int) *nodev1.Command {
	batch := &nodev1.Import{Id: name, Offset: uint64(from), Fresh: []*tollgatev1.KeyProfile{{Tenant: tenant}}, Keys: new(nodev1.Keys)}
	for n := from; n < to; n++ {
		appendKey(batch.Keys, id(n), 1, 0)
	}
	return &nodev1.Command{Kind: &nodev1.Command_Import{Import: batch}}
}

func session(n, key int, expiry int64) *nodev1.Sessions {
	return &nodev1.Sessions{Ids: id(-n), Keys: id(key), Expiries: []int64{expiry}}
}

func sessionBatch(start, end *nodev1.Sessions) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: &nodev1.SessionBatch{Start: start, End: end}}}
}

func by(author *nodev1.Author, c *nodev1.Command) *nodev1.Command {
	c.Author = author
	return c
}
