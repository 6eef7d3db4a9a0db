// Command tollgate runs a keeper or a gate, and is the operator's tool.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/sys/release"
)

const (
	exitFailed  = 1
	exitUnknown = 2
	exitMissed  = 3 // a list of keys was revoked, and some of its lines may name no key; or the cluster differs from its files
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	c := new(cli)
	err := c.root().ExecuteContext(ctx)
	if err == nil {
		return
	}
	if errors.Is(err, errMissedKeys) || errors.Is(err, errDrift) {
		os.Exit(exitMissed)
	}
	if c.admin.Wrote() && !adminclient.IsUnknown(err) { // it is no longer true that nothing changed
		if w, ok := errors.AsType[*adminclient.WriteError](err); ok {
			err = w.Err
		}
		err = &adminclient.WriteError{Outcome: adminclient.Unknown, Err: fmt.Errorf("it stopped after saving a change: %w", err)}
	}
	if !errors.Is(err, errNoLeader) {
		c.printError(err)
	}
	if adminclient.IsUnknown(err) {
		os.Exit(exitUnknown)
	}
	if errors.Is(err, errPartial) {
		os.Exit(exitPartial)
	}
	os.Exit(exitFailed)
}

func (c *cli) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "tollgate",
		Short: "Allow, deny or limit API calls, correctly, in every region",
		Long: `Tollgate decides whether to allow, deny or limit API calls, in every region.

Point the operator's commands at any keeper with TOLLGATE_ADMIN and TOLLGATE_TOKEN.
A command that changes something ends in one of three ways:

  saved      exit 0   a majority of regions holds the change
  rejected   exit 1   nothing changed
  unknown    exit 2   it may be saved; running the command again is safe`,
		Example:       "  tollgate dev\n  tollgate status\n  tollgate key revoke --wait 3f6c1b0e9a7d4c25b8e1f0a2d4c6e8b0",
		Version:       release.Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().BoolVar(&c.json, "json", false, "print JSON, one object a line")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	cobra.EnableCommandSorting = false
	group("Run:", c.dev(), c.initialize(), c.keeper(), c.gate())
	group("Set policy:", c.remote(c.tenant(), c.key(), c.issuer(), c.jwt(), c.scope(), c.rule(), c.limit(), c.plan(), c.quota(), c.apply(), c.export(), c.ratelimit(), c.undo())...)
	group("Look:", c.remote(c.status(), c.explain(), c.why(), c.usage(), c.session(), c.audit(), c.events())...)
	group("Operate:", append(c.remote(c.token(), c.webhook(), c.member(), c.region(), c.vouch(), c.logTime(), c.upgrade(), c.backup(), c.replay()), c.restore(), c.certificate(), c.migrate())...)
	refuseSlips(root)
	return root
}

// noun returns a command that only holds verbs, and shows their first examples as its own.
func noun(name, short string, verbs ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(verbs...)
	var examples []string
	for _, verb := range verbs {
		first, _, _ := strings.Cut(verb.Example, "\n")
		examples = append(examples, first)
	}
	cmd.Example = strings.Join(examples, "\n")
	return cmd
}

// exactly wants n arguments, and shows the usage line otherwise.
func exactly(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}
