package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ConfirmGeneration commits every member's confirmation of an issued session.
func (f *Fixture) ConfirmGeneration(session *state.Session) state.Result {
	keyRecord := protocoltest.Require(f.GetView().GetKeyRecord(session.CloseIndex))
	digest := record.ComputeConfirmationDigest(f.Genesis.ClusterID, session.ID, keyRecord.Commitments, false)
	confirmation := record.Confirmation{OpenIndex: session.OpenIndex}
	for signer, member := range session.Members {
		confirmation.Approvals = append(confirmation.Approvals, protocol.Approval{Signer: uint8(signer),
			Signature: f.Operators[member.Operator].SigningKey.Sign(digest)})
	}
	return f.CommitBody(&record.ConfirmShares{Confirmations: []record.Confirmation{confirmation}})
}

// ReshareKey commits count confirmed generations of an issued vault, and returns the last.
func (f *Fixture) ReshareKey(vaultID string, count int) (last *state.Session) {
	for range count {
		last = f.IssueKey(vaultID, f.GetVault(vaultID).Curve).Session
		f.ConfirmGeneration(last)
	}
	return last
}

// ListEntries commits the lists of all prunable entries.
func (f *Fixture) ListEntries() {
	request := query.ListRequest{ListCount: 1 << 20, IncludesPartial: true}
	for _, list := range protocoltest.Require(f.GetView().PlanPruneLists(request)).Lists {
		f.CommitBody(list)
	}
}

// PruneEntries lists all prunable entries, records a backup, and prunes them.
func (f *Fixture) PruneEntries() {
	f.ListEntries()
	f.CommitBody(NewBackup(f.GetView()))
	for {
		prune := protocoltest.Require(f.GetView().PlanPrune())
		if prune == nil {
			return
		}
		f.CommitBody(prune)
	}
}
