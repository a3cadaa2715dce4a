package state

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// These methods let a package declare the part of a View that it reads as an interface.

// GetGenesis returns Genesis.
func (v *View) GetGenesis() *protocol.Genesis { return v.Genesis }

// GetRegistry returns Registry.
func (v *View) GetRegistry() *Registry { return v.Registry }

// GetProtocolVersion returns ProtocolVersion.
func (v *View) GetProtocolVersion() protocol.Version { return v.ProtocolVersion }

// GetRules returns Rules.
func (v *View) GetRules() *Rules { return v.Rules }

// GetCounters returns Counters.
func (v *View) GetCounters() Counters { return v.Counters }
