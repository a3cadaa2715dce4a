package adversary

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// exhaustRecipients asks the dealers of each open new key to justify for f members, with the replica's own approval.
func (r *Replica) exhaustRecipients(view *ledger.View) {
	sessions, err := view.ListOpenSessions()
	if r.logFailure(err) {
		return
	}
	for _, opened := range sessions {
		if opened.Generation > 0 {
			continue
		}
		descriptor, err := view.GetDescriptor(opened)
		if r.logFailure(err) {
			return
		}
		digest := protocol.ComputeRunnerDigest(descriptor.ComputeContext(), int(r.index))
		r.sendToMembers(descriptor, &message.DisputeUpdate{Signed: r.signDescriptor(descriptor),
			Recipients: protocol.NewIndexRange(len(descriptor.Members) - int(descriptor.Threshold)),
			Approval:   &protocol.Approval{Signer: r.index, Signature: r.keys.SigningKey.Sign(digest)}})
		r.reportAttack("exhaust-recipients", cheat.StageInjected)
	}
}
