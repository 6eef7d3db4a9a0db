package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// errNoLeader only sets the exit status. The status that was printed has said it.
var errNoLeader = errors.New("there is no leader")

func (c *cli) status() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the leader, each node's release, version, lag and lease, and each region's bank",
		Long:    "Show the leader, each node's release, version, lag and lease, and each region's bank.\nThe exit status is 1 if no keeper answers, or if the one that does knows of no leader.",
		Example: "  tollgate status\n  tollgate status --json | jq '.gates[] | select(.leaseMs == \"0\")'",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			if c.json {
				err = printJSON(s)
			} else {
				err = printStatus(s)
			}
			if err == nil && s.Leader == "" {
				return errNoLeader
			}
			return err
		},
	}
}

func printStatus(s *tollgatev1.StatusResponse) error {
	fmt.Printf("version %d, led by %s, as %s sees it\n", s.Version, cmp.Or(s.Leader, "nobody"), s.Name)
	if n := s.Totals; n != nil {
		fmt.Printf("%s, %s, %s, %s outside plans, about %s and %s\n", count(n.Tenants, "tenant"), count(n.Rules, "rule"),
			count(n.Plans, "plan"), count(n.Limits, "limit"), count(n.Keys, "key"), count(n.Sessions, "session"))
	}
	if n := s.Totals.GetUnknownRevocations(); n > 0 {
		fmt.Printf("%s named no key when revoked. Every gate keeps them for ever.\n", count(n, "revoked id"))
	}
	if s.AwaitsReplay {
		fmt.Println("The cluster was RESTORED.", awaitsReplay)
	}
	if s.ForfeitedLimits > 0 {
		fmt.Printf("Crashes or a restore have forfeited units of %s. See `tollgate quota TENANT` and `tollgate limit reopen`.\n", count(s.ForfeitedLimits, "limit"))
	}
	if s.ClosedFrom != nil {
		fmt.Printf("Limits will allow nothing in the windows from %s to %s, which the log passed through before its time was put back. See `tollgate limit reopen --all`.\n",
			s.ClosedFrom.AsTime().Format(time.RFC3339), s.ClosedUntil.AsTime().Format(time.RFC3339))
	}
	for _, region := range s.SilentQuotaRegions {
		fmt.Printf("%s is silent, and has units of hourly or longer limits that no other region can use. See `tollgate quota TENANT`.\n", region)
	}
	for _, r := range s.Regions {
		if r.State == tollgatev1.RegionState_REGION_STATE_RETIRING {
			fmt.Printf("%s is being retired. If that was interrupted, run `tollgate region retire %[1]s` again.\n", r.Name)
		}
	}
	if !s.Current {
		fmt.Printf("%s cannot prove that it is current. It may be the one that is cut off: ask another keeper.\n", s.Name)
	}
	printUpgrade(s)
	printLogTime(s.Time)
	fmt.Println()
	t := newTable("KEEPER", "ROLE", "RELEASE", "VERSION", "LAG", "PROOF AGE", "STANDING")
	// The log holds the roles, so a keeper that has none of it yet knows of no voter.
	knowsRoles := slices.ContainsFunc(s.Keepers, (*tollgatev1.KeeperStatus).GetVoter)
	for _, k := range s.Keepers {
		role, standing := pick(k.Name == s.Leader, "leader", pick(k.Voter, "voter", pick(knowsRoles, "standby", "-"))), k.Standing
		if k.Standing == "unreachable" {
			k.LagMs, k.ProofAgeMs = -1, -1 // they are as old as its silence
			standing += pick(k.HeardMs < 0, ", never heard", ", last heard "+millis(k.HeardMs)+" ago")
		} else if k.WaitingFor != "" {
			standing += pick(k.Standing == "current", ", but waits for ", ": ") + k.WaitingFor
		}
		t.row(k.Name, role, cmp.Or(k.Release.GetName(), "-"), k.Version, millis(k.LagMs), millis(k.ProofAgeMs), standing)
	}
	t.Flush()
	fmt.Println()
	t = newTable("GATE", "FED BY", "RELEASE", "VERSION", "LAG", "LEASE")
	for _, g := range s.Gates {
		lease := pick(g.LeaseMs > 0, millis(g.LeaseMs), "none: it refuses every call")
		if g.LeaseMs == 0 && g.HeardMs > 1000 {
			g.LagMs, lease = -1, "silent, last heard "+millis(g.HeardMs)+" ago"
		}
		t.row(g.Name+pick(g.Front, " (front)", ""), cmp.Or(g.Keeper, "-"), cmp.Or(g.Release.GetName(), "-"), g.Version, millis(g.LagMs), lease)
	}
	if err := t.Flush(); err != nil || len(s.Banks) == 0 {
		return err
	}
	fmt.Println()
	t = newTable("REGION", "BANK", "BACKUPS", "SHARE OF LIMITS")
	for _, b := range s.Banks {
		t.row(b.Region, b.Bank, backupsOf(b), pick(b.Dealt, "dealt", "none of new windows: its bank is silent, or has no gate"))
	}
	return t.Flush()
}

func backupsOf(bank interface{ GetBackups() []string }) string {
	return cmp.Or(strings.Join(bank.GetBackups(), ", "), "-")
}

func millis(ms int64) string {
	switch {
	case ms < 0:
		return "-"
	case ms < 2000:
		return fmt.Sprint(ms, " ms")
	case ms < 60_000:
		return fmt.Sprint(ms/1000, " s")
	}
	return (time.Duration(ms/1000) * time.Second).String()
}
