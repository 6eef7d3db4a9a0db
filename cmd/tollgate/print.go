package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/manifest"
)

// An object is a JSON object of our own making. As in the API, versions are strings.
type object = map[string]any

// print writes v if the user asked for JSON, and otherwise the text.
func (c *cli) print(v any, format string, args ...any) error {
	if c.json {
		return printJSON(v)
	}
	_, err := fmt.Println(visible(fmt.Sprintf(format, args...)))
	return err
}

func printJSON(v any) error { return writeJSON(os.Stdout, v) }

func writeJSON(w io.Writer, v any) error {
	if m, ok := v.(proto.Message); ok {
		v = asJSON(m)
	}
	var line strings.Builder
	out := json.NewEncoder(&line)
	out.SetEscapeHTML(false)
	if err := out.Encode(v); err != nil {
		return err
	}
	_, err := io.WriteString(w, visible(line.String()))
	return err
}

// visible spells out the characters that would steer a terminal or reorder a line. Tenants write rules, and callers
// write paths, and neither may hide anything from an operator. The escapes are JSON's, so JSON keeps its meaning.
func visible(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > '~' || r < ' ' && r != '\n' }) {
		return text
	}
	var shown strings.Builder
	for _, r := range strings.ReplaceAll(text, "\r\n", "\n") {
		if r != '\n' && r != '\t' && (unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)) {
			fmt.Fprintf(&shown, `\u%04x`, r)
		} else {
			shown.WriteRune(r)
		}
	}
	return shown.String()
}

// asJSON returns a message as the admin API would, with its zero values spelt out.
func asJSON(m proto.Message) json.RawMessage {
	b, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m) // a failure leaves null
	return b
}

func (c *cli) printSaved(version uint64, what string, more object) error {
	answer := object{"outcome": adminclient.Saved, "version": fmt.Sprint(version)}
	maps.Copy(answer, more)
	c.warn(answer, c.warnings)
	return c.print(answer, "saved at version %d: %s", version, what)
}

// warn shows warnings on standard error, and adds them to the answer that --json prints.
func (c *cli) warn(answer object, warnings []string) {
	for _, w := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", visible(w))
		answer["warnings"] = warnings
	}
}

// printSecret shows a secret, alone on standard output so that a script can catch it.
func (c *cli) printSecret(version uint64, what, name, secret string, more object) error {
	if c.json {
		more[name] = secret
		return c.printSaved(version, what, more)
	}
	c.warn(more, c.warnings)
	fmt.Fprintf(os.Stderr, "saved at version %d: %s\nCopy the %s now. It is kept nowhere, and cannot be shown again.\n", version, what, name)
	_, err := fmt.Println(secret)
	return err
}

func (c *cli) printError(err error) {
	message, advice := err.Error(), ""
	answer := object{}
	if e, ok := errors.AsType[*connect.Error](err); ok {
		message, answer["code"] = strings.Replace(message, e.Error(), e.Message(), 1), e.Code().String()
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
			advice = "Is a keeper running at " + c.address + "? Name one, or several, with --admin or TOLLGATE_ADMIN."
		} else if strings.Contains(message, "unknown authority") {
			advice = "Name the cluster's ca.pem with --ca or TOLLGATE_CA."
		}
	}
	if w, ok := errors.AsType[*adminclient.WriteError](err); ok {
		answer["outcome"] = w.Outcome
		if w.Outcome == adminclient.Rejected {
			advice = strings.TrimSpace("Nothing changed. " + advice)
		} else if advice = "It may be saved, now or later. It is safe to run the command again"; c.id != "" {
			advice, answer["id"] = advice+", with --id "+c.id, c.id
		}
	}
	answer["error"] = message
	if c.json {
		printJSON(answer)
	}
	fmt.Fprintln(os.Stderr, visible(strings.TrimSpace("tollgate: "+message+"\n"+advice)))
}

// A table aligns its rows on standard output when flushed.
type table struct {
	cells *tabwriter.Writer
	out   *bufio.Writer
}

func (t table) Flush() error { return errors.Join(t.cells.Flush(), t.out.Flush()) }

func newTable(header ...any) table {
	out := bufio.NewWriterSize(os.Stdout, 64<<10)
	t := table{tabwriter.NewWriter(out, 0, 0, 3, ' ', 0), out}
	if len(header) > 0 {
		t.row(header...)
	}
	return t
}

func (t table) row(cells ...any) { writeRow(t.cells, cells) }

func writeRow(w io.Writer, cells []any) {
	line := make([]string, len(cells))
	for i, cell := range cells {
		line[i] = strings.Join(strings.Fields(visible(fmt.Sprint(cell))), " ")
	}
	fmt.Fprintln(w, strings.TrimRight(strings.Join(line, "\t"), "\t"))
}

// printList writes a list as it arrives, as JSON lines or a table. It stops after most items, unless that is zero.
// row is called for several items at once.
func printList[Item proto.Message](c *cli, list adminclient.List[Item], most int, header []any, row func(Item) []any) error {
	t := newTable()
	to := io.Writer(t.cells)
	if c.json {
		to = t.out
	}
	var batch []Item
	flush := func() error {
		lines := make([]bytes.Buffer, len(batch))
		manifest.InParallel(len(batch), func(i int) {
			if c.json {
				_ = writeJSON(&lines[i], batch[i]) // a message, into memory
			} else {
				writeRow(&lines[i], row(batch[i]))
			}
		})
		for i := range lines {
			lines[i].WriteTo(to)
		}
		batch = batch[:0]
		return t.Flush()
	}
	n := 0
	for item, err := range list {
		if err != nil {
			_ = flush() // the list's failure says more
			return err
		} else if n == 0 && !c.json {
			t.row(header...)
		}
		if batch, n = append(batch, item), n+1; n == most {
			break
		} else if len(batch) == 1000 {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if n == 0 && !c.json {
		fmt.Fprintln(os.Stderr, "none")
	}
	return flush()
}

func when(t *timestamppb.Timestamp) string {
	if t == nil {
		return "never"
	}
	return t.AsTime().Format(time.RFC3339)
}

func pick(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

func indent(prefix, text string) string {
	return prefix + strings.ReplaceAll(visible(strings.TrimSpace(text)), "\n", "\n"+prefix)
}
