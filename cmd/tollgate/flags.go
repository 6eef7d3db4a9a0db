package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Annotations that exempt a flag from refuseSlips.
const (
	emptyHasMeaning = "empty has a meaning"
	lastValueWins   = "the last value wins"
)

// refuseSlips makes the flags of a command, and of all below it, refuse two slips that would change what it acts on. The library
// keeps only the last of several values, and an empty one, which is likely a variable that is not set, would count as none.
func refuseSlips(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		_, isList := f.Value.(pflag.SliceValue)
		_, isMap := f.Value.(attributes)
		if !isList && !isMap && f.Annotations[lastValueWins] == nil {
			f.Value = &soleValue{Value: f.Value, mayBeEmpty: f.Annotations[emptyHasMeaning] != nil}
		}
	})
	for _, below := range cmd.Commands() {
		refuseSlips(below)
	}
}

// mayBeEmpty lets flags take the empty string.
func mayBeEmpty(cmd *cobra.Command, names ...string) {
	annotate(cmd.Flags(), emptyHasMeaning, names...)
}

func annotate(flags *pflag.FlagSet, annotation string, names ...string) {
	for _, name := range names {
		flags.SetAnnotation(name, annotation, []string{"true"})
	}
}

type soleValue struct {
	pflag.Value
	mayBeEmpty bool
	given      *string
}

var (
	errEmpty = errors.New("it is empty: give it a value, or leave it out")
	errTwice = errors.New("it takes one value, so give it once")
)

func (v *soleValue) Set(text string) error {
	if text == "" && !v.mayBeEmpty {
		return errEmpty
	} else if v.given != nil && *v.given != text { // completion sets each flag twice
		return errTwice
	}
	v.given = &text
	return v.Value.Set(text)
}

// attributes is a flag that is given once for each NAME=VALUE. The library's own would cut a value at its commas.
type attributes map[string]string

func (a attributes) Type() string   { return "NAME=VALUE" }
func (a attributes) String() string { return "" }

func (a attributes) Set(text string) error {
	name, value, found := strings.Cut(text, "=")
	_, afterComma, _ := strings.Cut(value, ",")
	if before, given := a[name]; given && before != value {
		return fmt.Errorf("%s: %w", name, errTwice)
	} else if !found || strings.Contains(afterComma, "=") {
		return errors.New("write one NAME=VALUE, and repeat the flag for more")
	}
	a[name] = value
	return nil
}

// oneTenantOrAll takes a tenant, or no argument. An empty one must not list every tenant's, which a script may go on to revoke.
func oneTenantOrAll(cmd *cobra.Command, args []string) error {
	if len(args) == 1 && args[0] == "" {
		return fmt.Errorf("TENANT: %w", errEmpty)
	}
	return cobra.MaximumNArgs(1)(cmd, args)
}
