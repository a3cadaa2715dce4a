package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (n *Node) startWitness() (err error) {
	n.witness, err = witness.New(witness.Options{
		Authority: n.options.Authority, SigningKey: n.signingKey, Directory: n.options.WitnessDirectory, Loop: n.loop,
		Sender: n.options.Sender, Random: n.options.Random, Logger: n.logger, DescribeLedger: n.describeLedger,
		Sign: n.options.Keys.SigningKey.Sign,
	})
	return err
}

func (n *Node) getWitnessStatus() control.WitnessStatus {
	status := n.witness.GetStatus()
	converted := control.WitnessStatus{Term: status.Term, HeadSize: status.Head.Size, FirstPosition: status.FirstPosition,
		SizeBytes: status.Size}
	if status.Failure != nil {
		converted.Error = status.Failure.Error()
	}
	return converted
}

// describeLedger implements witness.Options.DescribeLedger.
func (n *Node) describeLedger(response *message.FenceResponse) {
	pin := n.stream.getPin()
	response.LedgerTerm, response.Checkpoint, response.Recovery = n.retention.restartTerm, pin.Checkpoint,
		n.recoveries.latest
	if pin.certified != nil {
		response.Checkpoint = *pin.certified.GetSigned()
	}
}
