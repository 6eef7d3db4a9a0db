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
)

func (c *cli) backup() *cobra.Command {
	return &cobra.Command{
		Use:     "backup FILE",
		Short:   "Write the whole state to a file",
		Long:    "Write the whole state, at one version, to a file. It holds hashes, and no key or token.\nFILE appears only once it is complete.\n\nIt holds no usage. To keep that, copy the folder \"usage\" in any keeper's data folder, or export it with `tollgate usage --all`.",
		Example: "  tollgate backup tollgate-$(date +%F).backup",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !mayReplace(args[0]) {
				return fmt.Errorf("no backup was written: %s is not a plain file; name one, since a backup cannot go to a pipe, a device or standard output", args[0])
			}
			target, _ := os.Readlink(args[0])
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
			answer := object{"file": args[0], "version": fmt.Sprint(version), "bytes": size}
			if target != "" { // which may be an earlier backup
				c.warn(answer, []string{fmt.Sprintf("%s was a link, and is now the backup itself: %s was left as it was", args[0], target)})
			}
			return c.print(answer, "wrote version %d to %s (%d bytes)", version, args[0], size)
		},
	}
}

// mayReplace reports whether a backup can be renamed to path. In the place of a pipe, a device or a standard stream, it would not reach their reader.
func mayReplace(path string) bool {
	info, err := os.Stat(path)
	if err != nil || path == "-" {
		return path != "-"
	}
	if _, err := os.Readlink(path); err == nil { // /dev/stdout leads to a plain file if the output is redirected
		for _, stream := range []*os.File{os.Stdin, os.Stdout, os.Stderr} {
			if open, err := stream.Stat(); err == nil && os.SameFile(info, open) {
				return false
			}
		}
	}
	return info.Mode().IsRegular()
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
	// A stream is not retried, so first find a keeper that can serve it.
	if err := c.admin.FindCurrent(ctx); err != nil {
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
