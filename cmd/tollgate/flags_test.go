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

func TestNoFlagDropsAValue(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if _, isList := f.Value.(pflag.SliceValue); isList || f.Annotations[lastValueWins] != nil {
				return
			}
			values, ok := map[string][2]string{"bool": {"true", "false"}, "duration": {"1s", "2s"}, "NAME=VALUE": {"a=1", "a=2"}}[f.Value.Type()]
			if !ok {
				values = [2]string{"1", "2"}
			}
			if f.Annotations[emptyHasMeaning] == nil && f.Value.Set("") == nil {
				t.Errorf("%s --%s takes an empty value", cmd.CommandPath(), f.Name)
			}
			if f.Value.Set(values[0]) == nil && f.Value.Set(values[1]) == nil {
				t.Errorf("%s --%s takes a second value in place of the first", cmd.CommandPath(), f.Name)
			}
		})
		for _, verb := range cmd.Commands() {
			visit(verb)
		}
	}
	visit(new(cli).root())
}

func TestACellOfABillIsNeverAFormula(t *testing.T) {
	for tenant, want := range map[string]string{"=6*7": "'=6*7", "+1": "'+1", "-a": "'-a", "@a": "'@a", "＝1": "'＝1", "'=6*7": "''=6*7", "a=b": "a=b"} {
		if got := textCell(tenant); got != want {
			t.Errorf("%s is written as %s", tenant, got)
		}
	}
}
