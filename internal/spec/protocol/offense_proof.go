package protocol

// OffenseProof is an *Evidence, a *SigningEvidence or an *ECDSAEvidence.
type OffenseProof interface {
	// Judge returns whom the proof convicts, or an error if it convicts nobody.
	Judge() (Verdict, error)
	// GetSession returns the session of the offense. That of a partial signature issued the signer's share.
	GetSession() (ClusterID, SessionID)
}

// GetSession implements OffenseProof.
func (e *Evidence) GetSession() (ClusterID, SessionID) {
	return e.Descriptor.ClusterID, e.Descriptor.SessionID
}

// GetSession implements OffenseProof.
func (e *SigningEvidence) GetSession() (ClusterID, SessionID) {
	return e.Context.ClusterID, e.Context.SessionID
}
