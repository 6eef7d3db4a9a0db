package store

import (
	"crypto/sha256"
	"fmt"
	hashing "hash"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// Keepers of two releases apply one log during an upgrade. So in format 8 this store must accept the same commands as the
// release with that format, write the same rows, and send gates the same feed.
//
// The digests are what this file gives at commit c367350c, as lab/saved/digests.sh shows. Never change them, or the history.
// If one differs, make the new behaviour wait for the next format.
func TestFormat8IsAppliedAsItWasReleased(t *testing.T) {
	t.Parallel()
	wantDigests(t, 8, digests{results: "d3f7456a3edd4acd", rows: "9d914b3f71842316", feed: "a46212db6aaf40b8"})
}

type digests struct{ results, rows, feed string }

func wantDigests(t *testing.T, format uint32, want digests) {
	results, rows, feed := sha256.New(), sha256.New(), sha256.New()
	for seed := range uint64(4) {
		l := &frozenLog{Rand: rand.New(rand.NewPCG(seed, uint64(format))), format: format, rig: open(t, vfs.NewMem()), results: results, feed: feed}
		l.setFormat(format)
		for i := range 1500 {
			if l.add(); i%50 == 49 {
				l.writeRows(rows)
			}
		}
	}
	short := func(h hashing.Hash) string { return fmt.Sprintf("%x", h.Sum(nil)[:8]) }
	if got := (digests{short(results), short(rows), short(feed)}); got != want {
		t.Errorf("the digests are %+v, and not %+v: this build would disagree with the release", got, want)
	}
}

// A frozenLog is a random log with every kind of command, in a world so small that they meet.
type frozenLog struct {
	*rand.Rand
	*rig
	format        uint32
	results, feed io.Writer

	lag  int64 // of the settled time
	era  uint32
	used logtime.Spans
}

func (l *frozenLog) add() {
	c := new(nodev1.Command)
	switch n := l.IntN(100); {
	case n < 42:
		c = edit(l.oneOf("", "", fmt.Sprint(l.IntN(100))), "%s", l.oneOf(l.change(), l.change()+","+l.change()))
		if l.IntN(8) == 0 {
			c.GetEdit().Undoes = l.head.Load().Version
		}
	case n < 45:
		c.Kind = &nodev1.Command_StagePlan{StagePlan: edit("", "%s", l.plan()).GetEdit().Changes[0].GetPutPlan()}
	case n < 48:
		from := l.IntN(3) * 4
		c = importing(l.oneOf("x", "y"), l.tenant(), from, from+4)
	case n < 54:
		c = sessionBatch(session(l.IntN(9), l.IntN(12), l.time+l.Int64N(600_000)), session(l.IntN(9), l.IntN(12), l.time+l.Int64N(600_000)))
	case n < 57:
		name := l.oneOf("ci", "ops")
		token := &tollgatev1.Token{Name: name, Role: tollgatev1.Role_ROLE_ADMIN, Tenant: l.oneOf("", l.tenant())}
		c.Kind = &nodev1.Command_CreateToken{CreateToken: &nodev1.NewToken{Hash: id(len(name)), Token: token}}
	case n < 58:
		c.Kind = &nodev1.Command_RevokeToken{RevokeToken: l.oneOf("ci", "ops")}
	case n < 60:
		c.Kind = &nodev1.Command_Note{Note: "a note"}
	case n < 63:
		c.Kind = &nodev1.Command_AdmitNanos{AdmitNanos: l.Int64N(1e9)}
	case n < 65:
		c.Kind = &nodev1.Command_AdmitRevocationNanos{AdmitRevocationNanos: l.Int64N(1e9)}
	case n < 80:
		c.Kind = &nodev1.Command_Quota{Quota: l.quota()}
	case n < 94:
		c.Kind = &nodev1.Command_Usage{Usage: l.usage()}
	case n < 97:
		leap := []time.Duration{time.Minute, 11 * time.Minute, 2 * time.Hour, 40 * 24 * time.Hour}[l.IntN(4)].Milliseconds()
		l.time, l.lag = l.time+leap, l.lag+leap*l.Int64N(2)
	case n < 99 || l.IntN(4) > 0:
		l.lag = 0
	default: // the log's time is put back
		l.used = logtime.Spans{{From: l.time - l.lag, To: l.time}}
		l.time, l.lag, l.era = l.time-l.lag, 0, l.era+1
	}
	if l.format >= 9 {
		c = l.withFormat9(c)
	}
	c.Author = &nodev1.Author{Actor: "root", Time: l.time * 1e6}
	if l.IntN(5) == 0 {
		c.Author.Actor, c.Author.Tenant = "token:ci", l.tenant()
	}
	if l.format >= 9 { // a subject's revocation goes by this
		c.Author.Time = l.time + l.Int64N(8000)
	}
	l.commit(c)
}

func (l *frozenLog) commit(c *nodev1.Command) {
	l.time += l.Int64N(2000)
	e, fed := l.entry(c), l.Tail().Index()
	e.Settled, e.Era, e.Used, e.Incarnation = e.Time-l.lag, l.era, l.used, 1
	result := l.apply(e)[0].(Result)
	if fmt.Fprintln(l.results, result.Version, result.Granted); result.Refusal != nil {
		fmt.Fprintln(l.results, "refused", int(result.Refusal.Kind)) // its words may change
	}
	if l.index > 1 {
		fmt.Fprintln(l.feed, l.feedSince(fed))
	}
}

func (l *frozenLog) writeRows(w io.Writer) {
	l.view(func(v *View) {
		for key, value := range v.between(heads.row(), endOfTables.row()) {
			if table(key[0]) == auditDetails {
				value = nil // a newer library may compress them otherwise
			}
			fmt.Fprintf(w, "%q=%q\n", key, value)
		}
	})
}

func (l *frozenLog) oneOf(choices ...string) string { return choices[l.IntN(len(choices))] }
func (l *frozenLog) tenant() string                 { return l.oneOf("t0", "t1", "t2") }

func (l *frozenLog) limit(name string) string {
	windows := map[string]string{"a": `"windowSeconds":60`, "b": `"calendarMonth":true`, "c": `"windowSeconds":1,"burst":50`}
	window := l.oneOf(windows[name], windows[name], windows[name], `"windowSeconds":1`, `"windowSeconds":3600`)
	if l.format >= 9 {
		window += l.limitFieldsOfFormat9()
	}
	return fmt.Sprintf(`"name":%q,"limit":%d,"cost":%d,"shadow":%v,%s`, name, 1000*(1+l.IntN(9)), 1+l.IntN(2), l.IntN(6) == 0, window)
}

func (l *frozenLog) plan() string {
	var limits []string
	for _, name := range []string{"a", "b", "c"} {
		if l.IntN(5) > 0 {
			limits = append(limits, "{"+l.limit(name)+"}")
		}
	}
	return fmt.Sprintf(`{"putPlan":{"id":%q,"limits":[%s]}}`, l.oneOf("p", "q"), strings.Join(limits, ","))
}

func (l *frozenLog) change() string {
	key, name := l.IntN(12+int(l.index)/20), l.oneOf("a", "b", "c")
	tenant, expiry := fmt.Sprint("t", key%3), time.UnixMilli(l.time).Add(time.Hour).UTC().Format(time.RFC3339)
	return l.oneOf(l.plan(), l.plan(),
		fmt.Sprintf(`{"deletePlan":{"id":%q}}`, l.oneOf("p", "q")),
		fmt.Sprintf(`{"putTenant":{"id":%q,"allowByDefault":%v}}`, tenant, l.IntN(2) == 0),
		fmt.Sprintf(`{"putTenant":{"id":%q,"plan":%q}}`, tenant, l.oneOf("p", "p", "q", "")),
		fmt.Sprintf(`{%q:{"id":%q}}`, l.oneOf("suspendTenant", "resumeTenant"), tenant),
		fmt.Sprintf(`{%q:{"scope":%q}}`, l.oneOf("reserveScope", "releaseScope"), name),
		fmt.Sprintf(`{"putKey":{"id":%q,"tenant":%q,"scopes":[%q],"name":"n","hint":"h"}}`, hexID(key), tenant, name),
		fmt.Sprintf(`{"putKey":{"id":%q,"tenant":%q,"replaces":%q}}`, hexID(key+3), tenant, hexID(key)),
		fmt.Sprintf(`{"revokeKey":{"id":%q}}`, hexID(key)),
		fmt.Sprintf(`{"expireKey":{"id":%q,"expiresAt":%q}}`, hexID(key), expiry),
		fmt.Sprintf(`{"putLimit":{"tenant":%q,%s}}`, tenant, l.limit(name)),
		fmt.Sprintf(`{"putLimit":{"tenant":%q,"key":%q,"method":"POST",%s}}`, tenant, hexID(key), l.limit(name)),
		fmt.Sprintf(`{"deleteLimit":{"tenant":%q,"name":%q}}`, tenant, name),
		fmt.Sprintf(`{"putRule":{"tenant":%q,"id":%q,"cedar":"forbid (principal, action, resource);","weight":%d}}`, l.oneOf("", tenant), name, l.IntN(1000)),
		fmt.Sprintf(`{"deleteRule":{"tenant":%q,"id":%q}}`, l.oneOf("", tenant), name))
}

func (l *frozenLog) quota() *nodev1.QuotaCommand {
	account := l.Uint32N(l.ledger.NextID())
	switch l.IntN(7) {
	case 0, 1:
		gates := []*nodev1.GateRow{{Incarnation: 1 + l.Uint64N(3), Name: "a/gate"}, {Incarnation: 9, Name: "b/gate"}}
		return &nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: gates[:1+l.IntN(2)]}}
	case 2:
		return &nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: account, Weights: []byte{byte(l.Uint32()), 1}}}}
	case 3:
		return &nodev1.QuotaCommand{Reopen: []uint32{account}, ReopenNew: l.IntN(4) == 0}
	case 4:
		return &nodev1.QuotaCommand{Restart: []uint32{account}}
	}
	return &nodev1.QuotaCommand{Seal: &nodev1.Seal{Epoch: l.Ledger().Deal.Epoch, Through: l.index, Horizon: l.time + 1000}}
}

func (l *frozenLog) usage() *nodev1.UsageCommand {
	const hour = 3_600_000
	gate, stream := l.oneOf("a/gate", "b/gate"), 1+l.Uint64N(2)
	sheet := &nodev1.SheetName{Hourly: true, Number: l.time / hour, Id: l.Uint64N(3), Version: l.Uint64N(5), Sum: l.Uint64()}
	var entered uint64
	l.view(func(v *View) { entered = v.UsageEntered(stream) })
	reporter := &nodev1.UsageReporter{Name: gate, Start: l.Uint64N(3), History: history, Began: l.time - l.Int64N(hour)}
	switch l.IntN(8) {
	case 0, 1:
		run := &nodev1.UsageRun{Stream: stream, Follows: entered, First: entered + l.Uint64N(3), Last: entered + 3, Day: l.time / hour / 24}
		return &nodev1.UsageCommand{Drafts: []*nodev1.SheetName{sheet}, Runs: []*nodev1.UsageRun{run}, Epoch: l.Ledger().Deal.Epoch, Deadline: l.time + l.Int64N(20_000)}
	case 2:
		return &nodev1.UsageCommand{Adopted: []*nodev1.SheetName{sheet}, AdoptedMarks: []*nodev1.UsageMark{{Stream: stream, Number: entered + 1}}}
	case 3:
		return &nodev1.UsageCommand{Gone: []string{gate}, Merged: []string{l.oneOf("a/gate", "b/gate")}}
	case 4:
		return &nodev1.UsageCommand{Lost: []*nodev1.SheetName{sheet}, LostReporters: []*nodev1.UsageReporter{reporter}, Note: "write off"}
	case 5:
		reporter.Leased = l.time
	default:
		reporter.Through, reporter.Claimed, reporter.Keeper = l.time-l.Int64N(5000), l.time, l.IntN(5) == 0
		reporter.Stopped, reporter.Died = l.IntN(6) == 0, l.IntN(6) == 0
		reporter.Done = reporter.Stopped || reporter.Died
		reporter.Owed = []*nodev1.OwedPart{{Stream: stream, Number: entered + l.Uint64N(2), At: l.time}}
	}
	return &nodev1.UsageCommand{Reporters: []*nodev1.UsageReporter{reporter}}
}
