package cli

import (
	"fmt"
	"io"
	"os"
)

// restrictOutputFile makes output owner-only if it is a regular file, which the shell has created under its umask.
func restrictOutputFile(output io.Writer) error {
	const groupAndOtherPermissions = 0o077
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Mode()&groupAndOtherPermissions == 0 {
		return err
	}
	if err := file.Chmod(info.Mode() &^ groupAndOtherPermissions); err != nil {
		return fmt.Errorf("no share was printed, because the output file has mode %04o: %w; delete it, run `umask 077`, "+
			"and repeat the command", info.Mode().Perm(), err)
	}
	return nil
}
