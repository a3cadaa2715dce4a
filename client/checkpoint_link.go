package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// maxLinkCount is the limit of Linux for one path.
const maxLinkCount = 40

// resolveCheckpointPath follows the symbolic links at path, also to a file that does not exist yet. A save would
// otherwise replace the link, and processes that name the file differently would not share its lock and chains.
func resolveCheckpointPath(path string) (string, error) {
	resolved, err := followLinks(path, linkChainFile)
	if err != nil {
		return "", fmt.Errorf("checkpoint %w %s: %w", errLocalFile, path, err)
	}
	return resolved, checkSharedChain(path+chainFileSuffix, resolved+chainFileSuffix)
}

// followLinks returns the last target of the symbolic links at path, and calls visitLink for each.
func followLinks(path string, visitLink func(link, target string)) (string, error) {
	resolved := path
	for range maxLinkCount {
		target, err := os.Readlink(resolved)
		if err != nil { // The first read reports a path that is not accessible.
			return resolved, nil
		}
		visitLink(resolved, target)
		if !filepath.IsAbs(target) {
			directory, err := filepath.EvalSymlinks(filepath.Dir(resolved)) // A ".." in target follows these links.
			if err != nil {
				return "", err
			}
			target = filepath.Join(directory, target)
		}
		resolved = target
	}
	return "", fmt.Errorf("more than %d symbolic links", maxLinkCount)
}

// linkChainFile links the chain file beside link to the one beside target. Release 36c4681 reads the former, and its
// save replaces link, after which nothing else names target.
func linkChainFile(link, target string) {
	link, target = link+chainFileSuffix, target+chainFileSuffix
	if current, err := os.Readlink(link); err == nil && current != target {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(link)
		}
	}
	// checkSharedChain checks a file that exists, and no save can replace a link in a read-only directory.
	_ = os.Symlink(target, link)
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
