package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) quota() *cobra.Command {
	var subject string
	cmd := &cobra.Command{
		Use:               "quota TENANT",
		Short:             "Show where the units of a tenant's current windows are",
		Example:           "  tollgate quota acme\n  tollgate quota public --subject 203.0.113.7",
		Args:              exactly(1),
		ValidArgsFunction: c.completeTenant,
		RunE: func(cmd *cobra.Command, args []string) error {
			request := &tollgatev1.QuotaRequest{Tenant: args[0]}
			if cmd.Flags().Changed("subject") {
				keys := keyReader{cli: c}
				subject, err := keys.idIfKey(cmd.Context(), subject)
				if err != nil {
					return err
				}
				request.Subject = &subject
			}
			q, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.Quota, request)
			if err != nil {
				return err
			} else if c.json {
				return printJSON(q)
			} else if len(q.Windows) == 0 {
				fmt.Println(args[0], "has no limit")
			}
			for i, w := range q.Windows {
				fmt.Print(pick(i > 0, "\n", ""))
				if w.Per == "" && !w.Open {
					printWindow(w)
				} else {
					printSubject(w)
				}
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&subject, "subject", "", "whose count to show of the limits with per: a key's id, ISSUER-ID/SUB, an address or an attribute's value")
	return cmd
}

func printSubject(w *tollgatev1.QuotaWindow) {
	spent, isGlobal := pick(w.Open, "open", "spent"), w.Scope == "global"
	if w.Open {
		fmt.Printf("%s: %d calls open at once%s in each region\n", w.Name, w.Limit, pick(w.Per != "", ", per "+w.Per, ""))
	} else {
		fmt.Printf("%s: %d units every %s%s, per %s %s\n", w.Name, w.Limit, lengthOf(w), pick(w.Burst > 0, fmt.Sprint(" with a burst of ", w.Burst), ""), w.Per,
			pick(isGlobal, "over all regions", "in each region"))
	}
	switch {
	case w.Subject == nil && w.Per != "":
		fmt.Println("name one with --subject to see its count")
	case len(w.Shares) == 0: // a tenant's token is not told of regions
		fmt.Printf("%d %s, in all regions together\n", w.Spent, spent)
	case isGlobal:
		t, isSilent := newTable("REGION", "HAS"), false
		for _, s := range w.Shares {
			t.row(s.Region, pick(s.SilentGates > 0, "unknown", fmt.Sprint(s.Share)))
			isSilent = isSilent || s.SilentGates > 0
		}
		t.Flush()
		fmt.Printf("%s%d spent, in all regions together\n", pick(isSilent, "at least ", ""), w.Spent)
	default:
		t := newTable("REGION", strings.ToUpper(spent), "LEFT")
		for _, s := range w.Shares {
			if s.SilentGates > 0 {
				t.row(s.Region, "unknown", "unknown")
			} else {
				t.row(s.Region, s.Spent, s.Share)
			}
		}
		t.Flush()
	}
}

func lengthOf(w *tollgatev1.QuotaWindow) string {
	const longest = 7 * 24 * 60 * 60 // of the windows that are not about a month
	return pick(w.WindowSeconds > longest, "month", fmt.Sprint(w.WindowSeconds, " s"))
}

func printWindow(w *tollgatev1.QuotaWindow) {
	start := time.Unix(w.Start, 0).UTC()
	if w.Balance != nil {
		printBalance(w)
	} else if w.Burst != 0 {
		fmt.Printf("%s: a bucket that holds %d of %d units, and gains %d every %d s\n", w.Name, w.InBucket, w.Burst, w.Limit, w.WindowSeconds)
		fmt.Printf("%d spent in the second from %s\n", w.Spent, start.Format(time.RFC3339))
	} else {
		fmt.Printf("%s: %d units for the %s from %s\n", w.Name, w.Limit, lengthOf(w), start.Format(time.RFC3339))
		fmt.Printf("%d spent, %s%d forfeited\n", w.Spent, pick(len(w.Shares) > 0 || w.Reserve > 0, fmt.Sprintf("%d in the reserve, ", w.Reserve), ""), w.Forfeited)
	}
	if w.Home != "" {
		fmt.Printf("home: %s, %s\n", w.Home, pick(w.HomeDeclared, "as declared", "learnt from its calls"))
	}
	if w.Granted > 0 && w.Balance != nil {
		fmt.Printf("%d more were forfeited, and given back by an operator\n", w.Granted)
	} else if w.Granted > 0 {
		fmt.Printf("%d of the %d were granted by an operator, for this window only\n", w.Granted, w.Limit)
	}
	if w.Unreachable > 0 {
		fmt.Printf("%d unreachable, until a silent region returns or an operator reopens the limit\n", w.Unreachable)
	}
	fmt.Printf("refused: %s over the limit, and %d while it had room\n", count(int(w.Refused), "call"), w.RefusedWithRoom)
	if w.RefusedWithRoomToday > 0 {
		fmt.Printf("refused today (UTC) while it had room: about %s\n", count(int(w.RefusedWithRoomToday), "call"))
	}
	if len(w.Shares) == 0 { // a tenant's token is not told of regions
		return
	}
	t := newTable("REGION", "GATES", "SPENT", "LEFT", "REFUSED WITH ROOM", "BANK", "BACKUPS")
	for _, s := range w.Shares {
		gates := pick(s.SilentGates > 0, fmt.Sprintf("%d (%d silent)", s.Gates, s.SilentGates), fmt.Sprint(s.Gates))
		left := fmt.Sprint(s.Share, pick(s.Unreachable, " (unreachable)", ""))
		t.row(s.Region, gates, s.Spent, left, s.RefusedWithRoom, cmp.Or(s.Bank, "-"), backupsOf(s))
	}
	t.Flush()
}
