package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func (c *cli) backup() *cobra.Command {
	return &cobra.Command{
		Use:     "backup FILE",
		Short:   "Write the whole state to a file",
		Long:    "Write the whole state, at one version, to a file. It holds hashes, and no key or token.\nFILE appears only once it is complete.\n\nIt holds no usage. To keep that, copy the folder \"usage\" in any keeper's data folder, or export it with `tollgate usage --all`.",
		Example: "  tollgate backup tollgate-$(date +%F).backup",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := os.CreateTemp(filepath.Dir(args[0]), ".tollgate-backup-*")
			if err != nil {
				return err
			}
			defer os.Remove(f.Name())
			version, size, err := c.download(cmd.Context(), f)
			if err = cmp.Or(err, f.Sync(), f.Close()); err == nil {
				err = os.Rename(f.Name(), args[0])
			}
			if err != nil {
				return fmt.Errorf("no backup was written: %w", err)
			}
			if err := syncFolder(filepath.Dir(args[0])); err != nil {
				return fmt.Errorf("%s was written, but may not survive a loss of power: %w", args[0], err)
			}
			return c.print(object{"file": args[0], "version": fmt.Sprint(version), "bytes": size}, "wrote version %d to %s (%d bytes)", version, args[0], size)
		},
	}
}

// syncFolder makes the names in a folder durable. Tests replace it.
var syncFolder = func(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(folder.Sync(), folder.Close())
}

func (c *cli) download(ctx context.Context, w io.Writer) (version uint64, size int, err error) {
	// A stream is not retried, so first find a keeper that answers.
	if _, err := adminclient.Call(ctx, c.admin, adminclient.API.WhoAmI, &tollgatev1.WhoAmIRequest{}); err != nil {
		return 0, 0, err
	}
	stream, err := c.admin.Keeper().Backup(ctx, connect.NewRequest(&tollgatev1.BackupRequest{}))
	if err != nil {
		return 0, 0, err
	}
	defer stream.Close()
	for stream.Receive() {
		n, err := w.Write(stream.Msg().Chunk)
		if err != nil {
			return 0, 0, err
		}
		version, size = max(version, stream.Msg().Version), size+n
	}
	return version, size, stream.Err()
}
