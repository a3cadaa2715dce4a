package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// recoveryValidity bounds the time from the proposal of a recovery to its use.
const recoveryValidity = 4 * time.Hour

// authorizeRecovery adds a quorum's signatures to request. They come from the profile and from the file of
// --proposal, if set, which it creates or updates if signatures are missing.
func authorizeRecovery(
	client *clientInvocation, request *keyforgev1.RecoverReplicaRequest, nonces []uint64, flags *recoverFlags,
) error {
	path := flags.proposalPath
	call, err := newAdminInvocation(client)
	if err != nil {
		return err
	}
	expected := &record.RecoverReferee{Intact: request.GetIntact(), RestartTerm: request.GetRestartTerm(), Nonces: nonces}
	if expected.RestartTerm == 0 && flags.acceptsLoss {
		expected.AddOverride(record.LostEntriesOverride)
	}
	if expected.RestartTerm != 0 {
		if flags.acceptedResponseCount > 0 {
			expected.SetAcceptedResponseCount(flags.acceptedResponseCount)
		}
		if flags.acceptsErasedSecrets {
			expected.AddOverride(record.ErasedSecretsOverride)
		}
		expected.Size = request.GetLedgerSize()
		if err := expected.Root.UnmarshalText([]byte(request.GetLedgerRoot())); err != nil {
			return err
		}
	}
	proposal, err := call.readProposal(path)
	if errors.Is(err, fs.ErrNotExist) {
		changes := []*administration.Change{newActionChange(expected, recoveryValidity)}
		proposal, err = administration.NewProposal(call.getAuthority(), changes), nil
	}
	if err != nil {
		return err
	}
	// The description covers every field except the term and the nonces, which the proposal's author chose.
	if change := proposal.Changes[0]; len(proposal.Changes) != 1 || change.Describe() != expected.Describe() {
		return fmt.Errorf("%s proposes another change: the administrators %s", path, change.Describe())
	}
	if err := call.approveProposal(proposal); err != nil {
		return err
	}
	if missingCount := proposal.CountMissingSignatures(); missingCount > 0 {
		if path == "" {
			return command.NewUsageError("a recovery needs %s: pass --proposal FILE",
				protocol.FormatCount(missingCount, "more administrator", "more administrators"))
		}
		err := call.approveAndWrite(proposal, func(content []byte) error { return fileio.ReplaceFile(path, content, 0o644) })
		return cmp.Or(err, fmt.Errorf("%s lacks %s: collect them with `keyforge admin approve`, and repeat "+
			"this command", path, protocol.FormatCount(missingCount, "signature", "signatures")))
	}
	signed := proposal.Changes[0].GetSignedAction()
	request.RestartTerm, request.Authorization = signed.Action.(*record.RecoverReferee).RestartTerm, wire.Encode(signed)
	if request.GetRestartTerm() < flags.latestRestartTerm {
		return fmt.Errorf("%s has the restart term %d, but another recovery has %d: delete the file, and repeat this command",
			path, request.GetRestartTerm(), flags.latestRestartTerm)
	}
	return nil
}
