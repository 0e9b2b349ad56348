package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func init() {
	r := remote{pinned: true}
	var by string
	var most int
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show who causes the load, and where",
		Long: `Shows the calls, bytes and refusals of the last five seconds on all servers, by subject or by place.
The heaviest come first, and 2 KiB weighs as much as a call. A name with no {tag} is a place of its own.
A busy server counts a sample of its calls, so only the heavy rows are close. It needs an administrator's token.`,
		Example: "  theseus top\n  theseus top --by place --json",
		Args: cobra.MatchAll(operands(0, 0), func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("by") && by != "subject" && by != "place" {
				return fmt.Errorf("--by must be subject or place, not %q", by)
			} else if most < 1 {
				return errors.New("--rows must be 1 or more")
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&by, "by", "", "subject or place (default: subject, unless the callers have no tokens)")
	cmd.Flags().IntVar(&most, "rows", 20, "how many rows to show, up to 50")
	r.call(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		top, err := c.Top(ctx)
		if err != nil {
			return err
		}
		view := topView{By: "subject", Rows: top.Subjects, Servers: top.Servers, Total: top.Total, Missing: top.Missing}
		if by == "place" || by == "" && len(top.Subjects) == 0 && len(top.Places) > 0 {
			view.By, view.Rows = "place", top.Places
		}
		view.Rows = view.Rows[:min(len(view.Rows), most)]
		return r.report(view, "%s", view)
	})
}

type topView struct {
	By      string           `json:"by"`
	Servers int              `json:"servers"`
	Total   client.Load      `json:"total"`
	Rows    []client.LoadRow `json:"rows"`
	Missing []string         `json:"missing"`
}

// String puts names last, so that none can pass for a figure or for the total.
func (v topView) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Servers counted: %d. In all: %.1f calls, %.0f bytes and %.1f refusals a second.\n", v.Servers, v.Total.Calls, v.Total.Bytes, v.Total.Refusals)
	if len(v.Missing) > 0 {
		fmt.Fprintf(&text, "Left out, as silent or of an older release: %s.\n", strings.Join(v.Missing, ", "))
	}
	if len(v.Rows) == 0 {
		if v.By == "subject" && v.Total.Calls > 0 {
			text.WriteString("These callers have no tokens, and so no subjects. Try --by place.\n")
		}
		return text.String()
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nCALLS/S\tBYTES/S\tREFUSALS/S\t%s\n", map[string]string{"subject": "SUBJECT", "place": "SPACE\tPLACE"}[v.By])
	for _, row := range v.Rows {
		name := printable(row.Name)
		if v.By == "place" {
			name = printable(cmp.Or(row.Space, space.Default)) + "\t" + name
		}
		fmt.Fprintf(table, "%.1f\t%.0f\t%.1f\t%s\n", row.Calls, row.Bytes, row.Refusals, name)
	}
	_ = table.Flush() // a Builder doesn't fail
	return text.String()
}
