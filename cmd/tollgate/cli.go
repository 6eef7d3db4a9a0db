package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/sys/textfile"
)

const defaultAdmin = "127.0.0.1:7401"

// cli holds what the commands share: their common flags, and the way to the keepers.
type cli struct {
	json bool

	address, secret, ca string
	timeout             time.Duration
	admin               *adminclient.Client // set before a remote command runs

	id       string   // of the change, if the user chose one
	readAt   *uint64  // if the change is worked out from what the command has read, a version from before that
	warnings []string // about the change, to show once it is saved

	stopEnforcing bool // the user lets the change end a rule or a limit that is in force

}

// remote makes commands talk to a keeper.
func (c *cli) remote(commands ...*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		f := cmd.PersistentFlags()
		f.StringVar(&c.address, "admin", "", "keepers' admin `URLs`, comma-separated (TOLLGATE_ADMIN, or http://"+defaultAdmin+")")
		f.StringVar(&c.secret, "token", "", "admin token (TOLLGATE_TOKEN)")
		f.StringVar(&c.ca, "ca", "", "PEM `file` of the authority that signed the keepers' certificates (TOLLGATE_CA)")
		f.DurationVar(&c.timeout, "timeout", 30*time.Second, "how long to retry")
		annotate(f, lastValueWins, "admin", "token", "ca", "timeout") // so that a wrapper can give defaults
		cmd.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
			if cmd.HasSubCommands() {
				return nil
			}
			for _, name := range []string{"admin", "token"} { // or the environment's would be used, which may be another cluster's
				if flag := f.Lookup(name); flag.Changed && flag.Value.String() == "" {
					return fmt.Errorf("--%s: %w", name, errEmpty)
				}
			}
			if c.timeout <= 0 {
				return errors.New("--timeout: write a time above zero, as in 30s")
			}
			debug.SetGCPercent(400) // long lists and many files make far more garbage than they keep
			return c.connect()
		}
	}
	return commands
}

func (c *cli) connect() (err error) {
	c.address = cmp.Or(c.address, os.Getenv("TOLLGATE_ADMIN"), "http://"+defaultAdmin)
	c.secret = cmp.Or(c.secret, os.Getenv("TOLLGATE_TOKEN"))
	if c.secret == "" {
		return errors.New("no admin token: set TOLLGATE_TOKEN, which `tollgate dev` and `tollgate init` print")
	}
	c.admin, err = adminclient.New(adminclient.Options{
		Addresses: strings.Fields(strings.ReplaceAll(c.address, ",", " ")),
		Token:     strings.TrimSpace(c.secret),
		CA:        cmp.Or(c.ca, os.Getenv("TOLLGATE_CA")),
		Timeout:   c.timeout,
	})
	return err
}

// repeatable adds --id to commands that make the same changes every time they run.
func (c *cli) repeatable(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&c.id, "id", "", "name the change, so that it is applied once however often it is sent")
	return cmd
}

// beginReading makes the command's change fail if what it goes on to read has changed by then.
func (c *cli) beginReading(ctx context.Context) error {
	version, err := c.admin.Version(ctx)
	c.readAt = &version
	return err
}

// save commits changes, all or none, retrying under one id. It returns their version.
func (c *cli) save(cmd *cobra.Command, changes ...*tollgatev1.Change) (uint64, error) {
	id := cmp.Or(c.id, strings.ToLower(rand.Text()))
	answer, err := c.admin.Apply(cmd.Context(), &tollgatev1.ApplyRequest{Id: id, Changes: changes, IfUnchangedSince: c.readAt})
	if cmd.Flags().Lookup("id") != nil {
		c.id = id
	}
	c.warnings = append(c.warnings, answer.GetWarnings()...)
	return answer.GetVersion(), err
}

// change saves changes and says so.
func (c *cli) change(cmd *cobra.Command, what string, changes ...*tollgatev1.Change) error {
	version, err := c.save(cmd, changes...)
	if err != nil {
		return err
	}
	return c.printSaved(version, what, nil)
}

// mustExist rejects the deletion of something that is not in a list. The API lets that pass, but from a person it is
// likely to be a misspelt name, and "saved" would leave them believing that the real one is gone.
func mustExist[Item any](c *cli, what string, list adminclient.List[Item], isIt func(Item) bool) error {
	if c.id != "" { // an earlier try may have deleted it
		return nil
	}
	for item, err := range list {
		if err != nil {
			return rejected(err)
		} else if isIt(item) {
			return nil
		}
	}
	return rejected(errors.New("there is no " + what))
}

// rejected marks an error that stopped a change before it was sent.
func rejected(err error) error {
	return &adminclient.WriteError{Outcome: adminclient.Rejected, Err: err}
}

// open opens a file, or standard input for "-".
func open(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// readAll returns the text of a file, or of standard input for "-".
func readAll(path string) (string, error) {
	f, err := open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	b, err := io.ReadAll(textfile.NewReader(f))
	if err != nil {
		return "", fmt.Errorf("%s: %w", f.Name(), err)
	}
	return string(b), nil
}

// completeTenant completes a tenant's id, as a flag's value or the first argument.
func (c *cli) completeTenant(cmd *cobra.Command, args []string, prefix string) (ids []string, _ cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
	defer cancel()
	if len(args) == 0 && c.connect() == nil {
		for tenant, err := range c.admin.Tenants(ctx, prefix) {
			if err != nil || len(ids) == 100 {
				break
			}
			ids = append(ids, tenant.Id)
		}
	}
	return ids, cobra.ShellCompDirectiveNoFileComp
}

// tenantFlag adds --tenant, with completion.
func (c *cli) tenantFlag(cmd *cobra.Command, tenant *string, usage string) {
	cmd.Flags().StringVar(tenant, "tenant", "", usage)
	cmd.RegisterFlagCompletionFunc("tenant", func(cmd *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
		return c.completeTenant(cmd, nil, prefix)
	})
}

// optional returns the only argument, if there is one.
func optional(args []string) string { return strings.Join(args, "") }

func count[N int | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
