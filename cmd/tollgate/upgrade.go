package main

import (
	"fmt"

	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) upgrade() *cobra.Command {
	var ignoreSilent bool
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's format, once every node runs the new release",
		Long: `Nodes of one release and the next work together, in the older release's format, and any of them
may go back. This command ends that: it raises the cluster's format to the newest that its nodes know.
The new release's kinds of change can then be used, and NO NODE CAN GO BACK to the older release.
Take a backup first.

Nothing changes while a node runs an older release, or does not answer. If a silent node is gone
for good, or you will upgrade it before it returns, add --ignore-silent.`,
		Example: "  tollgate upgrade finish\n  tollgate upgrade finish --ignore-silent",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			newest := newestFormat(s)
			if newest <= s.Format {
				return c.print(object{"format": s.Format}, "nothing to do: the cluster is in format %d, and no keeper knows a newer one", s.Format)
			}
			r, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.RaiseFormat, &tollgatev1.RaiseFormatRequest{Format: newest, IgnoreSilent: ignoreSilent})
			if err != nil {
				return err
			}
			return c.printSaved(r.Version, fmt.Sprint("the cluster is in format ", r.Format), object{"format": r.Format})
		},
	}
	finish.Flags().BoolVar(&ignoreSilent, "ignore-silent", false, "go on without the nodes that do not answer")
	return noun("upgrade", "End a rolling upgrade", finish)
}

// newestFormat returns the newest format that any keeper knows.
func newestFormat(s *tollgatev1.StatusResponse) (format uint32) {
	for _, k := range s.Keepers {
		format = max(format, k.Release.GetFormat())
	}
	return format
}

// printUpgrade says how far an upgrade has come, if one is under way.
func printUpgrade(s *tollgatev1.StatusResponse) {
	if s.Leader == "" {
		return // a keeper that waits with an empty disk gives its oldest format, whatever the cluster's is
	}
	var formats []uint32
	for _, k := range s.Keepers {
		formats = append(formats, k.Release.GetFormat())
	}
	for _, g := range s.Gates {
		formats = append(formats, g.Release.GetFormat())
	}
	upgraded := 0
	for _, format := range formats {
		if format > s.Format {
			upgraded++
		}
	}
	if upgraded > 0 && s.Format != 0 {
		fmt.Printf("An upgrade is under way: the cluster is in format %d, and %d of its %d nodes know a newer one.\n", s.Format, upgraded, len(formats))
		fmt.Println("Any node may still go back. Once all are upgraded, run `tollgate upgrade finish`.")
	}
}
