package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// recoveryValidity bounds the time from the proposal of a recovery to its use.
const recoveryValidity = 4 * time.Hour

// authorizeRecovery returns expected with a quorum's signatures. They come from the profile and from the file at path,
// if set, which it creates or updates if signatures are missing.
func authorizeRecovery(
	ctx context.Context, client *clientInvocation, expected *record.RecoverLedger, path string,
) (*record.SignedAction, error) {
	call, err := newAdminInvocation(client)
	if err != nil {
		return nil, err
	}
	authority, err := call.findRecoveryAuthority(ctx)
	if err != nil {
		return nil, err
	}
	proposal, err := call.readProposal(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		changes := []*administration.Change{newActionChange(expected, recoveryValidity)}
		proposal, err = administration.NewProposal(authority, changes), nil
	}
	if err != nil {
		return nil, err
	}
	if change := proposal.Changes[0]; len(proposal.Changes) != 1 || !isSameRecovery(change.GetSignedAction(), *expected) {
		return nil, fmt.Errorf("%s proposes another change, so delete it unless the flags are wrong: the administrators %s",
			path, change.Describe())
	}
	if err := call.approveProposal(proposal); err != nil {
		return nil, err
	}
	if missingCount := proposal.CountMissingSignatures(); missingCount > 0 {
		if path == "" {
			return nil, command.NewUsageError("a recovery needs %s: pass --proposal FILE",
				protocol.FormatCount(missingCount, "more administrator", "more administrators"))
		}
		if isNew {
			err = call.approveAndWrite(proposal, func(content []byte) error { return fileio.CreateFile(path, content, 0o644) })
		} else {
			err = call.approveAndUpdate(ctx, proposal, path)
		}
		if missingCount = proposal.CountMissingSignatures(); err != nil || missingCount > 0 { // Others may have signed.
			return nil, cmp.Or(err, fmt.Errorf("%s lacks %s: collect them with `keyforge admin approve`, and repeat "+
				"this command", path, protocol.FormatCount(missingCount, "signature", "signatures")))
		}
	}
	return proposal.Changes[0].GetSignedAction(), nil
}

// isSameRecovery ignores the nonces and the term of a last resort, which the proposal's author chose.
func isSameRecovery(signed *record.SignedAction, expected record.RecoverLedger) bool {
	if signed == nil {
		return false
	}
	actual, isRecovery := signed.Action.(*record.RecoverLedger)
	if !isRecovery {
		return false
	}
	expected.Nonces = actual.Nonces
	if expected.AcceptsLoss {
		expected.RestartTerm = actual.RestartTerm
	}
	return bytes.Equal(wire.Encode(actual), wire.Encode(&expected))
}

// findRecoveryAuthority returns the authority against which the replicas verify a recovery: the one
// that most of them follow. It warns of each change in the profile that this authority lacks.
func (c *adminInvocation) findRecoveryAuthority(ctx context.Context) (*protocol.Authority, error) {
	agreed, counts := c.genesis.GetAuthority(), make(map[protocol.Digest]int)
	for endpoint := range c.client.GetEndpointCount() {
		changes, err := c.client.ListReplicaAuthorityChanges(ctx, endpoint)
		if err != nil {
			return nil, fmt.Errorf("read the authority changes of endpoint %d of the profile: %w", endpoint+1, err)
		}
		authority, err := validity.ExtendAuthority(c.genesis.GetAuthority(), changes...)
		if err != nil {
			return nil, err
		}
		digest := authority.ComputeDigest()
		if counts[digest]++; counts[digest] > counts[agreed.ComputeDigest()] {
			agreed = authority
		}
	}
	known := c.getAuthority()
	for number := uint32(1); number <= known.Number; number++ {
		if !agreed.Extends(known.FindByNumber(number)) {
			fmt.Fprintf(c.stderr, "warning: the replicas lack authority change %d of this profile, so the administrators "+
				"and keys that it replaced are valid. After the recovery, run `keyforge key reconcile --accept-loss`, and "+
				"repeat that change.\n", number)
		}
	}
	return agreed, nil
}
