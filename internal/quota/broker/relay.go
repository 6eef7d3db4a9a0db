package broker

import (
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// Oversized reports whether a command holds more than a broker ever puts in one.
func Oversized(c *nodev1.BrokerCommand) bool {
	const mostUses = usesInClosing + 1 // the last account may have two windows
	const mostTenureBytes = 1024       // a name and an address, which the log may copy for each spender
	holdings := 0
	for _, use := range c.Closing.GetUses() {
		holdings += len(use.GetHoldings())
	}
	spenders := max(len(c.Doubted), len(c.Unheard), len(c.Closing.GetSpenders()), len(c.Closing.GetAbsentees()))
	largeClosing := len(c.Closing.GetUses()) > mostUses || holdings > usesInClosing+2*long.MaxSpenders
	longLists := spenders > long.MaxSpenders || len(c.Changes) > changesInCommand || len(c.Unlisted.GetMarks()) > tableMarks
	return largeClosing || longLists || proto.Size(c.Earlier) > mostTenureBytes
}

// Relay returns what a keeper should put in the log for a gate that has sent it a vote, or a command as the broker.
// gate is who the link says that the sender is. keeper is the keeper itself if it could be that region's broker, and otherwise nil.
func Relay(c *nodev1.QuotaCommand, gate, keeper *nodev1.Broker) *nodev1.QuotaCommand {
	relayed := &nodev1.QuotaCommand{Broker: c.Broker}
	if c.Broker != nil {
		c.Broker.Sender = gate.Incarnation
	}
	if u := c.Broker.GetUnlisted(); u != nil {
		u.Sender = gate.Name
		relayed.Broker = &nodev1.BrokerCommand{Sender: gate.Incarnation, Unlisted: u}
	}
	if c.Broker.GetSuccessor().GetKeeper() {
		c.Broker.Successor = keeper
	}
	if len(c.Votes) > 0 {
		vote := &nodev1.BrokerVote{Voter: gate.Incarnation, Tenure: c.Votes[0].Tenure, Nominee: keeper}
		if keeper == nil {
			vote.Nominee = gate
		}
		relayed.Votes = append(relayed.Votes, vote)
	}
	return relayed
}
