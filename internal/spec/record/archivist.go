package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// AddArchivist lets an identity key extend an archive and record it, from protocol version 4.
type AddArchivist struct {
	protocol.Party
}

// Describe implements Action.
func (a *AddArchivist) Describe() string {
	return fmt.Sprintf("added archivist %s with key %s", a.Name, a.Key)
}

// RevokeArchivist permanently invalidates an archivist's name and key.
type RevokeArchivist struct {
	Name string
}

// Transcode implements wire.Value.
func (r *RevokeArchivist) Transcode(c *wire.Codec) { c.String(&r.Name, protocol.MaxNameSize) }

// Describe implements Action.
func (r *RevokeArchivist) Describe() string { return "revoked archivist " + r.Name }
