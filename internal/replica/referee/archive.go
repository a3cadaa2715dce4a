package referee

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/erasure"
)

// ReportArchive notes that the following archive of the caller with key has synced the first size entries.
func (n *Node) ReportArchive(key signature.PublicKey, size uint64) {
	n.router.DeliverEvent(erasure.ArchiveReport{Key: key, Size: size})
}
