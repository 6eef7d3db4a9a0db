package envoyfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/textfile"
)

// This file reads values from YAML's nodes, which know their lines. It does not use config.Decode, which stops at the first
// fault, and reads `yes` and `010` otherwise than the service does for which the files were written.

// mostFaults is how many are worth reading.
const mostFaults = 100

type place struct {
	path string
	line int
}

func (p place) String() string { return fmt.Sprintf("%s:%d", p.path, p.line) }

// remarks collects what is wrong with some files. A method that meets a fault notes it, and returns a zero value.
// Each takes nil for a node that is left out.
type remarks struct {
	path          string // of the file that is being read
	faults, notes []string
	met           int             // faults, with those that an alias repeats
	said          map[string]bool // the faults and the notes
}

func (r *remarks) placeOf(n *yaml.Node) place { return place{r.path, n.Line} }

func (r *remarks) say(list *[]string, text string) {
	if r.said == nil {
		r.said = map[string]bool{}
	}
	if !r.said[text] {
		r.said[text], *list = true, append(*list, text)
	}
}

func (r *remarks) fault(n *yaml.Node, format string, args ...any) {
	r.met++
	r.say(&r.faults, fmt.Sprintf("%s: %s", r.placeOf(n), fmt.Sprintf(format, args...)))
}

// yamlFault notes an error of the library's, at its own line if it has one. Given the file's text, it quotes that line.
func (r *remarks) yamlFault(n *yaml.Node, err error, text []byte) {
	if cause, ok := errors.AsType[*yaml.LoadError](err); ok {
		n, err = &yaml.Node{Line: cmp.Or(cause.Mark.Line, n.Line)}, errors.New(cause.Message)
	}
	if lines := bytes.Split(text, []byte("\n")); text != nil && n.Line <= len(lines) {
		err = fmt.Errorf("%w, in %.60q", err, lines[n.Line-1])
	}
	r.fault(n, "%v", config.BlameFalseSpace(text, err))
}

func (r *remarks) note(n *yaml.Node, format string, args ...any) {
	r.say(&r.notes, fmt.Sprintf("%s: %s", r.placeOf(n), fmt.Sprintf(format, args...)))
}

func (r *remarks) isHopeless() bool { return r.met >= mostFaults }

func (r *remarks) err() error {
	if len(r.faults) == 0 {
		return nil
	} else if r.isHopeless() {
		return errors.New(strings.Join(r.faults, "\n") + "\nthere may be more")
	}
	return errors.New(strings.Join(r.faults, "\n"))
}

// parse returns the body of the file's one document, or nil.
func (r *remarks) parse() (body *yaml.Node) {
	text, err := textfile.ReadFile(r.path)
	if err != nil {
		r.say(&r.faults, err.Error())
		return nil
	}
	for documents := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := documents.Decode(&document); {
		case err == io.EOF && body == nil:
			r.fault(&yaml.Node{Line: 1}, "the file is empty")
			return nil
		case err == io.EOF:
			return body
		case err != nil:
			r.yamlFault(&yaml.Node{Line: 1}, err, text)
			return nil
		case len(document.Content) == 0 || resolved(document.Content[0]) == nil:
		case body != nil:
			r.fault(document.Content[0], "the service reads only a file's first document: move this one to a file of its own, or delete it")
		default:
			body = document.Content[0]
		}
	}
}

// resolved follows an alias, and returns nil for null.
func resolved(n *yaml.Node) *yaml.Node {
	if n != nil && n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	if n == nil || n.ShortTag() == "!!null" {
		return nil
	}
	return n
}

// mapping returns the values of a map, with those that it merges in. A value that is null is nil.
func (r *remarks) mapping(n *yaml.Node) map[string]*yaml.Node {
	var values map[string]yaml.Node
	if target := resolved(n); target == nil || target.Kind != yaml.MappingNode {
		r.fault(n, "write names with their values here, as in name: value")
		return nil
	} else if err := target.Decode(&values); err != nil {
		r.yamlFault(n, err, nil)
		return nil
	}
	fields := map[string]*yaml.Node{}
	for name, value := range values {
		fields[name] = resolved(&value)
	}
	return fields
}

// fields is mapping, for a map that may have only some names.
func (r *remarks) fields(n *yaml.Node, known ...string) map[string]*yaml.Node {
	fields := r.mapping(n)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if slices.Contains(known, name) {
			continue
		}
		at, entries := n, resolved(n).Content
		for i := 0; i < len(entries); i += 2 {
			if entries[i].Value == name {
				at = entries[i]
			}
		}
		r.fault(at, "%.40q has no meaning here, where there can be %s", name, strings.Join(known, ", "))
	}
	return fields
}

func (r *remarks) list(n *yaml.Node) []*yaml.Node {
	if n == nil {
		return nil
	} else if n.Kind != yaml.SequenceNode {
		r.fault(n, "write a list here, with a dash before each item")
		return nil
	}
	return n.Content
}

// text returns a scalar as it was written, even if it looks like a number.
func (r *remarks) text(n *yaml.Node) string {
	if n == nil {
		return ""
	} else if n.Kind != yaml.ScalarNode {
		r.fault(n, "write one value here, and put it in quotes if it has brackets or a colon")
	}
	return n.Value
}

func (r *remarks) flag(n *yaml.Node) (is bool) {
	if n != nil && n.Decode(&is) != nil {
		r.fault(n, "%.40q is not true or false", n.Value)
	}
	return is
}

func (r *remarks) number(n *yaml.Node) (number uint32) {
	if n != nil && (n.ShortTag() != "!!int" || n.Decode(&number) != nil) {
		r.fault(n, "%.40q is not a whole number from 0 to %d, with no quotes", n.Value, uint32(math.MaxUint32))
	}
	return number
}
