package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

func (c *cli) region() *cobra.Command {
	return noun("region", "List, weigh and retire regions", c.regionList(), c.regionPut(), c.regionRetire())
}

func (c *cli) regionList() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the regions, with their weights", Example: "  tollgate region list", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.currentStatus(cmd.Context())
			if err != nil {
				return err
			}
			if !c.json {
				return printRegions(s)
			}
			for _, r := range s.Regions {
				err = cmp.Or(err, printJSON(r))
			}
			return err
		},
	}
}

func printRegions(s *tollgatev1.StatusResponse) error {
	voters, gates := map[string]string{}, map[string]int{}
	for _, k := range s.Keepers {
		if k.Voter {
			voters[k.Region] = k.Name
		}
	}
	for _, g := range s.Gates {
		if g.LeaseMs > 0 {
			gates[g.Region]++
		}
	}
	t := newTable("REGION", "WEIGHT", "VOTER", "READY GATES", "STATE")
	for _, r := range s.Regions {
		state := strings.ToLower(strings.TrimPrefix(r.State.String(), "REGION_STATE_"))
		if r.RetiredAt != nil {
			state += " since " + r.RetiredAt.AsTime().Format(time.RFC3339)
		}
		if len(r.MissingUsage) > 0 {
			state += ", without " + strings.Join(r.MissingUsage, ", ")
		}
		t.row(r.Name, r.Weight, cmp.Or(voters[r.Name], "-"), gates[r.Name], state)
	}
	return t.Flush()
}

func (c *cli) regionPut() *cobra.Command {
	request, weight := new(tollgatev1.PutRegionRequest), uint32(0)
	cmd := &cobra.Command{
		Use:   "put NAME --weight N",
		Short: "Set how much of a new limit a region is dealt",
		Long: `Set how much of a new limit a region is dealt. Regions share it in proportion to their weights, which are 1 until you set them.
Units then follow each tenant's calls, whatever the weights. A region of weight 0 gets units only by asking.
Windows that are open stay as they were dealt. You may put a region before its first node starts.`,
		Example: "  tollgate region put us-east --weight 4\n  tollgate region put edge-1 --weight 0",
		Args:    exactly(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			if request.Name = args[0]; cmd.Flags().Changed("weight") {
				request.Weight = &weight
			} else if !request.ReuseName {
				return errors.New("give --weight, from 0 to 100")
			}
			r, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.PutRegion, request)
			if err != nil {
				return err
			}
			c.warnings = r.Warnings
			return c.printSaved(r.Version, fmt.Sprintf("region %s has weight %d", r.Region.Name, r.Region.Weight), object{"region": asJSON(r.Region)})
		},
	}
	cmd.Flags().Var(decimal[uint32]{&weight}, "weight", "a `number` from 0 to 100")
	cmd.Flags().BoolVar(&request.ReuseName, "reuse-name", false, "start a new region under the name of a retired one")
	return cmd
}

const retireWarning = `This takes the region out for good. Its gates stop, so move its traffic first. Its keepers are removed,
its shares go to the other regions, tenants whose home it is have none, and bills no longer wait for it.`

func (c *cli) regionRetire() *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "retire NAME",
		Short: "Take a region out for good: its vote, its shares and the wait for its usage",
		Long: retireWarning + `

A region that is up loses nothing. One that is dead or cut off forfeits its part of each open window, and the command says
which of its usage is missing. It refuses to leave fewer than three voters. If it is interrupted, run it again.`,
		Example: "  tollgate region retire ap-east",
		Args:    exactly(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			name := args[0]
			r, err := adminclient.Call(cmd.Context(), c.admin, adminclient.API.RetireRegion, &tollgatev1.RetireRegionRequest{Name: name, DryRun: true})
			if err != nil {
				return &adminclient.WriteError{Outcome: adminclient.Rejected, Err: err}
			}
			answer := object{"outcome": adminclient.Saved}
			if r.Region.State != tollgatev1.RegionState_REGION_STATE_RETIRED {
				fmt.Fprintln(os.Stderr, retireWarning)
				if c.warn(answer, r.Warnings); !yes && !agrees("Retire "+name+"?") {
					return errors.New("nothing was retired: answer y, or give --yes")
				}
			}
			if r, err = c.retire(cmd.Context(), name); err != nil {
				return err
			}
			answer["region"], answer["forfeitedQuota"] = asJSON(r.Region), r.ForfeitedQuota
			c.warn(answer, lossesOf(r))
			return c.print(answer, "saved: %s is retired. Stop its nodes for good, and take its keepers out of every config, TOLLGATE_ADMIN and Prometheus", name)
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask first")
	return cmd
}

// retire asks for the next step of a retirement until none is left.
func (c *cli) retire(ctx context.Context, name string) (*tollgatev1.RetireRegionResponse, error) {
	for waitingFor := ""; ; clock.Sleep(ctx, 500*time.Millisecond) {
		r, err := adminclient.Write(ctx, c.admin, adminclient.API.RetireRegion, &tollgatev1.RetireRegionRequest{Name: name})
		switch hasBegun := waitingFor != "" || adminclient.IsUnknown(err); {
		case err != nil && hasBegun:
			return nil, &adminclient.WriteError{Outcome: adminclient.Unknown, Err: fmt.Errorf("%s may be partly retired, so run the command again: %w", name, errors.Unwrap(err))}
		case err != nil || r.WaitingFor == "":
			return r, err
		case r.WaitingFor != waitingFor:
			waitingFor = r.WaitingFor
			fmt.Fprintln(os.Stderr, "waiting for", waitingFor)
		}
	}
}

func lossesOf(r *tollgatev1.RetireRegionResponse) (losses []string) {
	for _, missing := range r.Region.MissingUsage {
		losses = append(losses, "bills may lack "+missing)
	}
	if r.ForfeitedQuota {
		losses = append(losses, "its part of the open windows of an hour or more is forfeited. See `tollgate quota TENANT` and `tollgate limit reopen`")
	}
	return losses
}
