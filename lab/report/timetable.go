package report

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/tollgate/tollgate/lab/scenario"
)

// A TimeTable shows where a run's time went: beside the hardware's limit, by phase, by call and by core.
type TimeTable struct {
	Limit  string  `json:"limit"`
	Tables []Table `json:"tables"`
}

// A Table is text in rows.
type Table struct {
	Head []string   `json:"head"`
	Rows [][]string `json:"rows"`
}

func (t *Table) add(row ...string) { t.Rows = append(t.Rows, row) }

func (r *run) timeTable() TimeTable {
	t, used := TimeTable{Limit: r.limit()}, r.warmUse()
	for _, table := range []Table{r.phases(used), r.callTable(), r.slowTable(), r.coreTable(used)} {
		if len(table.Rows) > 0 {
			t.Tables = append(t.Tables, table)
		}
	}
	return t
}

// The least that a run can cost, in seconds of a Zen 5 core. journal/measurements/where-the-time-goes.md counts these.
const (
	leastEachGate = 0.06      // a second: it sleeps, reads and writes once a millisecond
	leastEachNode = 0.38 / 15 // a second: the log, sessions, changes, proofs, quota and usage
)

var leastEachCall = map[string]float64{scenario.Stream: 0.21e-6, scenario.HTTP: 8.5e-6, scenario.Unix: 4.5e-6, scenario.Envoy: 6.5e-6}

func (r *run) limit() string {
	used, measured := r.Figures[scoped(warm, "cores")]
	if !measured {
		return "The nodes' CPU was not measured."
	}
	rate, each, nodes := r.Figures[scoped(warm, "rate")].Value, leastEachCall[r.Input.Scenario.Clients.Protocol], len(r.Usage.Memory)
	least := rate*each + leastEachGate*float64(len(r.gates)) + leastEachNode*float64(nodes)
	return fmt.Sprintf("After %g s, %s decisions a second took %s cores, or %.1f times the limit of %s: %.2g µs a call, %.2f for each of %d gates, and %.3f for each of %d nodes.",
		r.WarmUp, Count(rate), used.Text, used.Value/least, cores(least), each*1e6, leastEachGate, len(r.gates), leastEachNode, nodes)
}

func (r *run) callTable() Table {
	t := Table{Head: []string{"A warm call", "Typical", "Slowest 1%", "Slowest 0.1%"}}
	add := func(name string, l *latencies) {
		if l != nil {
			t.add(name, duration(l.at(50)), duration(l.at(99)), duration(l.at(99.9)))
		}
	}
	all := r.legsIn("")
	add("From when it was due", all.whole)
	add("The generator was late by", all.sent)
	add("From socket to socket", all.answered)
	if r.floor != nil {
		add("The floor, from when it was due", r.floor.legs[0].whole)
		add("The floor, from socket to socket", r.floor.legs[0].answered)
	}
	return t
}

func (r *run) slowTable() Table {
	t, all := Table{Head: []string{"Warm calls of 5 ms or more", "Share of all"}}, r.legsIn("")
	for cause, n := range all.slow {
		if n > 0 {
			t.add(causeNames[cause], percent(float64(n)/float64(all.whole.TotalCount())))
		}
	}
	return t
}

// Print writes the table for a terminal.
func (t TimeTable) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s\n", t.Limit)
	for _, table := range t.Tables {
		columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintf(columns, "\n%s\n", strings.Join(table.Head, "\t"))
		for _, row := range table.Rows {
			fmt.Fprintln(columns, strings.Join(row, "\t"))
		}
		columns.Flush()
	}
}

// Markdown returns the table for the journal.
func (t TimeTable) Markdown() []byte {
	var b bytes.Buffer
	fmt.Fprintln(&b, t.Limit)
	for _, table := range t.Tables {
		fmt.Fprintf(&b, "\n| %s |\n|%s\n", strings.Join(table.Head, " | "), strings.Repeat("---|", len(table.Head)))
		for _, row := range table.Rows {
			fmt.Fprintf(&b, "| %s |\n", strings.Join(row, " | "))
		}
	}
	return b.Bytes()
}
