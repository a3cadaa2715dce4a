package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CertifiedAction holds a record.SignedAction that operators and coordinators follow: a node's latest address, the
// latest recovery, or the latest one with a loss. Every replica sends each one on a new link, and repeats it.
type CertifiedAction struct{ record.CertifiedEntry }

// RestoredAddress replaces the CertifiedAction of an address while the sender awaits a recovery.
type RestoredAddress struct{ record.CertifiedEntry }

// ActionRequest asks a replica to repeat its CertifiedAction messages. An operator sends it if it lacks that replica's
// proof of the followed recovery.
type ActionRequest struct{}

// Transcode implements wire.Value.
func (*ActionRequest) Transcode(*wire.Codec) {}
