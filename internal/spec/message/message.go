// Package message defines what Keyforge nodes send to each other. A message never names its
// sender: that is the authenticated peer of the link, or the signature inside.
package message

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Message is a pointer to one of the structures in prototypes. Nobody modifies a message after sending it.
type Message interface{ wire.Value }

// Sender delivers messages in order, or drops them. Send never blocks.
type Sender interface {
	Send(to signature.PublicKey, m Message)
}

// Handler receives a node's link events, inside its event loop.
type Handler interface {
	HandleMessage(from signature.PublicKey, m Message)
	HandleConnect(peer signature.PublicKey)
	HandleDisconnect(peer signature.PublicKey)
}

// ErrUnknownType is returned for a message type that this build does not know, such as one of a later version.
var ErrUnknownType = errors.New("unknown message type")

// prototypes assigns each message its type byte, which never changes.
// Bytes 5 to 10, 18, 19, 22, 25, 26, 29, 30, 37 to 40, 48, 49, 64 to 68, 76, 77, 80, 81, 171 and 172 are reserved.
var prototypes = map[byte]Message{
	1:  (*Assignment)(nil),
	2:  (*Release)(nil),
	3:  (*DealRequest)(nil),
	4:  (*DealResponse)(nil),
	11: (*DisputeUpdate)(nil),
	12: (*AcknowledgementSubmission)(nil),
	13: (*JustificationSubmission)(nil),
	14: (*EvidenceSubmission)(nil),
	15: (*EvidenceSettled)(nil),
	16: (*LateHeader)(nil),
	17: (*LateHeaderSettled)(nil),
	20: (*KeyVerificationRequest)(nil),
	21: (*KeyVerification)(nil),
	23: (*SessionQuery)(nil),
	24: (*SessionConfirmation)(nil),
	27: (*ProgressReport)(nil),
	28: (*SessionResult)(nil),
	31: (*DealingRejection)(nil),
	50: (*RunnerApprovalRequest)(nil),
	51: (*RunnerApprovalResponse)(nil),
	60: (*UnusedDealings)(nil),
	61: (*DealingAuditRequest)(nil),
	62: (*DealingAuditResponse)(nil),
	63: (*UnusedCombination)(nil),

	226: (*WorkerAssignment)(nil),
	227: (*SessionStatus)(nil),
	228: (*VerifiedDraft)(nil),
	229: (*DraftReceipt)(nil),
	230: (*FinalDraft)(nil),
	231: (*SessionAbort)(nil),
	232: (*RunnerEvidence)(nil),
	233: (*WorkerList)(nil),
	234: (*ReplicaState)(nil),
	235: (*WorkerReport)(nil),
	210: (*OutcomeFeed)(nil),
	211: (*OutcomeReferral)(nil),
	212: (*SegmentAssignment)(nil),
	213: (*SegmentSignature)(nil),
	214: (*SegmentRelayRequest)(nil),
	215: (*SignedAcknowledgement)(nil),
	216: (*SegmentCertificate)(nil),
	217: (*PadPool)(nil),

	32:  (*LeaderAnnouncement)(nil),
	33:  (*Directory)(nil),
	52:  (*LeaderQuery)(nil),
	53:  (*LeaderReport)(nil),
	34:  (*Heartbeat)(nil),
	35:  (*Registration)(nil),
	36:  (*EpochRegistration)(nil),
	41:  (*ShareConfirmation)(nil),
	90:  (*ShareStorageReceipt)(nil),
	91:  (*ShareStorageQuery)(nil),
	92:  (*RelayedStorageReceipts)(nil),
	42:  (*PossessionChallenge)(nil),
	43:  (*PossessionProof)(nil),
	44:  (*Replication)(nil),
	45:  (*ApprovalRequest)(nil),
	46:  (*ApprovalResponse)(nil),
	47:  (*ReplicaReport)(nil),
	54:  (*MissingPeers)(nil),
	55:  (*HostNotice)(nil),
	250: (*BuildNotice)(nil),

	69: (*ConfirmationRequest)(nil),
	70: (*SignedConfirmation)(nil),
	71: (*EpochStatus)(nil),
	72: (*RetentionNotice)(nil),
	73: (*RetainedRecordRequest)(nil),
	74: (*RetainedRecords)(nil),
	75: (*RecoveryNotice)(nil),

	82: (*KeyRequest)(nil),
	83: (*KeyCancellation)(nil),
	84: (*KeyResponse)(nil),

	144: (*SigningAssignment)(nil),
	145: (*SigningResult)(nil),
	146: (*NonceRequest)(nil),
	147: (*NonceResponse)(nil),
	148: (*PartialRequest)(nil),
	149: (*PartialResponse)(nil),
	150: (*SigningEvidenceSubmission)(nil),
	151: (*ClockReport)(nil),
	152: (*EnrollmentNotice)(nil),
	153: (*ExportQuery)(nil),
	154: (*ExportResponse)(nil),
	155: (*DelayNotice)(nil),
	168: (*CancellationNotice)(nil),
	156: (*LinkReport)(nil),
	157: (*LinkReceipt)(nil),
	159: (*CoordinatorNotice)(nil),
	160: (*LinkQuery)(nil),
	161: (*LinkAttestation)(nil),
	174: (*LinkPageRequest)(nil),
	175: (*LinkPageQuery)(nil),
	176: (*LinkPage)(nil),
	177: (*RelayedLinkPage)(nil),

	200: (*ECDSAJoinRequest)(nil),
	201: (*ECDSAJoinResponse)(nil),
	202: (*ECDSAParts)(nil),
	203: (*ECDSARequest)(nil),
	204: (*ECDSAAnswer)(nil),
	205: (*ECDSAEvidenceSubmission)(nil),
	206: (*SetupExchange)(nil),
	207: (*ECDSAProgress)(nil),
	208: (*ECDSASetupRequest)(nil),
	199: (*SigningQuery)(nil),
	209: (*SigningReceipt)(nil),

	164: (*ClosingReport)(nil),
	165: (*ClosedKeyQuery)(nil),
	166: (*ClosedKeyProof)(nil),
	167: (*ReopeningNotice)(nil),

	96:  (*CheckpointSignature)(nil),
	97:  (*CertifiedOutcomeRequest)(nil),
	98:  (*CertifiedOutcomeBatch)(nil),
	99:  (*CertifiedOutcomeQuery)(nil),
	100: (*CertifiedOutcomeResponse)(nil),
	101: (*StatementQuery)(nil),
	102: (*StatementConfirmation)(nil),
	103: (*OwnerRequest)(nil),
	104: (*OwnerResponse)(nil),
	105: (*CertifiedAction)(nil),
	106: (*RestoredAddress)(nil),
	173: (*ActionRequest)(nil),
	107: (*ForkNotice)(nil),
	110: (*CheckpointRequest)(nil),
	111: (*RelayedCheckpoint)(nil),
	120: (*RootComparison)(nil),
	121: (*SegmentProposal)(nil),
	122: (*WitnessedPrefix)(nil),

	128: (*AuthorityChanges)(nil),
	136: (*ImpairmentNotice)(nil),
	137: (*ClockSample)(nil),
	138: (*LoadRequest)(nil),
	139: (*LoadReport)(nil),
	143: (*TunnelFrame)(nil),
	240: (*Ping)(nil),
	241: (*Pong)(nil),
	242: (*StallNotice)(nil),
	243: (*StallReport)(nil),

	112: (*ObservationRequest)(nil),
	113: (*ObservationResponse)(nil),
	114: (*HeartbeatRequest)(nil),
	115: (*ReturnReport)(nil),
	116: (*DealProbe)(nil),
	117: (*DealProbeResponse)(nil),
	118: (*RelayedChallenge)(nil),
	119: (*RelayedProof)(nil),

	180: (*SegmentPiece)(nil),
	181: (*SegmentAcknowledgement)(nil),
	182: (*ConsistencyRequest)(nil),
	183: (*ConsistencyProof)(nil),
	184: (*HeadRequest)(nil),
	185: (*HeadReport)(nil),
	186: (*LedgerSizeRequest)(nil),
	187: (*LedgerSizeResponse)(nil),
	188: (*FenceRequest)(nil),
	189: (*FenceResponse)(nil),
	190: (*HeaderListRequest)(nil),
	191: (*HeaderList)(nil),
	192: (*PieceRequest)(nil),
	193: (*PieceChunk)(nil),
	194: (*BackupNotice)(nil),
	195: (*SegmentQuery)(nil),
	196: (*SegmentReceipt)(nil),
	197: (*DisputeQuery)(nil),
	198: (*DisputeReceipt)(nil),

	220: (*PadRecipientQuery)(nil),
	221: (*PadRecipientList)(nil),
	222: (*PadOrders)(nil),
	223: (*PadCommitmentRequest)(nil),
	224: (*PadCommitmentResponse)(nil),
	225: (*PadDelivery)(nil),
}

var kinds = wire.NewUnion(prototypes)

// ListPrototypes returns a nil pointer of each message type, in no order.
func ListPrototypes() []Message { return slices.Collect(maps.Values(prototypes)) }

// Append appends the type byte and the encoding of m to destination.
func Append(destination []byte, m Message) []byte { return AppendGrowing(destination, m, nil) }

// AppendGrowing is Append with wire.AppendGrowing.
func AppendGrowing(destination []byte, m Message, grow wire.Grower) []byte {
	return wire.AppendGrowing(append(destination, kinds.GetKind(m)), m, grow)
}

// Decode parses one message. The result aliases data, which the caller must not modify afterwards.
func Decode(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: empty message", wire.ErrMalformed)
	}
	m, found := kinds.NewValue(data[0])
	if !found {
		return nil, fmt.Errorf("%w %d", ErrUnknownType, data[0])
	}
	if err := wire.Decode(data[1:], m); err != nil {
		return nil, err
	}
	return m, nil
}
