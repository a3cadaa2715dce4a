package client

import (
	"fmt"
	"os"
	"path/filepath"
)

// maxLinkCount is the limit of Linux for one path.
const maxLinkCount = 40

// resolveCheckpointPath follows the symbolic links at path, also to a file that does not exist yet. A save would
// otherwise replace the link, and processes that name the file differently would not share its lock and chains.
func resolveCheckpointPath(path string) (string, error) {
	resolved := path
	for range maxLinkCount {
		target, err := os.Readlink(resolved)
		if err != nil { // The first read reports a path that is not accessible.
			return resolved, checkSharedChain(path+chainFileSuffix, resolved+chainFileSuffix)
		}
		if !filepath.IsAbs(target) {
			directory, err := filepath.EvalSymlinks(filepath.Dir(resolved)) // A ".." in target follows these links.
			if err != nil {
				return "", fmt.Errorf("checkpoint %w: %w", errLocalFile, err)
			}
			target = filepath.Join(directory, target)
		}
		resolved = target
	}
	return "", fmt.Errorf("checkpoint %w %s: more than %d symbolic links", errLocalFile, path, maxLinkCount)
}

// checkSharedChain refuses a chain file at linkPath, unless it is the one at targetPath, which the client reads.
func checkSharedChain(linkPath, targetPath string) error {
	if linkInfo, err := os.Stat(linkPath); err == nil && linkPath != targetPath {
		if targetInfo, err := os.Stat(targetPath); err != nil || !os.SameFile(linkInfo, targetInfo) {
			return fmt.Errorf("credential chain %w %s: checkpoint_file is a symbolic link, so move it to %s, or delete it "+
				"if that holds the same chains", errLocalFile, linkPath, targetPath)
		}
	}
	return nil
}
