package state

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Rules names every difference between the ledger rules of two protocol versions. A stored ledger must replay
// unchanged, so a released version's values never change.
type Rules struct {
	// ForbidsDowngrades rejects the selection of a lower version.
	ForbidsDowngrades bool
	// VerifiesAllDraws verifies the draw proof of a new key, besides that of a reshare.
	VerifiesAllDraws bool
	// RanksCommittees orders operators by VRF tickets, limits the seeds of a key, and keeps the members in a reshare
	// unless the tenant requests a redraw.
	RanksCommittees bool
	// RequiresVerifications requires two replicas' signatures in an Issue.
	RequiresVerifications bool
	// VerifiesAbortHeaders verifies the headers in an Abort.
	VerifiesAbortHeaders bool
	// RequiresObservations requires three replicas' observations for a transition to offline or lost.
	RequiresObservations bool
	// HashesTenant includes the tenant in the hash of a new vault, and verifies that hash.
	HashesTenant bool
	// RefusesSimilarNames rejects a new spelling of an existing name.
	RefusesSimilarNames bool
	// ChangesAuthority accepts record.ChangeAuthority.
	ChangesAuthority bool
	// OrdersMoves orders a node's addresses by their proposal times.
	OrdersMoves bool
	// RotatesTenantKeys accepts a second key of a tenant, and revocations that name a key.
	RotatesTenantKeys bool
	// HasAuditors accepts record.AddAuditor.
	HasAuditors bool
	// ChoosesBranches accepts record.ChooseBranch.
	ChoosesBranches bool
	// AuthorizesSpending accepts enrollments, spending requests and verdicts on signers.
	AuthorizesSpending bool
	// ClosesVaults accepts the records of a closing.
	ClosesVaults bool
	// ErasesEpochs accepts share confirmations, backups, pool rotations and erasures, and no unsigned release.
	ErasesEpochs bool
	// DrainsRetirements completes a retirement only if all keys of the operator are exempt.
	DrainsRetirements bool

	// PinsKeys requires a recovery key in a new enrollment, and pins sessions to the tenant's credential chain.
	PinsKeys bool
	// CancelsSupersededEnrollments cancels a pending enrollment at a revocation, a spending request or another
	// enrollment, and lets no revoked certificate cancel one.
	CancelsSupersededEnrollments bool
	// ProvesOwners derives a vault's tenant from its hash, instead of its stored owner.
	ProvesOwners bool
	// HasArchivists accepts record.AddArchivist.
	HasArchivists bool
	// IndexesAuditEvents writes table.AuditIndex.
	IndexesAuditEvents bool
	// IndexesVaultChanges adds closings and redraws to that index.
	IndexesVaultChanges bool
	// RetainsRecords writes table.Retained.
	RetainsRecords bool
	// RetainsOnlyCopiedRecords limits that table to record.IsCopiedByOperators.
	RetainsOnlyCopiedRecords bool
	// RecordsLossyRecoveries accepts record.RecoverReferee.
	RecordsLossyRecoveries bool
	// BindsExemptionsToRoot replaces record.ExemptKeys with record.ExemptBranchKeys.
	BindsExemptionsToRoot bool

	// BindsSessionsToBranch names the latest recovery in each descriptor, and rejects the keys of earlier sessions.
	BindsSessionsToBranch bool
	// BindsActionsToAuthority rejects an action that was proposed before a change of the administrators.
	BindsActionsToAuthority bool
	// AcceptsAnyAuthorityKey commits an authority change that names the key of another party.
	AcceptsAnyAuthorityKey bool
	// IgnoresRecoveryKeyCertificate extends a credential chain whose recovery key is also that of a certificate.
	IgnoresRecoveryKeyCertificate bool
	// KeepsLongestExport offers holders the export request that expires last, instead of the latest.
	KeepsLongestExport bool
	// ReopensOpenVaults accepts a request to reopen an open vault, which consumes its sequence.
	ReopensOpenVaults bool
	// ReinstatesClosings accepts the last step of a closing without the earlier ones.
	ReinstatesClosings bool
	// ReinstatesRetirements accepts a retirement before the operators of the genesis have their first epochs.
	ReinstatesRetirements bool
	// RetiresRetiredOperators records the first immediate retirement of an operator whose retirement is complete.
	RetiresRetiredOperators bool
	// LimitsExemptions applies an exemption only to the retirements in the ledger prefix that it names.
	LimitsExemptions bool
	// FailsUnfillableRedraws returns to the key's members if the pool cannot fill a redraw.
	FailsUnfillableRedraws bool
	// ErasesFinalEpoch accepts record.FinalEpoch.
	ErasesFinalEpoch bool
	// RequiresSecondBackup counts a backup only as far as a second key has recorded one, while an archivist exists.
	RequiresSecondBackup bool
	// KeepsReleasedRecoveryData keeps released recovery data until a backup holds the release.
	KeepsReleasedRecoveryData bool
	// SuspendsCreates suspends each tenant's creates after a record.RecoverReferee.
	SuspendsCreates bool

	// ReopeningWinsTie accepts a reopening with the sequence of the running closing, which had competed with it.
	ReopeningWinsTie bool
	// OrdersTiesByExpiry limits that to a reopening that expires no earlier than the closing's request.
	OrdersTiesByExpiry bool
	// WitnessesEntries maintains the witness set, accepts a recovery without a loss, and rejects the keys of sessions
	// from earlier versions.
	WitnessesEntries bool
	// ReplacesFutureTimes lets an export request or a move replace one that a clock has dated in the future.
	ReplacesFutureTimes bool
	// SuspendsTenants replaces record.AcceptLoss with record.ResumeTenant.
	SuspendsTenants bool
	// CountsApprovals accepts a link that names approvers.
	CountsApprovals bool
	// MarksReturnedLinks accepts record.ExtendChain.IsReturned.
	MarksReturnedLinks bool
	// OrdersLinksByTime rejects a link that fails protocol.ChainLink.CheckTimeOrder.
	OrdersLinksByTime bool
	// BindsLinksToPredecessor accepts record.ExtendChain.Binding, and requires it of each tenant that has used it.
	BindsLinksToPredecessor bool
	// BindsApprovalsToEpoch accepts protocol.SpendingApprovals.PolicyEpoch.
	BindsApprovalsToEpoch bool
	// ConsumesApprovals writes table.UsedApprovals, rejects a second record with the same approvals, and accepts
	// record.ConsumeApprovals.
	ConsumesApprovals bool
	// BindsEpochsToRotation requires a record.RotationClaim with each active operator's next epoch after a
	// record.RotatePool. An operator without an epoch must replace its first one.
	BindsEpochsToRotation bool
	// EncryptsBackups lets archivists fetch the key, once no rollback to a release without encryption is possible.
	EncryptsBackups bool
	// PrunesEntries writes table.Prunable, and so accepts record.PruneList and record.Prune.
	PrunesEntries bool
	// HasECDSAKeys accepts protocol.SchemeECDSA.
	HasECDSAKeys bool
	// IndexesCurrentState writes the tables CurrentKeys, PendingClosings, Departures and RedrawDigests.
	IndexesCurrentState bool
	// IgnoresScanSize completes a retirement from the reference counts alone.
	IgnoresScanSize bool
	// RetiresJointly accepts record.RetireOperators.
	RetiresJointly bool

	// FillsWitnessSets keeps each witness set at GetMinWitnessCount members, with operators that are not eligible.
	FillsWitnessSets bool
	// SkipsOfflineReplacements prefers online operators for the vacancies of a committee with fewer than t online members.
	SkipsOfflineReplacements bool
	// BacksUpLostEpochs delays the final erasure of an operator without any epoch until a backup has the latest recovery.
	BacksUpLostEpochs bool
}

// rulesByVersion is the only mapping from protocol versions to ledger rules.
var rulesByVersion = func() (rules [protocol.LatestVersion + 1]Rules) {
	for version := range protocol.LatestVersion + 1 {
		since := func(first protocol.Version) bool { return version >= first }
		between := func(first, last protocol.Version) bool { return version >= first && version <= last }
		rules[version] = Rules{
			ForbidsDowngrades:     since(protocol.Version3),
			VerifiesAllDraws:      since(protocol.Version3),
			RanksCommittees:       since(protocol.Version3),
			RequiresVerifications: since(protocol.Version3),
			VerifiesAbortHeaders:  since(protocol.Version3),
			RequiresObservations:  since(protocol.Version3),
			HashesTenant:          since(protocol.Version3),
			RefusesSimilarNames:   since(protocol.Version3),
			ChangesAuthority:      since(protocol.Version3),
			OrdersMoves:           since(protocol.Version3),
			RotatesTenantKeys:     since(protocol.Version3),
			HasAuditors:           since(protocol.Version3),
			ChoosesBranches:       between(protocol.Version3, protocol.Version5),
			AuthorizesSpending:    since(protocol.Version3),
			ClosesVaults:          since(protocol.Version3),
			ErasesEpochs:          since(protocol.Version3),
			DrainsRetirements:     since(protocol.Version3),

			PinsKeys:                     since(protocol.Version4),
			CancelsSupersededEnrollments: since(protocol.Version4),
			ProvesOwners:                 since(protocol.Version4),
			HasArchivists:                since(protocol.Version4),
			IndexesAuditEvents:           since(protocol.Version4),
			IndexesVaultChanges:          since(protocol.Version6),
			RetainsRecords:               since(protocol.Version4),
			RetainsOnlyCopiedRecords:     since(protocol.Version6),
			RecordsLossyRecoveries:       between(protocol.Version4, protocol.Version5),
			BindsExemptionsToRoot:        since(protocol.Version4),

			BindsSessionsToBranch:         since(protocol.Version5),
			BindsActionsToAuthority:       since(protocol.Version5),
			AcceptsAnyAuthorityKey:        since(protocol.Version5),
			IgnoresRecoveryKeyCertificate: since(protocol.Version5),
			KeepsLongestExport:            since(protocol.Version5),
			ReopensOpenVaults:             since(protocol.Version5),
			ReinstatesClosings:            between(protocol.Version5, protocol.Version5),
			ReinstatesRetirements:         between(protocol.Version5, protocol.Version5),
			RetiresRetiredOperators:       since(protocol.Version5),
			LimitsExemptions:              since(protocol.Version5),
			FailsUnfillableRedraws:        since(protocol.Version5),
			ErasesFinalEpoch:              since(protocol.Version5),
			RequiresSecondBackup:          since(protocol.Version5),
			KeepsReleasedRecoveryData:     since(protocol.Version5),
			SuspendsCreates:               between(protocol.Version5, protocol.Version5),

			ReopeningWinsTie: since(protocol.Version6),
			WitnessesEntries: since(protocol.Version6),

			ReplacesFutureTimes:   since(protocol.Version6),
			SuspendsTenants:       since(protocol.Version6),
			CountsApprovals:       since(protocol.Version6),
			MarksReturnedLinks:    since(protocol.Version6),
			OrdersLinksByTime:     since(protocol.Version7),
			BindsApprovalsToEpoch: since(protocol.Version7),
			ConsumesApprovals:     since(protocol.Version7),
			OrdersTiesByExpiry:    since(protocol.Version7),
			BindsEpochsToRotation: since(protocol.Version6),
			EncryptsBackups:       since(protocol.Version6),
			PrunesEntries:         since(protocol.Version6),
			HasECDSAKeys:          since(protocol.Version6),

			IndexesCurrentState: since(protocol.Version6),
			IgnoresScanSize:     since(protocol.Version6),
			RetiresJointly:      since(protocol.Version6),

			FillsWitnessSets: since(protocol.Version7),

			SkipsOfflineReplacements: since(protocol.Version7),
			BacksUpLostEpochs:        since(protocol.Version7),
			BindsLinksToPredecessor:  since(protocol.Version7),
		}
	}
	return rules
}()

// GetRules returns the rules of version, which the caller must not modify. An unknown version gets the latest ones.
func GetRules(version protocol.Version) *Rules {
	return &rulesByVersion[min(version, protocol.LatestVersion)]
}
