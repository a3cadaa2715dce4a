package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (n *Node) startWitness() (err error) {
	n.witness, err = witness.New(witness.Options{
		Authority: n.options.Authority, SigningKey: n.signingKey, Directory: n.options.WitnessDirectory, Loop: n.loop,
		Sender: n.options.Sender, Random: n.options.Random, Logger: n.logger, DescribeLedger: n.describeLedger,
	})
	if err == nil {
		n.witness.RaiseTerm(n.retention.restartTerm)
	}
	return err
}

// describeLedger implements witness.Options.DescribeLedger.
func (n *Node) describeLedger(response *message.FenceResponse) {
	pin := n.stream.getPin()
	response.LedgerTerm, response.Checkpoint = n.retention.restartTerm, pin.Checkpoint
	if pin.certified != nil {
		response.Checkpoint = *pin.certified.GetSigned()
	}
}
