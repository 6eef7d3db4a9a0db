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
			if err := f.Value.Set("010"); err != nil || strings.Trim(f.Value.String(), "[]") != "10" {
				t.Errorf("%s --%s 010 gives %s, %v", cmd.CommandPath(), f.Name, f.Value, err)
			}
		})
		for _, verb := range cmd.Commands() {
			visit(verb)
		}
	}
	if visit(rootCommand()); numbers == 0 {
		t.Error("no flag takes a number")
	}
}

func TestASecondValueIsWarnedOf(t *testing.T) {
	for args, warned := range map[string]bool{"--wan normal --wan harsh": true, "--wan harsh --wan harsh": false, "--limits 1 --limits 2": false} {
		var said strings.Builder
		cmd, _, _ := rootCommand().Find([]string{"spendable"})
		cmd.SetErr(&said)
		if err := cmd.ParseFlags(strings.Fields(args)); err != nil || strings.Contains(said.String(), "warning") != warned {
			t.Errorf("%s gives %q, %v", args, said.String(), err)
		}
	}
}
