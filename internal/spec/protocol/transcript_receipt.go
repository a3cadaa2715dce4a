package protocol

// AwaitsTranscriptReceipts reports whether a disputed key or reshare is proposed only after Threshold members have
// synced their shares. Operators of builds before Version5 send no receipt.
func (d *Descriptor) AwaitsTranscriptReceipts() bool { return d.Version >= Version5 }

// ComputeExcerptDigest identifies an excerpt of the session with context.
func ComputeExcerptDigest(context Digest, excerpt *Excerpt) Digest {
	return computeValueDigest("excerpt", excerpt, context[:])
}
