package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryNumberOnTheCommandLineIsDecimal(t *testing.T) {
	numbers := 0
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if !strings.HasPrefix(strings.TrimPrefix(f.Value.Type(), "u"), "int") {
				return
			}
			numbers++
			if err := f.Value.Set("010"); err != nil || f.Value.String() != "10" {
				t.Errorf("%s --%s 010 gives %s, %v", cmd.CommandPath(), f.Name, f.Value, err)
			}
		})
		for _, verb := range cmd.Commands() {
			visit(verb)
		}
	}
	if visit(new(cli).root()); numbers == 0 {
		t.Error("no flag takes a number")
	}
}
