package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxLinkCount is the limit of Linux for one path.
const maxLinkCount = 40

// listLinkedPaths returns path and the targets of the symbolic links that start there. The last one need not exist.
// Processes that name a file through different links thus share its state and its lock.
func listLinkedPaths(path string) ([]string, error) {
	paths := []string{path}
	for range maxLinkCount {
		link := paths[len(paths)-1]
		target, err := os.Readlink(link)
		if err != nil { // The first read reports a path that is not accessible.
			return paths, nil
		}
		if !filepath.IsAbs(target) {
			directory, err := filepath.EvalSymlinks(filepath.Dir(link)) // A ".." in target follows these links.
			if err != nil {
				return nil, fmt.Errorf("%w %s: %w", errLocalFile, path, err)
			}
			target = filepath.Join(directory, target)
		}
		paths = append(paths, target)
	}
	return nil, fmt.Errorf("%w %s: more than %d symbolic links", errLocalFile, path, maxLinkCount)
}

// selectUserChainFile returns the Config.ChainFile of a profile, which depends only on the user and the cluster, so
// that it outlasts deployments. It returns "" if the user has no accessible state directory.
func selectUserChainFile(clusterID protocol.ClusterID) string {
	directory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(directory) {
		home, err := os.UserHomeDir()
		if err != nil {
			return ""
		}
		directory = filepath.Join(home, ".local", "state")
	}
	path := filepath.Join(directory, "keyforge", Hex(clusterID[:]).String())
	if _, err := os.Stat(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return path
}

// listProfileChainFiles returns the absolute paths of the chain files beside a profile and the links to it.
func listProfileChainFiles(profilePath string) ([]string, error) {
	profilePath, err := filepath.Abs(profilePath)
	if err != nil {
		return nil, err
	}
	paths, err := listLinkedPaths(profilePath)
	if err != nil {
		return nil, err
	}
	chainPaths := []string{paths[len(paths)-1] + chainFileSuffix}
	for _, link := range paths[:len(paths)-1] {
		chainPaths = append(chainPaths, link+chainFileSuffix)
	}
	return chainPaths, nil
}
