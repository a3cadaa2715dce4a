package sessions_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
)

func TestCreateDuringTheSelectionOfVersion3IsRetryable(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.MinSessionVersion})
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(3 * time.Second)
	signed := &record.SignedAction{Expiry: record.NewTimestamp(c.ReadWallClock().Add(time.Hour)),
		Action: &record.SetProtocolVersion{Version: protocol.Version3}}
	signed.Approvals = ledgertest.SignAsQuorum(c.Genesis, signed.ComputeDigest(c.Genesis.ClusterID))
	c.Leader.SubmitAdminAction(signed, func(_ uint64, err error) { c.RequireSuccess(err) })
	err := c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second)
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.InProgress {
		t.Fatalf("the create returned %v, expected a refusal with reason InProgress", err)
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
}
