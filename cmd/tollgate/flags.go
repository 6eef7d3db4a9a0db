package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// oneValue makes text flags refuse two slips that would change what a command acts on. The library keeps
// only the last of several values, and an empty one, which is likely a variable that is not set, would count as none.
func oneValue(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		f := cmd.Flags().Lookup(name)
		f.Value = soleValue{f.Value}
	}
}

// A soleValue wraps a flag that is empty by default.
type soleValue struct{ pflag.Value }

var errEmpty = errors.New("it is empty: give it a value, or leave it out")

func (v soleValue) Set(text string) error {
	if text == "" {
		return errEmpty
	} else if v.String() != "" && v.String() != text { // completion sets each flag twice
		return errors.New("it takes one value, so give it once")
	}
	return v.Value.Set(text)
}

// oneTenantOrAll takes a tenant, or no argument. An empty one must not list every tenant's, which a script may go on to revoke.
func oneTenantOrAll(cmd *cobra.Command, args []string) error {
	if len(args) == 1 && args[0] == "" {
		return fmt.Errorf("TENANT: %w", errEmpty)
	}
	return cobra.MaximumNArgs(1)(cmd, args)
}
