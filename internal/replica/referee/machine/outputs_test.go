package machine

import (
	"reflect"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const vouchingClass = "waits in Scope.Send for the certification of the whole ledger"

// messageClasses says why no recovery can contradict what the receiver of each message type concludes.
var messageClasses = map[string]string{
	vouchingClass: `StatementConfirmation EvidenceSettled LinkReceipt ClockReport ClosingReport`,

	"waits for the certification of the record that it proves or depends on": `ApprovalResponse CertifiedAction
		CertifiedOutcomeBatch CertifiedOutcomeResponse ClosedKeyProof EpochStatus ExportResponse LedgerSizeResponse
		RelayedCheckpoint RetainedRecords SigningAssignment
		OutcomeFeed`,

	"waits for the witnesses": `CheckpointSignature SegmentCertificate WitnessedPrefix`,

	"is acted on only after a StatementConfirmation": `LateHeaderSettled Registration`,

	"belongs to a session, whose only result is a record": `Assignment Release DealRequest
		WorkerAssignment SessionStatus VerifiedDraft DraftReceipt FinalDraft SessionAbort RunnerEvidence UnusedDealings
		ProgressReport SessionResult StallNotice StallReport WorkerList ReplicaState WorkerReport
		DisputeUpdate DisputeQuery DisputeReceipt SessionConfirmation DealingAuditRequest`,

	"supplies signed pads, which depend on no record": `PadCommitmentRequest PadCommitmentResponse PadDelivery PadOrders
		PadPool PadRecipientList PadRecipientQuery`,

	"belongs to an ECDSA signature, and originates at an operator or a coordinator": `ECDSAAnswer
		ECDSAEvidenceSubmission ECDSAJoinRequest ECDSAJoinResponse ECDSAParts ECDSAProgress ECDSARequest ECDSASetupRequest
		SetupExchange`,

	"carries what the administrators have signed": `AuthorityChanges Directory FenceRequest RestoredAddress`,

	"asks for something, or makes its receiver more cautious": `ClockSample ConfirmationRequest ConsistencyProof
		DealProbe DelayNotice EnrollmentNotice HeaderListRequest HeadRequest HeartbeatRequest ImpairmentNotice Ping
		LinkPageQuery LinkQuery RelayedLinkPage
		LeaderAnnouncement LeaderReport LoadRequest PieceRequest PossessionChallenge RetentionNotice SegmentPiece
		OutcomeReferral SegmentQuery SegmentRelayRequest ShareStorageQuery`,

	"stays among the replicas, whose own outputs wait": `ApprovalRequest CheckpointRequest
		CancellationNotice KeyCancellation KeyRequest KeyResponse KeyVerification
		KeyVerificationRequest MissingPeers ObservationRequest ObservationResponse OwnerRequest OwnerResponse
		RecoveryNotice RelayedChallenge RelayedProof ReopeningNotice ReplicaReport Replication ReturnReport
		RootComparison RunnerApprovalRequest RunnerApprovalResponse SegmentProposal TunnelFrame
		SegmentAssignment SegmentSignature ShareStorageReceipt RelayedStorageReceipts`,

	"originates at an operator or a coordinator": `AcknowledgementSubmission ActionRequest
		CertifiedOutcomeQuery CertifiedOutcomeRequest ClosedKeyQuery ConsistencyRequest CoordinatorNotice
		DealingRejection UnusedCombination DealProbeResponse DealResponse EpochRegistration
		EvidenceSubmission ExportQuery FenceResponse ForkNotice HeaderList HeadReport Heartbeat
		BackupNotice Pong LinkAttestation LinkPage LinkPageRequest HostNotice BuildNotice
		JustificationSubmission LateHeader LeaderQuery LedgerSizeRequest LinkReport LoadReport NonceRequest
		NonceResponse PartialRequest PartialResponse PieceChunk PossessionProof
		SigningQuery SigningReceipt
		RetainedRecordRequest SegmentAcknowledgement SegmentReceipt SessionQuery ShareConfirmation SignedConfirmation
		SignedAcknowledgement SigningEvidenceSubmission SigningResult StatementQuery DealingAuditResponse`,
}

func TestEveryMessageTypeIsClassified(t *testing.T) {
	classByName := make(map[string]string)
	for class, names := range messageClasses {
		for name := range strings.FieldsSeq(names) {
			if _, isRepeated := classByName[name]; isRepeated {
				t.Errorf("%s has two classes", name)
			}
			classByName[name] = class
		}
	}
	for _, prototype := range message.ListPrototypes() {
		name := reflect.TypeOf(prototype).Elem().Name()
		if class, found := classByName[name]; !found {
			t.Errorf("messageClasses lacks %s; decide what it waits for, with Outputs in docs/witnesses.md", name)
		} else if vouchesForLedger(prototype) != (class == vouchingClass) {
			t.Errorf("vouchesForLedger returns %t for %s, which %s", vouchesForLedger(prototype), name, class)
		}
		delete(classByName, name)
	}
	for name := range classByName {
		t.Errorf("messageClasses lists %s, which is no message type", name)
	}
}
