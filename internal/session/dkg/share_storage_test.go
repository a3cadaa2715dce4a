package dkg_test

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// SaveShare completes at once, because the harness has no disks.
func (memberHost) SaveShare(_ *protocol.Receiver, _ *protocol.Transcript, done func()) { done() }
