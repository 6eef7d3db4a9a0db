package report

import (
	"bytes"
	"cmp"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
)

// The files that Write leaves.
const (
	JSON = "report.json"
	HTML = "report.html"
	Time = "time.md"
)

//go:embed page
var files embed.FS

var page = template.Must(template.New("report.html").Funcs(template.FuncMap{
	"count":  func(n int64) string { return Count(float64(n)) },
	"script": embedded[template.JS],
	"style":  embedded[template.CSS],
}).ParseFS(files, "page/report.html"))

func embedded[T ~string](name string) (T, error) {
	b, err := files.ReadFile("page/" + name)
	return T(b), err
}

// Write writes the report into dir, as JSON and as a page that needs no other file, and its table of time as Markdown.
func (r *Report) Write(dir string) error {
	text, err := json.MarshalIndent(r, "", " ")
	var html bytes.Buffer
	if err := errors.Join(err, page.Execute(&html, r)); err != nil {
		return err
	}
	write := func(name string, content []byte) error { return os.WriteFile(filepath.Join(dir, name), content, 0o644) }
	return errors.Join(write(JSON, text), write(HTML, html.Bytes()), write(Time, r.Time.Markdown()))
}

// Text is a figure as a person would write it, or a dash if it was not measured.
func (r *Report) Text(figure string) string { return cmp.Or(r.Figures[figure].Text, "-") }

// Print writes a summary for a terminal. Its last three lines are the benchmark's, for the whole run.
// A void run has none of those, and ends with the reason.
func (r *Report) Print(w io.Writer) {
	r.Time.Print(w)
	fmt.Fprintln(w)
	r.Verdict.Print(w)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\n\tp50\tp99\tp99.9\tlate")
	for _, scope := range r.Scopes() {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", scope, r.Text(scope+".p50"), r.Text(scope+".p99"), r.Text(scope+".p99.9"), r.Text(scope+".late"))
	}
	fmt.Fprintf(table, "\ncores: %s, and %s for the lab; memory: a gate %s, a keeper %s; between regions: %s a second\n",
		r.Text("cores"), r.Text("lab_cores"), r.Text("gate_memory"), r.Text("keeper_memory"), r.Text("wan_bytes_per_second"))
	fmt.Fprintf(table, "the machine paused %s times, at most for %s; the generator was behind for %s of the calls\n",
		r.Text("machine_pauses"), r.Text("longest_machine_pause"), r.Text("behind"))
	fmt.Fprintf(table, "quota, a second: %s records inside regions, %s in the log, and %s (%s) between regions\n",
		r.Text("region_records_per_second"), r.Text("log_records_per_second"), r.Text("world_records_per_second"), r.Text("quota_wan_bytes_per_second"))
	fmt.Fprintf(table, "quota: %s of what one central counter allows; %s of decisions waited\n",
		r.Text("of_central"), r.Text("waited"))
	fmt.Fprintf(table, "acknowledged, p99: a change in %s, a revocation in %s, a session in %s\n\n", r.Text("change_p99"), r.Text("revocation_p99"), r.Text("session_p99"))
	if _, months := r.Figures["month.over_share"]; months {
		fmt.Fprintf(table, "tenants over their limit got %s of their buckets (%s after the warm-up), and %s of their months\n\n",
			r.Text("1s.over_share"), r.Text(warmSeconds+".over_share"), r.Text("month.over_share"))
	}
	printBars(table, r.Bars)
	table.Flush()
	for _, warning := range r.Warnings {
		fmt.Fprintln(w, warning)
	}
	for _, failure := range r.Failures {
		if !strings.HasPrefix(failure, missedBar) { // those have just been shown
			fmt.Fprintln(w, "FAILED:", failure)
		}
	}
	r.printWarmAndWhole(w)
	if void := r.Voided(); void != nil {
		fmt.Fprintf(w, "\n%s VOID (seed %d, scale %g)\n%v\n", r.Scenario, r.Seed, r.Scale, void)
		return
	}
	fmt.Fprintf(w, "\nthe run counts: %s (%s allowed first time, and %s to those over their limit)", r.Text("counts"), r.Text("warm.first_time"), r.Text("warm.over_share"))
	fmt.Fprintf(w, "\n%s %s (seed %d, scale %g)\n", r.Scenario, map[bool]string{true: "passed", false: "FAILED"}[r.Passed], r.Seed, r.Scale)
	fmt.Fprintf(w, "%.0f decisions/s\n", r.Figures["rate"].Value)
	if v, ok := r.Figures["per_cpu_second"]; ok {
		fmt.Fprintf(w, "%.0f decisions/CPU-second\n", v.Value)
	}
	if v := r.Figures["p99.9"]; v.Value < Late {
		fmt.Fprintf(w, "%.2f ms p99.9\n", 1e3*v.Value)
	} else {
		fmt.Fprintln(w, "late p99.9")
	}
}

// printWarmAndWhole sets the main figures of the whole run beside those after the warm-up, if there was one.
func (r *Report) printWarmAndWhole(w io.Writer) {
	if r.WarmUp == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\n\tp50\tp99\tp99.9\tthe floor's\tlate\ta CPU-second\tfirst time\tover the limit")
	for _, row := range [][2]string{{"the whole run", ""}, {fmt.Sprintf("after %g s", r.WarmUp), warm}} {
		fmt.Fprint(table, row[0])
		for _, figure := range []string{"p50", "p99", "p99.9", "floor.p99.9", "late", "per_cpu_second", "first_time", "over_share"} {
			fmt.Fprint(table, "\t", r.Text(scoped(row[1], figure)))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}

// Scopes names the regions, and then the floor if it was measured.
func (r *Report) Scopes() (names []string) {
	for _, region := range r.Regions {
		names = append(names, region.Name)
	}
	if r.Floor != nil {
		names = append(names, floor)
	}
	return names
}

// Outcome says in a word how the bar fared.
func (b Bar) Outcome() string {
	switch {
	case b.Met:
		return "met"
	case b.Binds:
		return "MISSED"
	}
	return "waived"
}
