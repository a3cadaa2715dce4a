// Package ledgertest drives a ledger in memory with real, deterministic sessions, for tests.
// Its functions panic on errors, which only invalid arguments cause.
package ledgertest

import (
	"encoding/binary"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Now is the time of every record.
var Now = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Tenant owns every vault that Fixture opens.
const Tenant = "tenant-1"

// NewCluster returns a cluster of protocol version 1 in which 2 of 3 administrators are a quorum.
func NewCluster(operatorCount, committeeSize, threshold int) *protocoltest.Cluster {
	cluster := protocoltest.NewCluster(operatorCount, committeeSize, threshold)
	genesis := cluster.Genesis
	genesis.ProtocolVersion, genesis.AdministratorQuorum = protocol.VersionFullCheck, 2
	for _, name := range []string{"administrator-2", "administrator-3"} {
		genesis.Administrators = append(genesis.Administrators,
			protocol.Party{Name: name, Key: protocoltest.NewKey(name).GetPublicKey()})
	}
	for id, operator := range cluster.Operators {
		genesis.Operators[id] = NewAdmission(genesis, operator.Credential.Admission.Name,
			operator.Credential.Admission.FailureDomain)
		operator.Credential.Admission = genesis.Operators[id]
	}
	return cluster
}

// SignAsQuorum returns the signatures of the first administrators that form a quorum.
func SignAsQuorum(genesis *protocol.Genesis, digest protocol.Digest) (approvals []protocol.Approval) {
	for signer, party := range genesis.Administrators[:genesis.AdministratorQuorum] {
		approvals = append(approvals, protocol.Approval{Signer: uint8(signer),
			Signature: protocoltest.NewKey(party.Name).Sign(digest)})
	}
	return approvals
}

// NewAdmission admits the operator whose signing key is protocoltest.NewKey(name).
func NewAdmission(genesis *protocol.Genesis, name, failureDomain string) protocol.Admission {
	admission := protocol.Admission{JoinRequest: protocol.NewJoinRequest(name, failureDomain, protocoltest.NewKey(name))}
	admission.Approvals = SignAsQuorum(genesis, admission.ComputeDigest(genesis.ClusterID))
	return admission
}

// DeriveSalt returns the salt of one of Tenant's vaults.
func DeriveSalt(vaultID string) protocol.Digest {
	return protocol.DeriveVaultSalt([32]byte{}, Tenant, vaultID)
}

// Fixture is a ledger with all private keys of its cluster.
type Fixture struct {
	*protocoltest.Cluster
	*ledger.Ledger
	Store kv.Store
	// AnnouncesCommands makes SubmitCommand precompute each command, as a replica does.
	AnnouncesCommands bool

	actionCount uint64
	// sharesByVault holds the shares of each current generation.
	sharesByVault map[protocol.Digest][]group.Scalar
}

// NewFixture returns a ledger in an empty store, after every operator of cluster has registered its epoch.
func NewFixture(cluster *protocoltest.Cluster, store kv.Store) *Fixture {
	f := &Fixture{Cluster: cluster, Store: store, Ledger: protocoltest.Require(ledger.Load(store, cluster.Genesis)),
		sharesByVault: map[protocol.Digest][]group.Scalar{}}
	for id, operator := range cluster.Operators {
		f.CommitBody(&record.RegisterEpoch{Operator: protocol.OperatorID(id), Keys: operator.Credential.EpochKeys})
	}
	return f
}

// SubmitCommand applies, commits and publishes a command, which the ledger may reject.
func (f *Fixture) SubmitCommand(command *state.Command) state.Result {
	batch, encoded := f.Store.NewBatch(), wire.Encode(command)
	if f.AnnouncesCommands {
		f.AnnounceCommands([][]byte{encoded})
	}
	result := protocoltest.Require(f.Apply(batch, encoded))
	protocoltest.Require(result, batch.Commit(kv.NoSync))
	f.Publish()
	return result
}

// CommitCommand is SubmitCommand for a command that the ledger must accept.
func (f *Fixture) CommitCommand(command *state.Command) state.Result {
	result := f.SubmitCommand(command)
	return protocoltest.Require(result, result.Rejection)
}

// CommitBody is CommitCommand for a record without private data.
func (f *Fixture) CommitBody(body record.Body) state.Result {
	return f.CommitCommand(state.NewCommand(Now, body))
}

// SignAction returns action with a new nonce and a quorum of signatures.
func (f *Fixture) SignAction(action record.Action) *record.SignedAction {
	f.actionCount++
	signed := &record.SignedAction{Expiry: record.NewTimestamp(Now), Action: action}
	binary.BigEndian.PutUint64(signed.Nonce[:], f.actionCount)
	signed.Approvals = SignAsQuorum(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID))
	return signed
}

// GetVault returns one of Tenant's vaults.
func (f *Fixture) GetVault(vaultID string) *state.Vault {
	hash := protocoltest.Require(f.GetView().ComputeVaultHash(log.Owner{Tenant: Tenant, VaultID: vaultID}))
	return protocoltest.Require(f.GetView().GetVault(hash))
}

// NewOpenCommand returns the command that opens the vault's next session.
func (f *Fixture) NewOpenCommand(vaultID string, curve group.ID) *state.Command {
	return f.NewTypedOpenCommand(vaultID, protocol.KeyType{Curve: curve})
}

// NewTypedOpenCommand is NewOpenCommand for any scheme.
func (f *Fixture) NewTypedOpenCommand(vaultID string, keyType protocol.KeyType) *state.Command {
	open := f.GetVault(vaultID).PlanOpen(keyType)
	open.ProveDraw(f.Genesis.ClusterID, f.VRFKey)
	command := state.NewCommand(Now, open)
	command.Owner = &log.Owner{Tenant: Tenant, VaultID: vaultID}
	return command
}

// OpenSession commits the vault's next session and deals. Its members must have their first epoch.
func (f *Fixture) OpenSession(vaultID string, curve group.ID) *protocoltest.Session {
	return f.OpenTypedSession(vaultID, protocol.KeyType{Curve: curve})
}

// OpenTypedSession is OpenSession for any scheme.
func (f *Fixture) OpenTypedSession(vaultID string, keyType protocol.KeyType) *protocoltest.Session {
	session := f.CommitCommand(f.NewTypedOpenCommand(vaultID, keyType)).Session
	return f.LoadSession(protocoltest.Require(f.GetView().GetDescriptor(session)), f.sharesByVault[session.VaultHash])
}

// NewIssueCommand returns the command that closes session with record. recovery may be nil.
func NewIssueCommand(
	session *protocoltest.Session, keyRecord *protocol.KeyRecord, recoveryData *protocol.RecoveryData,
) *state.Command {
	command := state.NewCommand(Now, &record.Issue{SessionID: session.SessionID, Key: *keyRecord,
		Verifications: session.SignVerifications(keyRecord)})
	command.RecoveryData = recoveryData
	return command
}

// CommitIssue closes session with a valid record, and keeps the shares for a reshare.
func (f *Fixture) CommitIssue(
	session *protocoltest.Session, record *protocol.KeyRecord, recoveryData *protocol.RecoveryData,
) state.Result {
	f.sharesByVault[session.VaultHash] = session.DeriveShares(record)
	return f.CommitCommand(NewIssueCommand(session, record, recoveryData))
}

// IssueKey commits the vault's next generation, unanimously.
func (f *Fixture) IssueKey(vaultID string, curve group.ID) state.Result {
	session := f.OpenSession(vaultID, curve)
	return f.CommitIssue(session, session.IssueUnanimous(), nil)
}

// NewEquivocation returns the record that ejects a dealer of session.
func NewEquivocation(session *protocoltest.Session, dealer protocol.Index) *record.Convict {
	return &record.Convict{Evidence: *session.NewEquivocationEvidence(session.Dealings[dealer-1].Header,
		session.CorruptShares(dealer, 1, 1).Header)}
}

// SignCheckpoint returns the current checkpoint, signed by the first replica.
func (f *Fixture) SignCheckpoint() *record.Checkpoint {
	checkpoint := f.GetView().ComputeCheckpoint()
	checkpoint.Approvals = SignAsReplicas(f.Genesis, checkpoint.ComputeDigest(f.Genesis.ClusterID), 1)
	return checkpoint
}
