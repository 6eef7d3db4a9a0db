package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/lab/cluster"
)

func faultCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "fault VERB TARGET [PEER] [DURATION]",
		Short: "Break or repair a running cluster",
		Long: `Break or repair the cluster that "up" runs. Returns once the fault is in place.

TARGET is a region (us-east), a node (us-east/gate-0), all, keepers, gates, leader or leader-region.
us-east/bank, us-east/backup and us-east/other-gate name the node that has that part in the region's quota now.

  kill, stop      end its processes, with SIGKILL or cleanly
  start           start those that are down, without waiting for readiness
  pause, resume   freeze and wake them
  throttle        let each have DURATION of processor time in every 100 ms, until resume

  cut             cut a region off, silently and both ways; clients still reach it
  cut-out, cut-in lose only what it sends, or only what is sent to it
  slow            add half a second to its round trips, and hold each connection to 256 KiB/s
  delay           add DURATION to what it sends
  heal            lift each of those that named it
                  With PEER, these six apply only between the two regions.

  skew            step its wall clocks to DURATION from true, either way; 0s puts them right.
                  The cluster needs "up --clocks".

  wipe            kill its keepers and empty their disks
  save            copy their disks
  restore         kill them and put those copies back
  damage          stop its gates cleanly, and corrupt their copies of the policy

  promote         give a standby its region's vote
  remove, add     take a standby out of the cluster, or put it in

  upgrade         stop its nodes; start then runs an invented next release
  downgrade       stop them; start then runs this release
  rush            check that the cluster's format cannot be raised yet
  finish          raise the format, and check that the next release's kind of change works
                  The cluster needs "up --upgrades" for these four.`,
		Example: `  tollgate-lab fault --dir /tmp/lab kill leader
  tollgate-lab fault --dir /tmp/lab cut us-east eu-west
  tollgate-lab fault --dir /tmp/lab delay us-east eu-west 3s
  tollgate-lab fault --dir /tmp/lab skew eu-west -30s
  tollgate-lab fault --dir /tmp/lab heal all`,
		DisableFlagParsing: true, // or a skew of -30s would be taken for a flag
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := parseFault(cmd, args)
			if help, _ := cmd.Flags().GetBool("help"); help {
				return cmd.Help()
			} else if err != nil {
				return err
			}
			c, err := cluster.Open(dir)
			if err != nil {
				return err
			}
			if f, err = c.Inject(cmd.Context(), f); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), f)
			return nil
		},
	}
	dirFlag(cmd, &dir)
	return cmd
}

// parseFault reads the command's flags, and the fault that the other arguments describe.
func parseFault(cmd *cobra.Command, args []string) (f cluster.Fault, err error) {
	var negative []string
	args = slices.DeleteFunc(slices.Clone(args), func(arg string) bool {
		if _, err := time.ParseDuration(arg); err != nil || arg[0] != '-' {
			return false
		}
		negative = append(negative, arg)
		return true
	})
	if err := cmd.Flags().Parse(args); err != nil {
		return f, err
	}
	words := append(cmd.Flags().Args(), negative...)
	if len(words) < 2 {
		return f, errors.New("name a fault and its target, as in `kill us-east`")
	}
	f.Verb, f.Target, words = cluster.Verb(words[0]), words[1], words[2:]
	if f.Verb.Sized() {
		if len(words) == 0 {
			return f, fmt.Errorf("say how large the %s is, as in 30s", f.Verb)
		}
		if f.By, err = time.ParseDuration(words[len(words)-1]); err != nil {
			return f, fmt.Errorf("end with the size of the %s, as in 30s or 720h: %w", f.Verb, err)
		}
		words = words[:len(words)-1]
	}
	if len(words) > 1 {
		return f, fmt.Errorf("%q is one argument too many", words[1])
	} else if len(words) == 1 {
		f.Peer = words[0]
	}
	return f, nil
}
