package broker_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// TestTranscripts plays the files in testdata, which show what the nodes say to each other. Heartbeats are left out.
// After a change, `go test -run TestTranscripts -rewrite` brings them up to date. Each block has some of these commands, one a line:
//
//	cluster REGIONS GATES LIMIT   starts a keeper and so many gates in each region, and puts a daily limit
//	call GATE N                   sends N calls, one after another
//	spend GATE N                  does the same, and shows nothing
//	stop NODE, kill NODE, start NODE
//	wait DURATION
//	repeat                        has the log get the last command that gave units away a second time
//	shares                        shows the log's record
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := new(transcript)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.Reset()
			for line := range strings.Lines(d.Input) {
				s.play(t, strings.Fields(line))
			}
			return s.String()
		})
	})
}

type transcript struct {
	strings.Builder
	w      *world
	repeat func()
}

func (s *transcript) play(t *testing.T, words []string) {
	number := func(i int) int {
		n, _ := strconv.Atoi(words[i])
		return n
	}
	switch w := s.w; words[0] {
	case "cluster":
		s.w = newWorld(t, 1, day, number(1), number(2))
		s.w.put(0, terms{limit: int64(number(3))})
		s.w.run(time.Second)
		s.w.trace = s.note
	case "call":
		allowed := w.named(words[1]).allows(number(2))
		fmt.Fprintf(s, "%s allowed %d of %d calls\n", words[1], allowed, number(2))
	case "spend":
		w.trace = nil
		w.named(words[1]).allows(number(2))
		w.trace = s.note
	case "stop":
		w.named(words[1]).stop()
	case "kill":
		w.named(words[1]).kill()
	case "start":
		(&adversary{world: w, tell: func(string) {}}).startNamed(words[1])
	case "wait":
		d, _ := time.ParseDuration(words[1])
		w.run(d)
	case "repeat":
		s.repeat()
	case "shares":
		s.WriteString(w.describe(0))
	default:
		t.Fatalf("unknown command %q", words[0])
	}
}

func (s *transcript) note(from, to string, m proto.Message) {
	var parts []string
	say := func(when bool, format string, args ...any) {
		if when {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	switch m := m.(type) {
	case *nodev1.MarkRequest:
		for _, mark := range m.Marks {
			say(m.Final, "final mark of spender %d", m.Spender)
			say(true, "spent %d, in hand %d", mark.Spent, mark.Units)
			say(mark.Need > 0, "needs %d", mark.Need)
		}
	case *nodev1.MarkReply:
		for _, g := range m.Grants {
			say(g.Units > 0, "grants %d", g.Units)
			say(g.Shortage != 0, "%s", strings.ToLower(strings.TrimPrefix(g.Shortage.String(), "SHORTAGE_")))
		}
		say(len(m.Recalls) > 0, "recall")
	case *nodev1.QuotaCommand:
		for _, v := range m.Votes {
			say(true, "votes for %s", v.Nominee.Name)
		}
		for _, c := range m.Broker.GetChanges() {
			say(true, "command %d: spent %d", m.Broker.Sequence, c.Spent)
			say(c.Want > 0, "wants %d", c.Want)
			if say(c.Give > 0, "gives %d", c.Give); c.Give > 0 {
				s.repeat = func() { s.w.commitCommand(s.w.named(from), from, m, false) }
			}
		}
		say(m.Broker.GetClosing() != nil, "closes spenders %v", m.Broker.GetClosing().GetSpenders())
		for _, use := range m.Broker.GetClosing().GetUses() {
			say(true, "spent %d, lost %d", use.Spent, use.Lost)
		}
		say(m.Broker.GetSuccessor() != nil, "makes way for %s", m.Broker.GetSuccessor().GetName())
	}
	if len(parts) > 0 {
		fmt.Fprintf(s, "%s -> %s: %s\n", from, to, strings.Join(parts, ", "))
	}
}
