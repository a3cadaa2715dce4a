package padsupply_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/padsupply"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

type discardingSender struct{}

func (discardingSender) Send(signature.PublicKey, message.Message) {}

func newPool(genesis *protocol.Genesis, epoch uint32) *padsupply.Pool {
	described := new(message.PadPool)
	for _, admitted := range genesis.Operators {
		keys := protocol.NewKeyring(genesis.ClusterID, signature.NewPrivateKey([32]byte{1}), epoch,
			protocol.Secret{1}).GetEpochKeys()
		described.Operators = append(described.Operators, message.PadOperator{SigningKey: admitted.SigningKey,
			IsDrawable: true, IsOnline: true, Epochs: []message.PadEpoch{{Number: epoch, ExchangeKey: keys.GetExchangeKey()}}})
	}
	return padsupply.NewPool(described)
}

func TestRecipientIsNotOverdueOnceItsEpochIsReplaced(t *testing.T) {
	var loop eventloop.Virtual
	genesis, isOverdue := ledgertest.NewCluster(4, 4, 3).Genesis, false
	pool := newPool(genesis, 1)
	relay := padsupply.New(padsupply.Config{Genesis: genesis, Loop: &loop, Sender: discardingSender{}, RelayCount: 1,
		GetPool: func() *padsupply.Pool { return pool }, IsConnected: func(signature.PublicKey) bool { return true },
		OnOverdue: func(_ protocol.OperatorID, value bool) { isOverdue = value }})
	relay.HandleMessage(genesis.Operators[1].SigningKey, &message.PadOrders{Orders: []message.PadOrder{
		{Scope: message.PadScope{Epoch: 1, Curve: group.Ed25519}, RecipientEpoch: 1, Count: 1}}})
	loop.Advance(10 * time.Second)
	if relay.UpdatePool(); !isOverdue {
		t.Fatal("the silent recipient of the current epoch is not overdue")
	}
	pool = newPool(genesis, 2)
	if relay.UpdatePool(); isOverdue {
		t.Fatal("the recipient is overdue for a replaced epoch")
	}
}
