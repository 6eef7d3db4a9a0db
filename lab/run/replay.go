package run

import (
	"slices"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/scenario"
)

// Replay returns the calls of a finished run, without its changes and new sessions, to be sent to
// some other server. The job lacks a cluster, a start and a record.
func (o Options) Replay() (job load.Job, err error) {
	var p plan
	if err := readJSON(o.path(planFile), &p); err != nil {
		return job, err
	}
	s := *p.Scenario
	s.Changes, s.Traffic = scenario.Changes{}, slices.Clone(s.Traffic)
	s.Clients.Stay = true
	for i := range s.Traffic {
		s.Traffic[i].Sessions = new(scenario.Number)
	}
	job = load.Job{Scenario: &s, Data: data.New(&s, p.DataSeed)}
	job.Sessions, err = readSessions(o.path(sessionsFile))
	load.SortSessions(job.Sessions)
	return job, err
}
