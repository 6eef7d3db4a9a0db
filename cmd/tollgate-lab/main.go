// Command tollgate-lab runs Tollgate on five regions, breaks it, and judges it.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tollgate/tollgate/internal/sys/procs"
)

func main() {
	procs.ShortenSlices() // which the nodes of any release inherit, so that processes that share a machine do not wait out each other's bursts
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tollgate-lab:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tollgate-lab",
		Short:         "Run Tollgate on five regions, break it, and judge it",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(upCommand())
	root.AddCommand(faultCommand())
	root.AddCommand(configureCommand())
	root.AddCommand(verifyCommand(), splitCommand())
	root.AddCommand(plantCommand())
	root.AddCommand(compareCommand(), summaryCommand())
	root.AddCommand(spendableCommand())
	root.AddCommand(runCommand(), playCommand(), seedCommand(), driveCommand(), reportCommand(), idleCommand(), carryCommand())
	readDecimals(root)
	warnOfRepeats(root)
	return root
}

// readDecimals makes the flags for whole numbers decimal, in a command and all below it. The library would take 010 for 8.
func readDecimals(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if kind := f.Value.Type(); kind == "int" || kind == "int64" || kind == "uint64" {
			f.Value = decimal{f.Value}
		}
	})
	for _, below := range cmd.Commands() {
		readDecimals(below)
	}
}

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("it is not a whole number")
	}
	return d.Value.Set(n.String())
}

// warnOfRepeats makes flags say when one value takes the place of another. That is no error, since it is how FLAGS overrides the Makefile's.
func warnOfRepeats(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if !strings.HasSuffix(f.Value.Type(), "Slice") {
			f.Value = lastValue{f.Value, f, cmd}
		}
	})
	for _, below := range cmd.Commands() {
		warnOfRepeats(below)
	}
}

type lastValue struct {
	pflag.Value
	flag *pflag.Flag
	cmd  *cobra.Command
}

func (v lastValue) Set(text string) error {
	before := v.String()
	err := v.Value.Set(text)
	if err == nil && v.flag.Changed && v.String() != before {
		v.cmd.PrintErrf("warning: --%s takes one value, so %s takes the place of %s\n", v.flag.Name, text, before)
	}
	return err
}
