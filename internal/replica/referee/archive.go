package referee

import "github.com/fuller-keyforge/keyforge/internal/replica/referee/erasure"

// ReportArchive notes that a following archive has synced the first size entries.
func (n *Node) ReportArchive(size uint64) { n.router.DeliverEvent(erasure.ArchiveReport{Size: size}) }
