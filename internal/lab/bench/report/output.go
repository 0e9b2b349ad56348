package report

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
)

// Print writes the tables, and last a line that sums up the run.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "\n%s (latencies in ms)\n\n", r.heading())
	r.latencyTable().print(out)
	if len(r.Rooms) > 0 {
		r.roomTable().print(out)
	}
	if len(r.Commits) > 0 {
		r.commitTable().print(out)
	}
	if len(r.Events) > 0 {
		r.eventTable().print(out)
	}
	r.windowTable().print(out)
	r.facts().print(out)
	for _, warning := range r.Warnings {
		fmt.Fprintf(out, "WARNING: %s\n", warning)
	}
	for _, problem := range r.Verdict.Problems {
		fmt.Fprintf(out, "PROBLEM: %s\n\n", problem)
	}
	fmt.Fprintln(out, r.Verdict)
	verdict := "PASS"
	if !r.Verdict.OK {
		verdict = "FAIL"
	}
	fmt.Fprintf(out, "%s %s: %.0f ops/s, p50 %v ms, p99 %v ms, worst window %v ms, %d failed, %d violations, %.0f µs CPU/op\n", verdict, r.Workload.Name,
		r.Succeeded, r.Overall.P50, r.Overall.P99, r.Overall.WorstWindow, r.Overall.Failed, r.Verdict.Violations, r.Cost.CPUPerOp)
}

func (t table) print(out io.Writer) {
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if t.Head != nil {
		fmt.Fprintln(columns, strings.Join(t.Head, "\t"))
	}
	for _, row := range t.Rows {
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	fmt.Fprintln(columns)
	columns.Flush()
}

// SaveJSON writes the whole report, with the plots' points.
func (r *Report) SaveJSON(path string) error {
	text, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// SaveSVG writes each plot into a folder, as a file that a document can embed.
func (r *Report) SaveSVG(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, plot := range r.Plots {
		if err := os.WriteFile(filepath.Join(dir, plot.Name+".svg"), []byte(r.svg(plot)), 0o644); err != nil {
			return err
		}
	}
	return nil
}

//go:embed page.html
var page string

// SaveHTML writes a page that needs no other file and no script.
func (r *Report) SaveHTML(path string) error {
	var plots []template.HTML
	for _, plot := range r.Plots {
		plots = append(plots, template.HTML(r.svg(plot)))
	}
	var out bytes.Buffer
	err := template.Must(template.New("page").Parse(page)).Execute(&out, map[string]any{
		"Report": r, "Heading": r.heading(), "Plots": plots,
		"Facts": r.facts(), "Latencies": r.latencyTable(), "Rooms": r.roomTable(), "Commits": r.commitTable(), "Events": r.eventTable(), "Servers": r.serverTable(),
		"Windows": r.windowTable(),
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}
