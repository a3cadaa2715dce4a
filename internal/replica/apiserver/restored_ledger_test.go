package apiserver_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (fixtureBackend) DescribeSession(protocol.SessionID) (*status.Request, error) { return nil, nil }

func selectError[T any](_ T, err error) error { return err }

func findFirstError[T any](sequence iter.Seq2[T, error]) error {
	for _, err := range sequence {
		return err
	}
	return nil
}

// minimalPSBT has one input and one output, without any field.
var minimalPSBT = "70736274ff01003c0200000001" + strings.Repeat("11", 36) + "00ffffffff01" + strings.Repeat("00", 16)

// methodsWithoutCheckpoint names each method of client.Client that must not refuse a restored ledger, with the reason.
var methodsWithoutCheckpoint = map[string]string{
	"Close": "local", "GetEndpointCount": "local", "GetLinkCount": "local", "GetPinnedSize": "local",
	"GetTrustedChain": "local", "ListAuthorityChanges": "local", "Format": "local", "LogValue": "local",
	"CheckAuthorityConflict": "local", "GetPinnedCheckpoint": "local", "ExtendKey": "local with a trusted chain",
	"ExtendPinnedKey": "local",

	"ResetCheckpoint": "recovery", "RecoverReplica": "recovery",
	"ValidateRecovery":            "recovery",
	"ResetCheckpointWithContext":  "recovery",
	"ListReplicaAuthorityChanges": "recovery",
	"GetStatus":                   "diagnosis", "GetReplicaStatus": "diagnosis", "GetReplicaConsistencyProof": "diagnosis",
	"ReadArchivePage": "the archive is the pin", "SubmitBackupRecord": "the archive is the pin",
	"TransferLeader": "no ledger",

	"SubmitAdminAction": "revocation", "SubmitAdminActionWithOverride": "revocation",
	"AttestLink": "revocation", "ConfirmLink": "revocation",
	"EnrollApprovers": "revocation", "ReplaceSpendingKey": "revocation", "CancelEnrollment": "revocation",
	"EnrollApproversWithOptions": "revocation",
}

func TestEverySDKMethodHonorsTheCheckpoint(t *testing.T) {
	s := startRestorableService(t)
	c := s.openProcess(t, client.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	spendingKey, recoveryKey := protocoltest.NewKey("spending").GetSigner(), ledgertest.GetRecoveryKey("alice")
	enrollChain := func() {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(),
			spendingKey, nil))
	}
	enrollChain()
	lost := protocoltest.Require(c.CreateKey(ctx, "lost", client.CreateOptions{}))
	address := protocoltest.Require(lost.DeriveAddress(client.Solana))
	request := protocoltest.Require(c.CreateSignatureRequest(ctx, "lost", client.RequestContent{}))
	saving := s.openProcess(t, client.Config{})
	requireSuccess(t, errors.Join(selectError(saving.GetKey(ctx, "lost")), saving.Close()))
	s.restoreLedger(t)
	enrollChain()
	s.fixture.CommitAction(ledgertest.NewRecovery(s.fixture.GetView(), 5, true))
	s.fixture.ResumeTenant("alice") // As another of her hosts would.
	s.issueKeys("kept", "other")
	s.rejectsTenantRecords.Store(true)
	s.isPoolUnreachable.Store(true)
	administrator := s.openClient(t, s.fixture.Genesis.Administrators[0].Name,
		client.Config{CheckpointFile: s.checkpointPath})

	listCalls := func(vaultID string) map[string]func() error {
		return map[string]func() error{
			"CreateKey":             func() error { return selectError(c.CreateKey(ctx, vaultID, client.CreateOptions{})) },
			"AcceptLoss":            func() error { return c.AcceptLoss(ctx, recoveryKey) },
			"CheckSpendable":        func() error { return c.CheckSpendable(ctx) },
			"GetKey":                func() error { return selectError(c.GetKey(ctx, vaultID)) },
			"FindKey":               func() error { return selectError(c.FindKey(ctx, lost.PublicKey)) },
			"FindKeyByAddress":      func() error { return selectError(c.FindKeyByAddress(ctx, address)) },
			"ListKeys":              func() error { return findFirstError(c.ListKeys(ctx, "")) },
			"CheckKey":              func() error { return selectError(c.CheckKey(ctx, vaultID)) },
			"ReshareKey":            func() error { return selectError(c.ReshareKey(ctx, vaultID)) },
			"ReshareKeyWithSigner":  func() error { return selectError(c.ReshareKeyWithSigner(ctx, vaultID, spendingKey)) },
			"GetVault":              func() error { return selectError(c.GetVault(ctx, vaultID)) },
			"CloseKey":              func() error { return selectError(c.CloseKey(ctx, vaultID, lost.PublicKey)) },
			"ReopenKey":             func() error { return selectError(c.ReopenKey(ctx, vaultID)) },
			"GetSession":            func() error { return selectError(c.GetSession(ctx, lost.SessionID)) },
			"GetVaultSession":       func() error { return selectError(c.GetVaultSession(ctx, vaultID)) },
			"AuthorizeExport":       func() error { return selectError(c.AuthorizeExport(ctx, vaultID, recoveryKey)) },
			"GetSpendingKey":        func() error { return selectError(c.GetSpendingKey(ctx)) },
			"EnrollSpendingKey":     func() error { return selectError(c.EnrollSpendingKey(ctx, spendingKey, nil)) },
			"ApproveCertificate":    func() error { return selectError(c.ApproveCertificate(ctx, spendingKey, spendingKey)) },
			"ListVerdicts":          func() error { return findFirstError(c.ListVerdicts(ctx, 0)) },
			"WatchVerdicts":         func() error { return findFirstError(c.WatchVerdicts(ctx, 0)) },
			"ExportEvidence":        func() error { return selectError(c.ExportEvidence(ctx, 1)) },
			"ExportKey":             func() error { return selectError(c.ExportKey(ctx, vaultID)) },
			"ExportKeyWithProgress": func() error { return selectError(c.ExportKeyWithProgress(ctx, vaultID, io.Discard)) },
			"StreamKeyFile":         func() error { return c.StreamKeyFile(ctx, vaultID, io.Discard) },
			"ExportLedger":          func() error { return c.ExportLedger(ctx, io.Discard) },
			"BackUpReferee":         func() error { return administrator.BackUpReferee(ctx, io.Discard) },

			"ExportLedgerWithRecoveryData": func() error { return c.ExportLedgerWithRecoveryData(ctx, io.Discard) },
			"CloseKeyWithSigner": func() error {
				return selectError(c.CloseKeyWithSigner(ctx, vaultID, lost.PublicKey, recoveryKey))
			},
			"Sign": func() error {
				return selectError(c.Sign(ctx, vaultID, []byte("message"), spendingKey, client.SignOptions{}))
			},
			"GetExtendedKey": func() error { return selectError(c.GetExtendedKey(ctx, vaultID)) },
			"SignDigest": func() error {
				return selectError(c.SignDigest(ctx, vaultID, make([]byte, 32), spendingKey, client.SignOptions{}))
			},
			"OpenEthereumAccount": func() error { return selectError(c.OpenEthereumAccount(ctx, vaultID, "", spendingKey)) },
			"SignPSBT": func() error {
				return selectError(c.SignPSBT(ctx, vaultID, []byte(minimalPSBT), spendingKey, client.PSBTOptions{}))
			},
			"CreateSignatureRequest": func() error {
				return selectError(c.CreateSignatureRequest(ctx, vaultID, client.RequestContent{}))
			},
			"VerifySignatureRequest": func() error { return c.VerifySignatureRequest(ctx, request) },
			"SubmitSignatureRequest": func() error {
				return selectError(c.SubmitSignatureRequest(ctx, request, spendingKey, client.PSBTOptions{}))
			},
			"GrantExport": func() error {
				return selectError(c.GrantExport(ctx, vaultID, recoveryKey, client.GrantOptions{}))
			},
			"EnrollCredentials": func() error {
				return selectError(c.EnrollCredentials(ctx,
					client.Enrollment{SpendingKey: client.NewPrivateKey(spendingKey), RecoveryKey: recoveryKey.Public()}))
			},
			"ListAuditEvents": func() error {
				return findFirstError(c.ListAuditEvents(ctx, client.AuditOptions{VaultID: vaultID}))
			},
			"ListEvents":  func() error { return findFirstError(c.ListEvents(ctx, client.EventOptions{})) },
			"WatchEvents": func() error { return findFirstError(c.WatchEvents(ctx, client.EventOptions{})) },
			"WatchVerdictsAndOutages": func() error {
				return findFirstError(c.WatchVerdictsAndOutages(ctx, 0, func(error) {}))
			},
		}
	}
	calls := listCalls("")
	for method := range reflect.TypeOf(c).Methods() {
		if (calls[method.Name] == nil) == (methodsWithoutCheckpoint[method.Name] == "") {
			t.Errorf("method %s needs either a call or an element of methodsWithoutCheckpoint", method.Name)
		}
	}
	for _, vaultID := range []string{"lost", "kept"} {
		for name, call := range listCalls(vaultID) {
			if err := call(); !errors.Is(err, client.ErrLedgerDiverged) {
				t.Errorf("%s of vault %q returned %v, expected ErrLedgerDiverged", name, vaultID, err)
			}
		}
	}
	s.isPoolUnreachable.Store(false)
	protocoltest.Require(c.CancelEnrollment(ctx, nil))
	requireSuccess(t, c.ResetCheckpoint())
	protocoltest.Require(c.GetVault(ctx, "kept"))
	requireError(t, selectError(c.FindKey(ctx, lost.PublicKey)), client.ErrNotFound, "no vault")
}

// CloseKey and ReopenKey end with GetVault.
func TestVaultStatePinsTheClosing(t *testing.T) {
	s := startRestorableService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	c := s.openProcess(t, client.Config{})
	key := protocoltest.Require(c.CreateKey(t.Context(), "vault", client.CreateOptions{}))
	index := s.fixture.CommitBody(ledgertest.NewClosingRequest(s.fixture.GetView(), key.PublicKey, "alice", false,
		time.Now().Add(time.Minute))).Index
	if vault := protocoltest.Require(c.GetVault(t.Context(), "vault")); vault.GetState() != client.StateClosing ||
		c.GetPinnedSize() <= index {
		t.Fatalf("the vault is %s, and the pinned size %d; expected a closing at index %d", vault.GetState(),
			c.GetPinnedSize(), index)
	}
}
