package protocol

// AwaitsTranscriptReceipts reports whether a disputed key or reshare is proposed only after Threshold members have
// synced their shares.
func (d *Descriptor) AwaitsTranscriptReceipts() bool { return d.Version >= Version5 }

// ComputeExcerptDigest identifies an excerpt of the session with context.
func ComputeExcerptDigest(context Digest, excerpt *Excerpt) Digest {
	return computeValueDigest("excerpt", excerpt, context[:])
}
