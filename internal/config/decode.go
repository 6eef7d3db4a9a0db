package config

import (
	"bytes"
	"cmp"
	"encoding"
	"fmt"
	"maps"
	"math/big"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"

	"github.com/tollgate/tollgate/internal/sys/textfile"
)

// Decode reads one YAML document into v, and refuses whatever it would have to ignore.
//
// What a scalar means depends on where it goes, and not on what it looks like. A string is the text that was
// written, so 000123 and 1.10 stay as they are. A number is decimal unless it begins with 0x, 0o or 0b, and is never rounded.
// A field that is null counts as left out, unless it has the tag `null:"refuse"`, which is for names that could be "null".
func Decode(source []byte, v any) error {
	text, err := textfile.Decode(source)
	if err != nil {
		return err
	}
	if err = decodeText(string(text), v); err == nil {
		return nil
	}
	return BlameFalseSpace(text, err)
}

// BlameFalseSpace adds a likely cause to an error about some YAML, if that has a character which only looks like a space.
func BlameFalseSpace(text []byte, err error) error {
	if at := falseSpace.FindIndex(text); at != nil {
		line := 1 + bytes.Count(text[:at[0]], []byte{'\n'})
		return fmt.Errorf("line %d has a tab or a no-break space where YAML wants plain spaces, which may be the cause of this: %w", line, err)
	}
	return err
}

// falseSpace matches what looks like the space of an indent, or that after a name, and is not.
var falseSpace = regexp.MustCompile(`(?m)^ *[\t\x{a0}]|:\x{a0}`)

func decodeText(text string, v any) error {
	tokens, err := onlyDocument(lexer.Tokenize(text))
	if err != nil {
		return err
	}
	parsed, err := parser.Parse(tokens, 0)
	if err != nil {
		return err
	}
	for _, document := range parsed.Docs {
		if document.Body == nil {
			continue
		}
		body, err := anchors{}.retype(document.Body, reflect.TypeOf(v))
		if err != nil || body.Type() == ast.NullType {
			return err
		}
		return yaml.NodeToValue(body, v, yaml.Strict())
	}
	return nil
}

// onlyDocument returns the tokens of a file's one document, without the directives and markers around it.
// The decoder would skip every document but the first, and panics on a tag where it expects a list.
func onlyDocument(all token.Tokens) (document token.Tokens, _ error) {
	var end *token.Token // the marker that ended the document
	directiveLine, inBlock := 0, false
	for _, t := range all {
		switch {
		case t.Type == token.CommentType, t.Position.Line == directiveLine:
		case t.Type == token.DirectiveType && len(document) == 0:
			directiveLine = t.Position.Line
		case t.Type == token.DocumentHeaderType, t.Type == token.DocumentEndType:
			if len(document) > 0 {
				end = t
			}
		case end != nil, t.Type == token.TagType:
			return nil, faultAt(cmp.Or(end, t), "write one document, with no tags")
		default:
			if !inBlock {
				reread(t)
			}
			document, inBlock = append(document, t), t.Type == token.LiteralType || t.Type == token.FoldedType
		}
	}
	return document, nil
}

var (
	lineBreaks = regexp.MustCompile(`[ \t]*\n[ \t\n]*`)
	anySpace   = strings.NewReplacer(" ", "", "\t", "", "\n", "")
)

// reread gives a scalar in single quotes, or in none, the white space that was written. The library drops a tab inside
// a line, and some of the spaces in a scalar of several lines.
func reread(t *token.Token) {
	text := strings.Trim(t.Origin, " \t\n")
	if !strings.ContainsAny(text, "\t\n") || t.Type == token.DoubleQuoteType {
		return
	}
	if t.Type == token.SingleQuoteType {
		text = strings.ReplaceAll(strings.TrimSuffix(strings.TrimPrefix(text, "'"), "'"), "''", "'")
	}
	text = lineBreaks.ReplaceAllStringFunc(text, func(gap string) string {
		return cmp.Or(strings.Repeat("\n", strings.Count(gap, "\n")-1), " ")
	})
	if text != t.Value && anySpace.Replace(text) == anySpace.Replace(t.Value) {
		if t.Value = text; t.Type != token.SingleQuoteType {
			t.Type = token.StringType // with its tab, it is no number or truth value
		}
	}
}

func faultAt(t *token.Token, advice string) error {
	return fmt.Errorf("[%d:%d] %q: %s", t.Position.Line, t.Position.Column, t.Value, advice)
}

// faultIn is faultAt for a value, and names its setting too.
func faultIn(n ast.Node, advice string) error {
	t := n.GetToken()
	setting := strings.TrimLeft(n.GetPath(), "$.")
	if _, isScalar := n.(ast.ScalarNode); isScalar {
		setting += fmt.Sprintf(" is %q", t.Value)
	}
	return fmt.Errorf("[%d:%d] %s: %s", t.Position.Line, t.Position.Column, strings.TrimPrefix(setting, " is "), advice)
}

// formOf says how to write a value of some type.
func formOf(t reflect.Type) string {
	switch {
	case t == reflect.TypeFor[time.Duration]():
		return "write a time with its unit, as in 5s or 250ms"
	case t == reflect.TypeFor[netip.Prefix]():
		return "write a network, as in 10.0.0.0/8, or 10.0.0.1/32 for one address"
	case t.Kind() == reflect.Bool:
		return "write true or false"
	case isNumber(t):
		return "write a number, such as 600"
	case t.Kind() == reflect.String:
		return "write one value, and put it in quotes if it has brackets or a colon"
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		return "write a list, as in [a, b]"
	}
	return "write names with their values, as in {name: value}"
}

// anchors holds the nodes that aliases may name, as they were written.
type anchors map[string]anchored

// An anchored node keeps the anchors that came before it, so that an alias in it can never lead back to it.
type anchored struct {
	node   ast.Node
	before anchors
}

// retype returns a copy of a node in which each scalar has the type that it will be decoded into. The library
// would guess a type from the text, and then convert. Aliases are written out, since one value may serve two types.
func (a anchors) retype(node ast.Node, into reflect.Type) (ast.Node, error) {
	for into.Kind() == reflect.Pointer {
		into = into.Elem()
	}
	switch n := node.(type) {
	case *ast.AnchorNode:
		target := anchored{n.Value, maps.Clone(a)}
		value, err := a.retype(n.Value, into)
		a[n.Name.GetToken().Value] = target
		return value, err
	case *ast.AliasNode:
		target, ok := a[n.Value.GetToken().Value]
		if !ok {
			return nil, faultAt(n.Value.GetToken(), "no anchor before this alias has that name")
		}
		return maps.Clone(target.before).retype(target.node, into)
	case *ast.MappingKeyNode:
		return a.retype(n.Value, into)
	case *ast.MappingNode:
		return a.retypeMapping(n, into)
	case *ast.SequenceNode:
		if into.Kind() != reflect.Slice && into.Kind() != reflect.Array {
			return misfit(n, into)
		}
		return a.retypeSequence(n, into.Elem())
	case *ast.NullNode, *ast.LiteralNode:
		if literal, ok := n.(*ast.LiteralNode); ok && isNumber(into) {
			return retypeNumber(literal.Value, into)
		}
		return n, nil
	case ast.ScalarNode:
		return retypeScalar(n, into)
	}
	return node, nil
}

func retypeScalar(n ast.ScalarNode, into reflect.Type) (ast.Node, error) {
	t := n.GetToken()
	switch {
	case isNumber(into):
		return retypeNumber(n, into)
	case into.Kind() == reflect.Bool && slices.Contains([]string{"true", "True", "TRUE", "false", "False", "FALSE"}, t.Value):
		return ast.Bool(t), nil
	case into.Kind() != reflect.String && !readsItself(into):
		return misfit(n, into)
	}
	var err error // the decoder's would not say where the value is
	switch into {
	case reflect.TypeFor[time.Duration]():
		_, err = time.ParseDuration(t.Value)
	case reflect.TypeFor[netip.Prefix]():
		_, err = netip.ParsePrefix(t.Value)
	}
	if err != nil {
		return nil, faultIn(n, formOf(into))
	}
	return ast.String(t), nil
}

// misfit refuses a node of another shape than its type has, unless that type takes any or judges for itself.
func misfit(n ast.Node, into reflect.Type) (ast.Node, error) {
	if _, judges := reflect.New(into).Interface().(yaml.InterfaceUnmarshaler); judges || into.Kind() == reflect.Interface {
		return n, nil
	}
	return nil, faultIn(n, formOf(into))
}

// retypeMember is retype for a key or a value of a map, or a member of a list. None of those can be left out, so null is a name there.
func (a anchors) retypeMember(node ast.Node, into reflect.Type) (ast.Node, error) {
	node, err := a.retype(node, into)
	if err != nil || node.Type() != ast.NullType || into.Kind() != reflect.String {
		return node, err
	} else if node.GetToken().Type == token.ImplicitNullType {
		at := node.GetToken().Position
		return nil, fmt.Errorf(`[%d:%d] a value is missing: write "" if it is meant to be empty`, at.Line, at.Column)
	}
	return ast.String(node.GetToken()), nil
}

func (a anchors) retypeSequence(n *ast.SequenceNode, member reflect.Type) (_ ast.Node, err error) {
	sequence := *n
	sequence.Values = make([]ast.Node, len(n.Values))
	for i, value := range n.Values {
		if sequence.Values[i], err = a.retypeMember(value, member); err != nil {
			return nil, err
		}
	}
	return &sequence, nil
}

func (a anchors) retypeMapping(n *ast.MappingNode, into reflect.Type) (ast.Node, error) {
	if into.Kind() != reflect.Map && into.Kind() != reflect.Struct {
		return misfit(n, into)
	}
	mapping := *n
	mapping.Values = nil
	var merged []ast.Node
	for _, written := range n.Values {
		entry := *written
		if err := a.retypeEntry(&entry, into); err != nil {
			return nil, err
		}
		if several, isList := entry.Value.(*ast.SequenceNode); !entry.Key.IsMergeKey() {
			mapping.Values = append(mapping.Values, &entry)
		} else if isList {
			merged = append(merged, several.Values...)
		} else {
			merged = append(merged, entry.Value)
		}
	}
	return &mapping, merge(&mapping, merged)
}

// merge gives a map the entries of others whose keys it lacks. The library would let the later entry win, or refuse both.
func merge(into *ast.MappingNode, others []ast.Node) error {
	has := map[string]bool{}
	for _, entry := range into.Values {
		has[entry.Key.GetToken().Value] = true
	}
	for _, other := range others {
		from, ok := other.(*ast.MappingNode)
		if !ok {
			return faultIn(other, "merge names with their values, as in <<: {name: value}")
		}
		for _, entry := range from.Values {
			if key := entry.Key.GetToken().Value; !has[key] {
				has[key], into.Values = true, append(into.Values, entry)
			}
		}
	}
	return nil
}

func (a anchors) retypeEntry(entry *ast.MappingValueNode, into reflect.Type) (err error) {
	if entry.Key.IsMergeKey() {
		if several, ok := entry.Value.(*ast.SequenceNode); ok {
			entry.Value, err = a.retypeSequence(several, into)
		} else {
			entry.Value, err = a.retype(entry.Value, into)
		}
		return err
	}
	keyType := reflect.TypeFor[string]()
	if into.Kind() == reflect.Map {
		keyType = into.Key()
	}
	key, err := a.retypeMember(entry.Key, keyType)
	if err != nil {
		return err
	}
	scalar, ok := key.(ast.MapKeyNode)
	if !ok {
		return faultAt(key.GetToken(), "a key must be a name")
	}
	entry.Key = scalar
	if into.Kind() == reflect.Map {
		entry.Value, err = a.retypeMember(entry.Value, into.Elem())
		return err
	}
	field, ok := fieldNamed(into, key.GetToken().Value)
	if !ok {
		return &yaml.UnknownFieldError{Message: fmt.Sprintf("unknown field %q", key.GetToken().Value), Token: key.GetToken()}
	}
	if entry.Value, err = a.retype(entry.Value, field.Type); err != nil {
		return err
	}
	if t := entry.Value.GetToken(); t.Type == token.NullType && field.Tag.Get("null") == "refuse" {
		return faultAt(t, "put it in quotes if it is a name, and otherwise leave "+key.GetToken().Value+" out")
	}
	return nil
}

func fieldNamed(section reflect.Type, name string) (reflect.StructField, bool) {
	for field := range section.Fields() {
		key, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if options == "inline" {
			if inner, ok := fieldNamed(field.Type, name); ok {
				return inner, true
			}
		} else if field.IsExported() && key != "-" && name == cmp.Or(key, strings.ToLower(field.Name)) {
			return field, true
		}
	}
	return reflect.StructField{}, false
}

// readsItself reports whether a type is parsed from text by rules of its own.
func readsItself(t reflect.Type) bool {
	switch reflect.New(t).Interface().(type) {
	case *time.Duration, encoding.TextUnmarshaler, yaml.InterfaceUnmarshaler:
		return true
	}
	return false
}

func isNumber(t reflect.Type) bool {
	zero := reflect.Zero(t)
	return (zero.CanInt() || zero.CanUint() || zero.CanFloat()) && !readsItself(t)
}

var numberSyntax = regexp.MustCompile(`^[-+]?(0x[[:xdigit:]]+|0o[0-7]+|0b[01]+|(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?)$`)

// maybeThousands matches a whole number that much of the world reads as a thousand times larger.
var maybeThousands = regexp.MustCompile(`^[1-9]\d{0,2}\.000$`)

func retypeNumber(n ast.Node, into reflect.Type) (ast.Node, error) {
	t := n.GetToken()
	text, exact := strings.ReplaceAll(strings.TrimSpace(t.Value), "_", ""), new(big.Rat)
	if !numberSyntax.MatchString(text) {
		return nil, faultIn(n, formOf(into))
	}
	exact.SetString(text) // which takes 0100 for a hundred
	if reflect.Zero(into).CanFloat() {
		value, _ := exact.Float64()
		return &ast.FloatNode{BaseNode: new(ast.BaseNode), Token: t, Value: value}, nil
	}
	// The decoder checks that it fits the field.
	switch whole := exact.Num(); {
	case !exact.IsInt(), maybeThousands.MatchString(text):
		return nil, faultIn(n, "write a whole number, with no point in it")
	case whole.Sign() < 0 && reflect.Zero(into).CanUint():
		return nil, faultIn(n, "write a number that is not negative")
	case whole.IsUint64():
		return &ast.IntegerNode{BaseNode: new(ast.BaseNode), Token: t, Value: whole.Uint64()}, nil
	case whole.IsInt64():
		return &ast.IntegerNode{BaseNode: new(ast.BaseNode), Token: t, Value: whole.Int64()}, nil
	}
	return nil, faultIn(n, "the number is too large")
}

// plainText matches the strings that every reader of YAML takes for text when they have no quotes, but for
// words such as null and yes, which the encoder knows. They begin as a word or a path does, or are addresses.
var plainText = regexp.MustCompile(`^([A-Za-z/]|\.\.?/|\d+\.\d+\.)[\w./:*-]*$`)

// encode writes v so that each string is read back as it was, by Decode or by any other program.
func encode(v any) ([]byte, error) {
	return yaml.MarshalWithOptions(v, yaml.IndentSequence(true), yaml.CustomMarshaler(func(s string) ([]byte, error) {
		if plainText.MatchString(s) && !token.IsNeedQuoted(s) {
			return []byte(s), nil
		}
		return []byte(strconv.Quote(s)), nil
	}))
}
