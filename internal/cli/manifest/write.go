package manifest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// Write writes a manifest as files under a folder, and returns how many. The same manifest always gives the same bytes.
// It writes none unless each reads back as what it stands for.
func Write(dir string, m Manifest) (files int, _ error) {
	var parts []Manifest
	var paths []string
	if len(m.Plans) > 0 {
		parts, paths = append(parts, Manifest{Plans: m.Plans}), append(paths, "plans.yaml")
	}
	if len(m.Issuers) > 0 {
		parts, paths = append(parts, Manifest{Issuers: m.Issuers}), append(paths, "issuers.yaml")
	}
	for i, s := range m.Tenants {
		parts, paths = append(parts, Manifest{Tenants: m.Tenants[i : i+1]}), append(paths, pathOf(s.ID))
	}
	texts, faults := make([][]byte, len(parts)), make([]error, len(parts))
	InParallel(len(parts), func(i int) {
		if texts[i], faults[i] = (&writer{}).checkedText(parts[i]); faults[i] != nil {
			texts[i], faults[i] = (&writer{quotesAll: true}).checkedText(parts[i])
		}
	})
	if i := slices.IndexFunc(faults, func(err error) bool { return err != nil }); i >= 0 {
		return 0, fmt.Errorf("%s cannot be written: %w", paths[i], faults[i])
	}
	if err := os.MkdirAll(filepath.Join(dir, tenantsFolder), 0o777); err != nil {
		return 0, err
	}
	InParallel(len(parts), func(i int) { faults[i] = os.WriteFile(filepath.Join(dir, paths[i]), texts[i], 0o666) })
	return len(parts), cmp.Or(faults...)
}

const tenantsFolder = "tenants"

// fitForAName matches the ids that every file system keeps apart, and that Find does not pass over.
var fitForAName = regexp.MustCompile(`^[a-z0-9][a-z0-9_.-]{0,99}$`)

var unfitForAName = regexp.MustCompile(`[^a-zA-Z0-9_-]+`)

func pathOf(tenant string) string {
	if tenant == "" {
		return "all-tenants.yaml"
	}
	name := tenant
	if !fitForAName.MatchString(name) {
		name = fmt.Sprintf("%.60s+%.16s", unfitForAName.ReplaceAllString(name, "_"), policy.HashKey([]byte(tenant)))
	}
	return filepath.Join(tenantsFolder, name+".yaml")
}

// A writer makes the text of one file, as a person would write it. The library's encoder changes the white space of some strings.
type writer struct {
	bytes.Buffer
	quotesAll bool // for a rule that YAML can hold in no other way
}

func (w *writer) checkedText(m Manifest) ([]byte, error) {
	w.plans(m.Plans)
	for i, issuer := range m.Issuers {
		w.heading(i, "issuers:")
		fmt.Fprintf(w, "  %s:\n", scalar(issuer.Id))
		for _, field := range fields(issuer, "id") {
			fmt.Fprintf(w, "    %s\n", field)
		}
	}
	for _, s := range m.Tenants {
		w.tenant(s)
	}
	read, err := parse(w.Bytes())
	if err != nil {
		return nil, err
	}
	if steps := append(diffFile(m, read), diffFile(read, m)...); len(steps) > 0 {
		return nil, errors.New(steps[0].Name + " would not be read back as it is")
	}
	return w.Bytes(), nil
}

// heading writes a line before the first item of a list.
func (w *writer) heading(item int, line string) {
	if item == 0 {
		fmt.Fprintln(w, line)
	}
}

func (w *writer) plans(plans []*tollgatev1.Plan) {
	for i, p := range plans {
		w.heading(i, "plans:")
		fmt.Fprintf(w, "  %s:\n", scalar(p.Id))
		for _, field := range fields(p, "id", "limits") {
			fmt.Fprintf(w, "    %s\n", field)
		}
		if w.limits("    ", p.Limits); len(p.Limits) == 0 {
			fmt.Fprintln(w, "    limits: {}")
		}
	}
}

func (w *writer) tenant(s State) {
	fmt.Fprintf(w, "tenant: %s\n", scalar(cmp.Or(s.ID, Everyone)))
	if t := s.Tenant; t != nil { // a file that left these out would let them drift
		fmt.Fprintf(w, "plan: %s\nhome: %s\nparent: %s\n", scalar(t.GetPlan()), scalar(t.GetHome()), scalar(t.GetParent()))
		for _, field := range fields(t, "id", "plan", "home", "parent", "suspended") {
			fmt.Fprintln(w, field)
		}
	}
	for _, isShadow := range []bool{false, true} {
		for i, r := range slices.DeleteFunc(slices.Clone(s.Rules), func(r *tollgatev1.Rule) bool { return r.Shadow != isShadow }) {
			w.heading(i, map[bool]string{false: "rules:", true: "shadow_rules:"}[isShadow])
			if text := strings.TrimSpace(r.Cedar); w.quotesAll {
				fmt.Fprintf(w, "  %s: %s\n", scalar(r.Id), quoted(text))
			} else {
				fmt.Fprintf(w, "  %s: |\n    %s\n", scalar(r.Id), strings.ReplaceAll(text, "\n", "\n    "))
			}
		}
	}
	w.limits("", s.Limits)
}

func (w *writer) limits(indent string, limits []*tollgatev1.Limit) {
	for i, l := range limits {
		w.heading(i, indent+"limits:")
		terms := []string{fmt.Sprint("limit: ", l.Limit)}
		if l.CalendarMonth {
			terms = append(terms, "window: month")
		} else if l.Open {
			terms = append(terms, "window: "+open)
		} else if l.Forever {
			terms = append(terms, "window: "+forever)
		} else if l.WindowSeconds > 0 {
			terms = append(terms, "window: "+windowText(time.Duration(l.WindowSeconds)*time.Second))
		}
		terms = append(terms, fields(l, "tenant", "name", "plan", "limit", "window_seconds", "calendar_month", "forever", "open")...)
		fmt.Fprintf(w, "%s  %s: {%s}\n", indent, scalar(l.Name), strings.Join(terms, ", "))
	}
}

// fields returns "name: value" for each field of a message that is set, but for some. Files name them as the API does.
func fields(m proto.Message, but ...protoreflect.Name) (lines []string) {
	message := m.ProtoReflect()
	all := message.Descriptor().Fields()
	for i := range all.Len() {
		field := all.Get(i)
		if !message.Has(field) || slices.Contains(but, field.Name()) {
			continue
		}
		text := func(v protoreflect.Value) string {
			switch field.Kind() {
			case protoreflect.StringKind:
				return scalar(v.String())
			case protoreflect.MessageKind:
				return "{" + strings.Join(fields(v.Message().Interface()), ", ") + "}"
			}
			return v.String()
		}
		value := message.Get(field)
		if !field.IsList() {
			lines = append(lines, fmt.Sprintf("%s: %s", field.Name(), text(value)))
			continue
		}
		items := make([]string, value.List().Len())
		for n := range items {
			items[n] = text(value.List().Get(n))
		}
		lines = append(lines, fmt.Sprintf("%s: [%s]", field.Name(), strings.Join(items, ", ")))
	}
	return lines
}

var (
	plainWord    = regexp.MustCompile(`^[A-Za-z/][\w./-]*$`)
	reservedWord = regexp.MustCompile(`(?i)^(null|true|false|yes|no|on|off|y|n)$`)
)

func scalar(text string) string {
	if plainWord.MatchString(text) && !reservedWord.MatchString(text) {
		return text
	}
	return quoted(text)
}

// quoted writes a string as JSON does, which YAML reads alike.
func quoted(text string) string {
	var b strings.Builder
	out := json.NewEncoder(&b)
	out.SetEscapeHTML(false)
	_ = out.Encode(text) // a string, into memory
	return strings.TrimSuffix(b.String(), "\n")
}
