// Package summary puts several runs' reports side by side, as the table and the chart
// that open docs/performance.md. It only copies figures: package report measures them.
package summary

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/lab/report"
)

// ChartFile is the name of the chart, in the folder of the page that shows it.
const ChartFile = "performance.svg"

// A page marks the place of the summary with these two lines.
const (
	beginMark = "<!-- tollgate-lab summary writes from here -->\n"
	endMark   = "<!-- to here -->\n"
)

// A Run is one report, and the commit that it measured. A report does not know that itself.
type Run struct {
	Commit string
	report.Report
}

// Read reads the report.json at path.
func Read(commit, path string) (*Run, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	run := &Run{Commit: commit}
	if err := json.Unmarshal(text, &run.Report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if run.Verdict == nil || len(run.Regions) == 0 {
		return nil, fmt.Errorf("%s is not the report of a run", path)
	}
	return run, nil
}

// A row is one line of the table.
type row struct {
	title string
	cell  func(*Run) string
}

// warm is the prefix of a figure that leaves out the run's warm-up.
const warm = "warm."

// figure shows a figure of the whole run, and in brackets the same after the warm-up, if the report has that.
func figure(name string) func(*Run) string {
	return func(r *Run) string {
		if after, measured := r.Figures[warm+name]; measured {
			return fmt.Sprintf("%s (%s)", r.Text(name), after.Text)
		}
		return r.Text(name)
	}
}

func hasWarmFigures(r *Run) bool {
	_, measured := r.Figures[warm+"rate"]
	return measured
}

var rows = []row{
	{"Commit", func(r *Run) string { return r.Commit }},
	{"Size", func(r *Run) string { return fmt.Sprintf("%.3g%% of full, for %.0f s", 100*r.Scale, r.Seconds) }},
	{"Decisions a second", figure("rate")},
	{"Decisions a CPU-second, of all nodes", figure("per_cpu_second")},
	{"p50, in the worst region", figure("p50")},
	{"p99", figure("p99")},
	{"p99.9", figure("p99.9")},
	{"p99.9 of a server that does nothing", figure("floor.p99.9")},
	{"Calls with a 503 or no answer", figure("late")},
	{"Within-limit calls allowed first time", figure("first_time")},
	{"What tenants over their limit got of it", figure("over_share")},
	{"Calls allowed after the warm-up, of what a central counter allows", figure("of_central")},
	{"Memory of a gate", figure("gate_memory")},
	{"Memory of a keeper", figure("keeper_memory")},
	{"Does the run count?", figure("counts")},
	{"Promises broken", brokenPromises},
}

func brokenPromises(r *Run) string {
	if void := r.Voided(); void != nil {
		return "**" + void.Error() + "**"
	}
	var names []string
	for _, promise := range r.Verdict.Broken() {
		names = append(names, fmt.Sprint(promise))
	}
	if len(names) == 0 {
		return "none"
	}
	return "**" + strings.Join(names, ", ") + "**"
}

// Table returns a Markdown table with a column for each run. The runs' warnings follow it, so that no figure is shown without its doubts.
func Table(runs []*Run) string {
	var b strings.Builder
	b.WriteString("| Run ")
	for i, r := range runs {
		fmt.Fprintf(&b, "| %d. `%s` ", i+1, r.Scenario)
	}
	fmt.Fprintf(&b, "|\n|---%s|\n", strings.Repeat("|---", len(runs)))
	for _, row := range rows {
		fmt.Fprintf(&b, "| %s ", row.title)
		for _, r := range runs {
			fmt.Fprintf(&b, "| %s ", row.cell(r))
		}
		b.WriteString("|\n")
	}
	if slices.ContainsFunc(runs, hasWarmFigures) {
		b.WriteString("\nA figure in brackets leaves out the warm-up. The one before it is of the whole run, from a cold start.\n")
	}
	for i, r := range runs {
		if len(r.Warnings) > 0 {
			fmt.Fprintf(&b, "\nRun %d: %s\n", i+1, strings.Join(r.Warnings, " "))
		}
	}
	return b.String()
}

// Update replaces the summary in a Markdown page, and writes the chart beside the page.
func Update(page string, runs []*Run) error {
	text, err := os.ReadFile(page)
	if err != nil {
		return err
	}
	before, rest, _ := strings.Cut(string(text), beginMark)
	_, after, marked := strings.Cut(rest, endMark)
	if !marked {
		return fmt.Errorf("%s needs the line %q, and later %q", page, strings.TrimSpace(beginMark), strings.TrimSpace(endMark))
	}
	if err := os.WriteFile(filepath.Join(filepath.Dir(page), ChartFile), []byte(Chart(runs)), 0o644); err != nil {
		return err
	}
	summary := fmt.Sprintf("\n%s\n![%s](%s)\n\n", Table(runs), chartTitle, ChartFile)
	return os.WriteFile(page, []byte(before+beginMark+summary+endMark+after), 0o644)
}
