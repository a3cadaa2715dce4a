package referee

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/relay"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// CreateKey calls done(nil) once the local ledger holds a key for owner's vault, of any type. Other
// results are refusal.ErrNotLeader and *refusal.Error. After cancel, an open session continues.
// A follower relays the request to the leader, which refuses it if tenantKey, the caller's key, is revoked.
func (n *Node) CreateKey(
	tenantKey signature.PublicKey, owner log.Owner, keyType protocol.KeyType, priority scheduler.Priority,
	done func(error),
) (cancel func()) {
	return n.submitRequest(&machine.KeyRequest{TenantKey: tenantKey, Owner: owner, KeyType: keyType, Priority: priority,
		Done: done})
}

// ReshareKey is like CreateKey, for a generation of the vault's key above generation.
func (n *Node) ReshareKey(
	tenantKey signature.PublicKey, owner log.Owner, generation uint32, done func(error),
) (cancel func()) {
	return n.submitRequest(&machine.KeyRequest{TenantKey: tenantKey, Owner: owner,
		Generation: max(generation+1, generation), Done: done})
}

func (n *Node) submitRequest(request *machine.KeyRequest) (cancel func()) {
	request.VaultHash = n.computeVaultHash(request.Owner)
	n.replica.GetMonitor().RecordClientRequest()
	switch {
	case n.isStopped || n.isUpgradePending():
		request.Done(refusal.ErrNotLeader)
	case n.term == nil:
		n.router.DeliverEvent(relay.KeyRequested{KeyRequest: request})
	default:
		n.router.DeliverEvent(machine.KeyRequested{KeyRequest: request})
	}
	return func() { n.router.DeliverEvent(machine.KeyCanceled{KeyRequest: request}) }
}

// CheckKey has the reachable members of the vault's current committee prove possession against a fresh challenge.
// After cancel, a check that has started continues.
func (n *Node) CheckKey(owner log.Owner, clientNonce []byte, done func(machine.CheckResult, error)) (cancel func()) {
	request := &machine.TenantCheck{Tenant: owner.Tenant, VaultHash: n.computeVaultHash(owner), ClientNonce: clientNonce}
	submitCheck := func() {
		switch vault, err := n.GetView().GetVault(request.VaultHash); {
		case n.term == nil:
			done(machine.CheckResult{}, refusal.ErrNotLeader)
		case err != nil:
			done(machine.CheckResult{}, err)
		case !vault.IsIssued():
			done(machine.CheckResult{}, refusal.New(refusal.NotFound, "the vault has no key"))
		default:
			n.router.DeliverEvent(machine.TenantCheckRequested{TenantCheck: request})
		}
	}
	request.Done = func(result machine.CheckResult, err error) {
		// Holders do not prove a superseded share. The repeated call reports a failed read.
		latest, readErr := n.GetView().GetVault(request.VaultHash)
		if err == nil && (readErr != nil || len(latest.Generations) != int(result.Generation)+1) {
			submitCheck()
		} else {
			done(result, err)
		}
	}
	submitCheck()
	return func() { n.router.DeliverEvent(machine.TenantCheckCanceled{TenantCheck: request}) }
}

// AttestLink passes to done what the active operators have signed about the highest link of tenant.
func (n *Node) AttestLink(tenant string, nonce protocol.Digest, done func(linkattestation.Result, error)) {
	n.router.DeliverEvent(linkattestation.Requested{Tenant: tenant, Nonce: nonce, Done: done})
}

// SubmitAdminAction commits a *record.Admit or a *record.SignedAction, and passes its ledger index to
// done. A repeated submission succeeds; for an admission, its index is then 0.
func (n *Node) SubmitAdminAction(body record.Body, done func(index uint64, err error)) {
	if err := n.checkAdminAction(body); err != nil {
		done(0, err)
		return
	}
	if admit, isAdmit := body.(*record.Admit); isAdmit {
		body = admit.ProveTicket(n.config.Genesis.ClusterID, n.getVRFKey(n.GetView().Size))
	}
	n.router.RunStep(func() {
		n.process.CheckAndPropose(n.config.NewCommand(body), func(index uint64, err error) {
			if errors.Is(err, state.ErrAlreadyApplied) {
				err = nil
				if signed, isAction := body.(*record.SignedAction); isAction {
					// The effect may stem from another action, which leaves the index at 0.
					index, _ = n.GetView().FindActionIndex(signed)
				}
			}
			done(index, machine.ConvertRejection(err))
		})
	})
}

func (n *Node) checkAdminAction(body record.Body) error {
	if !n.IsLeading() {
		return refusal.ErrNotLeader
	} else if err := n.checkUpgrade(body); err != nil {
		return err
	}
	switch body := body.(type) {
	case *record.Backup, *record.Admit:
		return nil
	case *record.SignedAction:
		if err := n.checkClock(); err != nil && body.CanExpire() {
			return err
		}
		query := &machine.ActionQuery{Action: body.Action}
		n.router.DeliverEvent(query)
		return query.Refusal
	}
	return refusal.New(refusal.InvalidArgument, "a record of type %T is not an administrator action", body)
}

// RequestReadBarrier calls done(nil) once the local ledger holds every record that was committed
// before the call. Any other result is a *refusal.Error. An output that claims freshness also needs CheckReadLease.
func (n *Node) RequestReadBarrier(done func(error)) {
	requiredSize := n.peerSizes.GetRequiredSize()
	n.replica.RequestReadBarrier(func(err error) {
		if err == nil && n.restoration.isPending {
			err = refusal.AfterQuorum{Refusal: refusal.ErrRecoveryPending}
		}
		if refused := n.witnessCondition.Load().ReadRefusal; err == nil && refused != nil {
			err = refusal.AfterQuorum{Refusal: refused}
		}
		// An honest leader's read index covers every entry that a peer has signed.
		if size := n.GetView().Size; err == nil && size < requiredSize {
			err = refusal.New(refusal.NoQuorum, "the leader withholds ledger entries: this replica has %d, and two peers "+
				"have signed %d", size, requiredSize)
		}
		done(convertReplicationError(err))
	})
}

// WaitForVerdict calls done once the local ledger holds a verdict above afterIndex, unless cancel is called first.
func (n *Node) WaitForVerdict(afterIndex uint64, done func(error)) (cancel func()) {
	if len(n.GetView().Registry.ListVerdicts(afterIndex, 1)) > 0 {
		done(nil)
		return func() {}
	}
	var cancelCurrent func()
	cancelCurrent = n.verdictWaiters.AddWaiter(func(error) { cancelCurrent = n.WaitForVerdict(afterIndex, done) })
	return func() { cancelCurrent() }
}
