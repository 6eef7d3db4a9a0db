package ledger

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Keepers of two builds apply the same entries during an upgrade, so in format 6 this ledger must make the very updates,
// rows and shares that the older one does. The digest is what this history gives at commit 7cf4992.
func TestFormat6IsAppliedAsItAlwaysWas(t *testing.T) { wantDigest(t, 6, "9a373d59f779c2d0") }

// The same goes for format 7, and commit bea300c.
func TestFormat7IsAppliedAsItAlwaysWas(t *testing.T) { wantDigest(t, 7, "06b6daa69384dd73") }

func wantDigest(t *testing.T, format int, want string) {
	const accounts, plans, hour = 4, 2, Period(3600)
	l, random, digest := New(), rand.New(rand.NewPCG(1, 1)), sha256.New()
	e := Entry{Time: noon, Keeper: "a/keeper", Incarnation: 1, Epoch: 1, InFormat6: format == 6, InFormat7: true}
	commit := func(apply func()) {
		e.Index++
		l.Begin(e)
		apply()
		update, _ := proto.MarshalOptions{Deterministic: true}.Marshal(l.End())
		digest.Write(update)
		rows := map[string][]byte{}
		if err := l.Save(func(key, value []byte) { rows[string(key)] = value }); err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(digest, rows) // which sorts the keys
		for a := range l.long.Accounts(0) {
			for w := range l.long.Windows(a) {
				fmt.Fprint(digest, l.long.Divide(a, w).Shares, l.long.ceiling(a, w))
			}
		}
	}
	command := func(c *nodev1.QuotaCommand) { commit(func() { l.Apply(e, c) }) }

	gates := []*nodev1.GateRow{{Incarnation: 1, Name: "a/gate"}, {Incarnation: 2, Name: "b/gate"}}
	command(&nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: gates}})
	for _, g := range gates {
		command(&nodev1.QuotaCommand{Votes: []*nodev1.BrokerVote{{Voter: g.Incarnation, Nominee: &nodev1.Broker{Incarnation: g.Incarnation}}}})
	}
	for id := range uint32(accounts) {
		commit(func() { l.Create(id+1, Terms{Period: hour, Limit: 1000}) })
	}
	limits := [plans + 1]int64{1000, 1000, 1000} // by slot
	for range 20_000 {
		e.Time = e.Time.Add(time.Duration(random.IntN(2000)) * time.Millisecond)
		id, slot, units := 1+random.Uint32N(accounts), random.Uint32N(plans+1), random.Int64N(300)
		end := int64(hour.At(e.Time.Add(time.Duration(random.IntN(10)-5) * time.Second)).End)
		region := l.long.Region(random.IntN(len(gates)))
		fromBroker := &nodev1.BrokerCommand{Tenure: region.Tenure, Sender: region.Broker.Incarnation, Sequence: region.Applied + 1}
		switch move := random.IntN(40); {
		case move == 0:
			e.Time = hour.At(e.Time).End.Add(-time.Duration(random.IntN(12)) * time.Second)
		case move == 1:
			command(&nodev1.QuotaCommand{Reopen: []uint32{id}})
		case move < 10 && slot != 0:
			limits[slot] = 10 * units
			commit(func() {
				l.EditSlots([]*nodev1.Slot{{Number: slot, Limit: &tollgatev1.Limit{Limit: uint64(limits[slot]), WindowSeconds: uint32(hour)}}})
			})
		case move < 20:
			limits[0] = 10 * units
			commit(func() { l.Edit(id, Terms{Period: hour, Limit: limits[slot], Slot: slot}) })
		case move < 26:
			use := &nodev1.FinalUse{Account: id, End: end, Spent: units % 7, Lost: units, InHand: units % 5}
			fromBroker.Closing = &nodev1.Closing{Spenders: []uint32{region.LastSpender}, Recorded: []uint32{0}, Uses: []*nodev1.FinalUse{use}}
			command(&nodev1.QuotaCommand{Broker: fromBroker})
		default:
			fromBroker.Changes = []*nodev1.ShareChange{{Account: id, End: end, Give: units * int64(move%2), Want: units * int64(1-move%2)}}
			command(&nodev1.QuotaCommand{Broker: fromBroker})
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:8]); got != want {
		t.Errorf("the digest is %s, and not %s: this build would diverge from an older one", got, want)
	}
}
