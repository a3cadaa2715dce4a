package state

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VerifyInAdvance fills the caches of package signature for commands that Raft has not committed yet, so that the
// serial Apply finds their proofs verified. It changes no result, even if the view is out of date by then.
func (v *View) VerifyInAdvance(commands [][]byte) {
	var batch signature.Batch
	for _, encoded := range commands {
		v.collectProofs(encoded, &batch)
	}
	batch.VerifyInAdvance()
}

// collectProofs verifies the draw of an encoded command, or adds its replicas' signatures to batch.
func (v *View) collectProofs(encoded []byte, batch *signature.Batch) {
	var command Command
	if !v.Rules.VerifiesAllDraws || wire.Decode(encoded, &command) != nil {
		return
	}
	switch body := command.Body.(type) {
	case *record.Open:
		_ = body.VerifyDraw(v)
	case *record.Issue:
		session, err := v.FindSession(body.SessionID)
		if err != nil {
			return
		}
		digest, err := v.computeVerificationDigest(body, session)
		for _, approval := range body.Verifications {
			if err == nil && approval.Signer < protocol.RefereeCount {
				batch.Add(v.GetAuthority().Referees[approval.Signer].Key, digest, approval.Signature)
			}
		}
	}
}
