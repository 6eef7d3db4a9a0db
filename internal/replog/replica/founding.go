package replica

import (
	"fmt"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// considerFounding starts a history if no keeper in the config has one. Only the first voter does so; the rest
// take a snapshot from it, like any keeper with an empty disk.
func (r *Replica) considerFounding() {
	allAreHeard := len(r.voters(r.unheard))+len(r.unheardStandbys()) == 0
	if r.founder() == r.Name && allAreHeard && r.allSeemEmpty() && !r.fetcher.pulling {
		r.Logger.Info("founding a new cluster")
		r.fetcher.pulling, r.out.Pull = true, r.Name
	}
}

func (r *Replica) founder() string { return find(r.Founders, (*nodev1.Member).GetVoter).GetName() }

func (r *Replica) allSeemEmpty() bool {
	return r.decided.Position == nil && !slices.ContainsFunc(r.listed, func(p *peer) bool { return !p.empty() })
}

// unheardStandbys returns those that a founding waits for. Votes move and configs stay as they were, so
// the keepers that a config calls standbys may be the voters of a cluster that has lost nothing.
func (r *Replica) unheardStandbys() (names []string) {
	for p := range r.others() {
		if !r.isVoter(p) && r.unheard(p) && !p.excused {
			names = append(names, p.name)
		}
	}
	return names
}

func (r *Replica) foundingAdvice() string {
	return fmt.Sprintf("%s, which may hold a cluster's data; start them, or, to found a new and empty cluster without them, run `tollgate vouch` on %s",
		strings.Join(r.unheardStandbys(), ", "), r.founder())
}
