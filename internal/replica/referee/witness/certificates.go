package witness

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// certificateState holds the headers of the verified certificates that end beyond the witnessed size. Each is a segment
// of the local ledger in its term.
type certificateState struct{ certified []segment.Header }

// isCertificateUseful reports whether header is that of local entries, of which some are not known to be witnessed. A
// replica that lacks the entries learns their witnessing from its peers.
func (w *writer) isCertificateUseful(header *segment.Header) bool {
	return w.isReadable() && header.Term == w.witnessed.Term && header.End.Size > w.witnessed.Size &&
		!slices.Contains(w.certified, *header) && w.containsBoundary(header.End) && w.containsBoundary(header.Start)
}

// handleCertificate does not recompute the segment. One of its two signers is correct, and has computed it from a
// ledger with the same end.
func (w *writer) handleCertificate(_ machine.Peer, certificate *message.SegmentCertificate) {
	header := &certificate.Header.Header
	if !w.isCertificateUseful(header) {
		return
	}
	set, authority := w.findSet(header.Start.Size), w.GetView().GetAuthority()
	if set == nil || header.End.Size > set.endIndex {
		return
	}
	var err error
	w.Offload(func() { err = certificate.Verify(authority, set.quorum, set.keys) }, func() {
		if err != nil || !w.isCertificateUseful(header) {
			return
		}
		w.certified = slices.DeleteFunc(w.certified, func(h segment.Header) bool { return h.End.Size <= w.witnessed.Size })
		if len(w.certified) == maxWindowLength {
			w.certified = slices.Delete(w.certified, 0, 1)
		}
		w.certified = append(w.certified, *header)
		w.updateState()
	})
}
