//go:build linux

package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestDealerThatResharesAWrongConstantIsEjected(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t, scenario.Adversary{Behavior: cheat.WrongConstant, Operators: 1})
	l := newLifecycle(ctx, t, c)
	key := protocoltest.Require(l.createKey(0))
	l.joinOperators("spare", 1)
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	wasDealtInTime := func(event cheat.Event) bool {
		members := protocoltest.Require(c.Administrator.GetSession(ctx, event.SessionID)).GetMembers()
		return slices.ContainsFunc(members, func(member *keyforgev1.SessionMember) bool {
			return member.GetOperator() == event.Node && member.GetState() != keyforgev1.MemberState_MEMBER_STATE_EXCLUDED
		})
	}
	// The cheater reads the plan periodically, and nobody reads a dealing that misses a reshare's grace period.
	for !slices.ContainsFunc(protocoltest.Require(c.ReadCheatEvents()), wasDealtInTime) {
		protocoltest.Require(c.Administrator.ReshareKey(ctx, key.VaultID))
	}
	for verdict, err := range c.Administrator.WatchVerdicts(ctx, 0) {
		requireNoError(t, err)
		evidence := protocoltest.Require(c.Administrator.ExportEvidence(ctx, verdict.LedgerIndex))
		if report, err := loadChecker(c.Cluster).VerifyEvidence(strings.NewReader(string(evidence))); err != nil ||
			!strings.Contains(report.Explanation, "is not its public share") {
			t.Fatalf("the checker reports %v with error %v, expected a wrong constant term", report, err)
		}
		break
	}
	l.requireUsableKey(key, 30)
	l.requireEjectedCheaters(1)
}

// newReshareDescriptor returns an unapproved reshare of key to its own committee.
func newReshareDescriptor(view *ledger.View, key *client.Key, attempt uint32) *protocol.SignedDescriptor {
	generation := protocoltest.Require(view.FindVaultByPublicKey(key.PublicKey)).GetCurrentGeneration()
	session := protocoltest.Require(view.GetSession(generation.OpenIndex))
	session.ID, session.OpenIndex = protocol.DeriveSessionID(session.VaultHash, 1, attempt), view.Size
	session.Generation, session.Previous = 1, generation
	return &protocol.SignedDescriptor{Descriptor: *protocoltest.Require(view.GetDescriptor(session)),
		Credentials: protocol.EncodeCredentials(protocoltest.Require(view.ListCredentials(session.Members)))}
}

// dealRequester is a replica that sends the same requests to every operator, and counts the dealings by session.
type dealRequester struct {
	sender        message.Sender
	descriptors   []*protocol.SignedDescriptor
	dealingCounts map[protocol.SessionID]int
}

func (r *dealRequester) HandleConnect(operator signature.PublicKey) {
	for _, signed := range r.descriptors {
		r.sender.Send(operator, &message.DealRequest{Signed: signed})
	}
}

func (r *dealRequester) HandleMessage(_ signature.PublicKey, received message.Message) {
	if response, isResponse := received.(*message.DealResponse); isResponse {
		r.dealingCounts[response.SessionID]++
	}
}

func (*dealRequester) HandleDisconnect(signature.PublicKey) {}

func TestHoldersRefuseAnUnauthorizedReshare(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	key := protocoltest.Require(l.createKey(0))
	l.waitForStoredShares(1)
	requester := &dealRequester{dealingCounts: make(map[protocol.SessionID]int)}
	view := l.downloadLedger()
	// Only the last variant is authorized. An operator answers in order, so its dealings end the wait for the others.
	variants := []struct {
		approvalCount int
		hasOutsider   bool
	}{{1, false}, {2, false}, {5, true}, {3, false}}
	for attempt, variant := range variants {
		signed := newReshareDescriptor(view, key, uint32(attempt))
		if variant.hasOutsider {
			outsider := protocoltest.NewKey("outsider")
			credential := new(protocol.Credential)
			credential.Admission.JoinRequest = protocol.NewJoinRequest("outsider", "outsider", outsider)
			credential.Admission.Approvals = []protocol.Approval{
				{Signature: outsider.Sign(credential.Admission.ComputeDigest(c.Genesis.ClusterID))}}
			credential.EpochKeys = protocol.NewKeyring(c.Genesis.ClusterID, outsider, 1, protocol.EpochSecret{1}).GetEpochKeys()
			signed.Credentials[0] = protocol.EncodeCredentials([]protocol.Credential{*credential})[0]
			signed.Descriptor.Members[0] = credential.EpochKeys.NewMember(31, outsider.GetPublicKey(),
				signed.Descriptor.Version, signed.Descriptor.Curve)
		}
		digest := protocol.ComputeApprovalDigest(signed.Descriptor.ComputeContext())
		for signer, replica := range referees[:variant.approvalCount] {
			signingKey := protocoltest.Require(identity.ReadKeyFile(replica.KeyFile)).SigningKey
			signed.Approvals = append(signed.Approvals, protocol.Approval{Signer: uint8(signer),
				Signature: signingKey.Sign(digest)})
		}
		requester.descriptors = append(requester.descriptors, signed)
	}

	requireNoError(t, c.KillNodes(referees[:1]))
	settings := protocoltest.Require(config.LoadReferee(referees[0].Config, nil))
	process := protocoltest.Require(daemon.Open(daemon.Options{Node: &settings.Node, Listen: settings.Listen,
		Telemetry: &telemetry.Telemetry{Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry()},
		Authorize: func(signature.PublicKey) (transport.Role, error) { return transport.RoleOperator, nil }}))
	defer process.Close()
	requester.sender = process.Sender
	var running sync.WaitGroup
	defer running.Wait()
	runContext, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() { process.Run(runContext, requester) })

	authorized := requester.descriptors[len(variants)-1].Descriptor.SessionID
	l.waitUntil(func() (err error) {
		process.Loop.Do(func() {
			if count := requester.dealingCounts[authorized]; count < 31 {
				err = fmt.Errorf("the authorized reshare has %d dealings, expected 31", count)
			} else if len(requester.dealingCounts) > 1 {
				t.Errorf("dealing counts are %v, expected only session %s", requester.dealingCounts, authorized)
			}
		})
		return err
	})
}
