package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const eventKinds = "edit, limit_used, forfeit or admin_refused"

func (c *cli) events() *cobra.Command {
	request := &tollgatev1.ListEventsRequest{PageSize: 10_000}
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Show edits, limits' notices, forfeits and refused admin calls, oldest first",
		Long: "Show edits, limits' notices, forfeits and refused admin calls, oldest first.\n" +
			"Each event has a cursor. To go on with no gap, at any keeper, give the last that you have dealt with as --after.",
		Example: "  tollgate events --tenant acme\n  tollgate events --follow --from-now --kind limit_used\n  tollgate events --follow --after CURSOR --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("after") && request.After == "" {
				return fmt.Errorf("--after: %w", errEmpty)
			}
			ctx, out, hasBegun := cmd.Context(), bufio.NewWriter(os.Stdout), false
			for {
				page, err := adminclient.Call(ctx, c.admin, adminclient.API.ListEvents, request)
				switch code := connect.CodeOf(err); {
				case request.Wait && ctx.Err() != nil:
					return nil
				case request.Wait && hasBegun && (code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded):
					c.warn(object{}, []string{"no keeper answers, so trying again: " + err.Error()})
					clock.Sleep(ctx, time.Second)
					continue
				case err != nil:
					return err
				}
				for _, e := range page.Events {
					err = errors.Join(err, c.writeEvent(out, e))
				}
				if err := errors.Join(err, out.Flush()); err != nil || !page.More && !request.Wait {
					return err
				}
				request.After, request.FromNow, hasBegun = page.Cursor, false, true
			}
		},
	}
	f := cmd.Flags()
	f.BoolVar(&request.Wait, "follow", false, "go on showing events as they happen")
	f.StringVar(&request.After, "after", "", "begin after the event with this `cursor`")
	f.BoolVar(&request.FromNow, "from-now", false, "begin with whatever happens next")
	f.StringSliceVar(&request.Kinds, "kind", nil, "only these `kinds`, with commas between: "+eventKinds)
	c.tenantFlag(cmd, &request.Tenant, "only this tenant's events, as its own token sees them")
	return cmd
}

// writeEvent writes one line. In JSON it has only the fields of the event's kind.
func (c *cli) writeEvent(out *bufio.Writer, e *tollgatev1.Event) error {
	if c.json {
		b, err := protojson.Marshal(e)
		return cmp.Or(err, writeJSON(out, json.RawMessage(b)))
	}
	what := fmt.Sprintf("version %d by %s: %s", e.Version, e.Actor, e.Summary)
	switch {
	case e.Percent != 0:
		what = fmt.Sprintf("%s/%s: %s (%d of %d)", e.Tenant, e.Limit, e.Summary, e.Used, e.Units)
	case e.Limit != "":
		what = fmt.Sprintf("%s/%s: %s (%d of %d)", e.Tenant, e.Limit, e.Summary, e.Lost, e.Units)
	case e.Calls != 0:
		what = fmt.Sprintf("%s from %s: %s (%s: %s)", e.Actor, few(e.Addresses), e.Summary, e.Code, few(e.Methods))
	case len(e.Tenants) > 0:
		what += " (" + few(e.Tenants) + ")"
	}
	_, err := fmt.Fprintf(out, "%s  %s  %-13s  %s\n", e.Cursor, when(e.Time), e.Kind, strings.Join(strings.Fields(visible(what)), " "))
	return err
}
