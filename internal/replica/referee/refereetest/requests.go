package refereetest

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Call is one request for a generation of a key.
type Call struct {
	Cancel     func()
	IsFinished bool
	Err        error
	// GenerationCount is that of the vault in the replica's ledger when the call finished.
	GenerationCount int
}

// GetOwner names a vault of the first tenant.
func (c *Cluster) GetOwner(vaultID string) log.Owner {
	return log.Owner{Tenant: c.Genesis.Tenants[0].Name, VaultID: vaultID}
}

// GetKey returns the current generation of an issued vault in n's ledger.
func (c *Cluster) GetKey(n *referee.Node, vaultID string) *query.Key {
	vault := protocoltest.Require(n.GetView().FindVault(c.GetOwner(vaultID)))
	return protocoltest.Require(n.GetView().GetKey(vault.GetCurrentGeneration()))
}

// CreateKeyOnce waits until the leader's ledger has the key of one request for vaultID. That request is refused in the
// meantime if ejections leave too few operators for another committee.
func (c *Cluster) CreateKeyOnce(vaultID string, timeout time.Duration) {
	c.Helper()
	c.StartCreate(c.Leader, vaultID)
	c.WaitForKey(vaultID, timeout)
}

// WaitForKey waits until the leader's ledger has a key for vaultID.
func (c *Cluster) WaitForKey(vaultID string, timeout time.Duration) {
	c.Helper()
	c.WaitUntil("the key is issued", timeout, func() bool {
		vault, err := c.Leader.GetView().FindVault(c.GetOwner(vaultID))
		return err == nil && len(vault.Generations) > 0
	})
}

func (c *Cluster) newCall(n *referee.Node, vaultID string) (call *Call, done func(error)) {
	call = new(Call)
	return call, func(err error) {
		if call.IsFinished {
			c.Errorf("the request for %s finished twice", vaultID)
		}
		call.IsFinished, call.Err = true, err
		if vault, err := n.GetView().FindVault(c.GetOwner(vaultID)); err == nil {
			call.GenerationCount = len(vault.Generations)
		}
	}
}

// StartCreate requests an Ed25519 key from n.
func (c *Cluster) StartCreate(n *referee.Node, vaultID string) *Call {
	call, done := c.newCall(n, vaultID)
	call.Cancel = n.CreateKey(c.Genesis.Tenants[0].Key, c.GetOwner(vaultID),
		protocol.KeyType{Curve: group.Ed25519}, scheduler.PriorityLive, done)
	return call
}

// StartReshare requests the successor of generation from n.
func (c *Cluster) StartReshare(n *referee.Node, vaultID string, generation uint32) *Call {
	call, done := c.newCall(n, vaultID)
	call.Cancel = n.ReshareKey(c.Genesis.Tenants[0].Key, c.GetOwner(vaultID), generation, done)
	return call
}

// WaitForCall returns the call's result, and fails the test after timeout.
func (c *Cluster) WaitForCall(call *Call, timeout time.Duration) error {
	c.Helper()
	c.WaitUntil("the call finishes", timeout, func() bool { return call.IsFinished })
	if call.Err == nil && call.GenerationCount == 0 {
		c.Fatal("the call succeeded before the replica's ledger held the key")
	}
	return call.Err
}

// CreateKeys issues keyCount keys concurrently.
func (c *Cluster) CreateKeys(n *referee.Node, keyCount int) {
	c.Helper()
	calls := make([]*Call, keyCount)
	for index := range calls {
		calls[index] = c.StartCreate(n, fmt.Sprint(c.Loop.Now(), "-", index))
	}
	for _, call := range calls {
		c.RequireSuccess(c.WaitForCall(call, 5*time.Second))
	}
}

// SubmitAction signs action as a quorum of the genesis's administrators, and returns the leader's result.
func (c *Cluster) SubmitAction(action record.Action) (result error) {
	c.Helper()
	signed := &record.SignedAction{Expiry: record.NewTimestamp(c.ReadWallClock().Add(time.Hour)), Action: action}
	signed.Approvals = ledgertest.SignAsQuorum(c.Genesis, signed.ComputeDigest(c.Genesis.ClusterID))
	isFinished := false
	c.Leader.SubmitAdminAction(signed, func(_ uint64, err error) { isFinished, result = true, err })
	c.WaitUntil("the action finishes", 5*time.Second, func() bool { return isFinished })
	return result
}

// GetLatestDraft returns a request with the latest draft that any runner has sent, and all inputs of its session.
func (c *Cluster) GetLatestDraft() (latest *message.KeyVerificationRequest) {
	requests := ListSent[*message.KeyVerificationRequest](c)
	for _, request := range requests {
		if request.Draft != nil {
			latest = &message.KeyVerificationRequest{Descriptor: request.Descriptor, Draft: request.Draft}
		}
	}
	var dealt, justified protocol.IndexSet
	for _, request := range requests {
		if request.Descriptor.SessionID != latest.Descriptor.SessionID {
			continue
		}
		for _, dealing := range request.Dealings {
			if !dealt.Contains(dealing.Header.Dealer) {
				dealt.Add(dealing.Header.Dealer)
				latest.Dealings = append(latest.Dealings, dealing)
			}
		}
		for _, justification := range request.Justifications {
			if !justified.Contains(justification.Receipt.Dealer) {
				justified.Add(justification.Receipt.Dealer)
				latest.Justifications = append(latest.Justifications, justification)
			}
		}
	}
	return latest
}
