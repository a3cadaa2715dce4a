package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func prepareIssue(view *View, i *record.Issue, command *Command) (mutation, error) {
	session, err := view.loadClosingSession(i.SessionID)
	if err != nil {
		return nil, err
	}
	if recovery := view.GetLatestRecovery(); view.Rules.BindsSessionsToBranch && session.OpenIndex < recovery.Index {
		return nil, newRejection(ErrStale, "session %s opened before the recovery at ledger index %d, and can only abort",
			session.ID, recovery.Index)
	}
	if view.Rules.WitnessesEntries && !GetRules(session.Version).WitnessesEntries {
		return nil, newRejection(ErrStale, "session %s opened under protocol version %d, and can only abort", session.ID,
			session.Version)
	}
	if err := checkDealers(i, view, session); err != nil {
		return nil, err
	}
	if err := checkPublicKey(i, view, session); err != nil {
		return nil, err
	}
	storeRecovery, err := prepareRecoveryDataStorage(i, command)
	if err != nil {
		return nil, err
	}
	if err := command.waivePrunedCheck(checkVerifications(i, view, session.Session, &command.precomputed)); err != nil {
		return nil, err
	}
	addGeneration, err := prepareGeneration(view, session, i.Key.Dispute != nil)
	return func(t *transaction) {
		if session.Generation == 0 {
			t.insertIndexRow(table.PublicKeys.NewKey(i.Key.PublicKey), session.OpenIndex)
		}
		storeRecovery(t)
		addGeneration(t)
	}, err
}

// prepareGeneration returns the part of an Issue that needs no key record.
func prepareGeneration(view *View, session *closingSession, isDisputed bool) (mutation, error) {
	retainEpochs, err := prepareEpochRetention(view, session)
	if err != nil {
		return nil, err
	}
	var releaseRecovery mutation
	if session.previous.State == SessionDisputed {
		if releaseRecovery, err = view.prepareRecoveryDataRelease(session.Previous.IssueIndex); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		counters := &view.Counters
		if session.Generation == 0 {
			counters.Keys++
		} else {
			counters.Reshares++
			retainEpochs(t)
			t.supersedeGeneration(&session.previous)
		}
		if releaseRecovery != nil {
			releaseRecovery(t)
		}
		session.vault.Generations = append(session.vault.Generations, Generation{OpenIndex: session.OpenIndex,
			IssueIndex: t.index})
		session.vault.AbortCount, t.issuedVault = 0, session.vault
		if session.Pin != session.vault.Pin {
			session.vault.Pin = session.Pin
			counters.PinnedKeys++
		}
		if !isDisputed {
			counters.UnanimousSessions++
			t.closeSession(session, SessionUnanimous)
		} else {
			counters.DisputedSessions++
			t.closeSession(session, SessionDisputed)
		}
	}, nil
}

// checkVerifications requires, from protocol version 3, that two replicas have verified the key for this session.
func checkVerifications(i *record.Issue, view *View, session *Session, known *precomputed) (err error) {
	if !view.Rules.RequiresVerifications {
		if len(i.Verifications) > 0 {
			return newRejection(ErrInvalid, "an issue with verifications needs protocol version 3")
		}
		return nil
	}
	digest, authority := known.verificationDigest, view.GetAuthority()
	if known.openIndex != session.OpenIndex {
		if digest, err = view.computeVerificationDigest(wire.Encode(&i.Key), session); err != nil {
			return err
		}
	} else if known.provingAuthority == authority {
		return nil
	}
	return view.runProofCheck(func() error {
		if err := authority.VerifyReplicaApprovals(protocol.VerificationQuorum, digest, i.Verifications); err != nil {
			return newRejection(ErrInvalid, "verifications of session %s: %v", i.SessionID, err)
		}
		return nil
	})
}

func (v *View) computeVerificationDigest(encodedKey []byte, session *Session) (protocol.Digest, error) {
	descriptor, err := v.GetDescriptor(session)
	if err != nil {
		return protocol.Digest{}, err
	}
	vrfKey := v.GetAuthorityAt(session.OpenIndex).VRFKey
	return protocol.ComputeEncodedVerificationDigest(descriptor.ComputeContext(), vrfKey, encodedKey), nil
}

func checkDealers(i *record.Issue, view *View, session *closingSession) error {
	if err := session.checkHeaderOrder(i.Key.Headers); err != nil {
		return err
	}
	if len(i.Key.Headers) < int(view.Genesis.Threshold) {
		return newRejection(ErrInvalid, "session %s has %d qualified dealers, expected at least %d", i.SessionID,
			len(i.Key.Headers), view.Genesis.Threshold)
	}
	if ejected := i.Key.GetQualified() & view.Registry.CollectEjected(session.getDealers()); ejected != 0 {
		return newRejection(ErrDealerEjected, "dealers %v of session %s", ejected.ListIndices(), i.SessionID)
	}
	if i.Key.Dispute == nil {
		return nil
	}
	if membersWithoutVerdict := i.Key.Dispute.Ejected &^ view.Registry.CollectEjected(
		session.Members); membersWithoutVerdict != 0 {
		return newRejection(ErrInvalid, "the record of session %s lists members %v as ejected, but they have no verdict",
			i.SessionID, membersWithoutVerdict.ListIndices())
	}
	return nil
}

// checkPublicKey requires a new public key for generation 0, and the vault's own for a reshare.
func checkPublicKey(i *record.Issue, view *View, session *closingSession) error {
	var openIndex table.IndexRow
	switch isIssued, err := view.Rows.FindRow(table.PublicKeys.NewKey(i.Key.PublicKey), &openIndex); {
	case err != nil:
		return err
	case session.Generation == 0 && isIssued:
		return newRejection(ErrDuplicate, "public key %x belongs to another vault", i.Key.PublicKey)
	case session.Generation > 0 && uint64(openIndex) != session.vault.Generations[0].OpenIndex:
		return newRejection(ErrInvalid, "reshare %s changes the public key to %x", i.SessionID, i.Key.PublicKey)
	}
	return nil
}
