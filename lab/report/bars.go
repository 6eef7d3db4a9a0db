package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// printBars writes lines of cells for a tabwriter. A bar on a tenant with a name like "row/column"
// is a cell of a table, unless another has taken that cell. Every other bar has a line to itself.
func printBars(w io.Writer, bars []Bar) {
	var rows, columns []string
	cells, missed := map[[2]string]string{}, 0
	for _, b := range bars {
		c, _ := b.Bar.Parse() // the scenario is valid
		tenant, figure, _ := strings.Cut(c.Figure, ".")
		row, column, inTable := strings.Cut(tenant, "/")
		row += placeAndSpan(figure)
		if !inTable || cells[[2]string{row, column}] != "" {
			fmt.Fprintf(w, "%s\t%s\t%s\n", b.Outcome(), b.Bar, b.Got)
			continue
		}
		cell := fmt.Sprintf("%s (%s)", strings.TrimSuffix(b.Got, "%"), strings.TrimSuffix(c.Against, "%"))
		if !b.Met {
			cell, missed = cell+" !", missed+1
		}
		cells[[2]string{row, column}] = cell
		rows, columns = appendNew(rows, row), appendNew(columns, column)
	}
	if len(cells) == 0 {
		return
	}
	fmt.Fprintf(w, "\ngot (bar)\t%s\n", strings.Join(columns, "\t"))
	for _, row := range rows {
		line := []string{row}
		for _, column := range columns {
			line = append(line, cells[[2]string{row, column}])
		}
		fmt.Fprintln(w, strings.Join(line, "\t"))
	}
	fmt.Fprintf(w, "%d of these %d bars were missed, and are marked with a !\n", missed, len(cells))
}

// placeAndSpan returns the parts of a tenant's figure that say which of its calls are meant, as in " away @10s..".
func placeAndSpan(figure string) (label string) {
	figure, span, hasSpan := strings.Cut(figure, "@")
	if place, _, _ := strings.Cut(figure, "."); place == atHome || place == away {
		label += " " + place
	}
	if hasSpan {
		label += " @" + span
	}
	return label
}

func appendNew(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}
