package client

import (
	"bytes"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const authorityFileSuffix = ".authority"

// openAuthorityStore returns the store of the file beside checkpointPath.
func openAuthorityStore(
	tracker *protocol.AuthorityTracker, checkpointPath string, closing <-chan struct{},
) (*authorityfile.Store, error) {
	path := checkpointPath + authorityFileSuffix
	return authorityfile.OpenStore(tracker, path, closing, func(err error) {
		slog.Warn("the Keyforge authority changes are not saved; retrying", "path", path, "error", err)
	})
}

// ListAuthorityChanges returns the encoded replacements of keys (docs/formats.md) that the client has verified.
// Every response brings the client up to date.
func (c *Client) ListAuthorityChanges() [][]byte {
	changes := c.authority.GetAuthority().ListChanges(0)
	for index, change := range changes {
		changes[index] = bytes.Clone(change)
	}
	return changes
}
