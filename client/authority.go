package client

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const authorityFileSuffix = ".authority"

func (c *Client) openAuthority(genesis *protocol.Genesis, checkpointFile string) (*protocol.AuthorityTracker, error) {
	if checkpointFile != "" {
		checkpointFile += authorityFileSuffix
	}
	return authorityfile.OpenTracker(genesis, checkpointFile, func(err error) { c.authorityWriteError.Store(&err) })
}

func (c *Client) getAuthorityWriteError() error {
	if err := c.authorityWriteError.Load(); err != nil {
		return *err
	}
	return nil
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
