package state

import (
	"bytes"
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// checkCredentialKeys requires that a chain's two keys are valid, distinct, and not those of certificates.
func checkCredentialKeys(view *View, tenant string, spendingKey, recoveryKey protocol.SpendingKey) error {
	return cmp.Or(checkSpendingKey(view, tenant, spendingKey, recoveryKey),
		checkTenantSigningKey(view, tenant, recoveryKey))
}

func checkSpendingKey(view *View, tenant string, spendingKey, recoveryKey protocol.SpendingKey) error {
	if bytes.Equal(spendingKey, recoveryKey) {
		return newRejection(ErrInvalid, "the spending key and the recovery key are both %x; create a separate one",
			recoveryKey)
	}
	return checkTenantSigningKey(view, tenant, spendingKey)
}

func checkTenantSigningKey(view *View, tenant string, key protocol.SpendingKey) error {
	if err := key.ValidateKey(); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	if view.Registry.FindIdentity(tenant, key) != nil {
		return newRejection(ErrInvalid, "key %x is that of a TLS certificate; create a separate one", key)
	}
	return nil
}

// prepareExtendChain needs no certificate: the recovery key outranks all of them.
func prepareExtendChain(view *View, e *record.ExtendChain) (mutation, error) {
	if e.IsReturned && !view.Rules.MarksReturnedLinks {
		return nil, newRejection(ErrInvalid, "a returned link needs protocol version 6")
	}
	root := &e.Chain.Root
	enrollment, err := view.loadEnrollment(root.Tenant)
	if err != nil {
		return nil, err
	}
	if enrollment.Chain == nil || !bytes.Equal(wire.Encode(root), wire.Encode(&enrollment.Chain.Root)) {
		return nil, newRejection(ErrUnknownTarget, "tenant %q has no credential chain with recovery key %x", root.Tenant,
			root.RecoveryKey)
	}
	if err := e.Chain.VerifyLink(view.Genesis.ClusterID); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	link, current := e.Chain.GetHighestLink(), enrollment.Chain.GetHighestLink()
	if link.Sequence <= current.Sequence {
		return nil, newRejection(ErrStale, "the link's sequence is %d, expected more than %d", link.Sequence,
			current.Sequence)
	}
	if err := checkLinkBinding(view, e, enrollment); err != nil {
		return nil, err
	}
	if view.Rules.OrdersLinksByTime {
		if err := checkLinkTime(view, e); err != nil {
			return nil, err
		}
	}
	if link.Policy != nil {
		if !view.Rules.CountsApprovals {
			return nil, newRejection(ErrInvalid, "approvers need protocol version 6")
		} else if err := link.Policy.ValidatePolicy(link.SpendingKey, root.RecoveryKey); err != nil {
			return nil, newRejection(ErrInvalid, "%v", err)
		}
	}
	enrollment.Chain, enrollment.Active.Key = &e.Chain, link.SpendingKey
	err = checkSpendingKey(view, root.Tenant, link.SpendingKey, root.RecoveryKey)
	if !view.Rules.IgnoresRecoveryKeyCertificate {
		err = cmp.Or(err, checkTenantSigningKey(view, root.Tenant, root.RecoveryKey))
	}
	return func(t *transaction) {
		if e.Binding != nil {
			enrollment.BoundLinkIndex = t.index
		}
		t.putEnrollment(enrollment)
	}, err
}

// checkLinkBinding rejects a link whose signer may not have known of the highest link, or of the latest loss. It uses
// no clock. See journal/link-bindings.md.
func checkLinkBinding(view *View, e *record.ExtendChain, enrollment *Enrollment) error {
	root, link, current := &e.Chain.Root, e.Chain.GetHighestLink(), enrollment.Chain.GetHighestLink()
	loss := view.GetLatestLoss()
	if e.Binding == nil {
		// Operators store no bindings. Once the tenant has bound a link to the loss, they return only lost approvers.
		isReturnable := loss.Index > enrollment.BoundLinkIndex ||
			loss.Index > 0 && bytes.Equal(link.SpendingKey, current.SpendingKey)
		if enrollment.BoundLinkIndex == 0 || e.IsReturned && isReturnable {
			return nil
		}
		return newRejection(ErrInvalid, "link %d has no binding_signature, which tenant %q needs since ledger index %d; "+
			"upgrade the host and the machine with the recovery key, and repeat the request if it is still intended",
			link.Sequence, root.Tenant, enrollment.BoundLinkIndex)
	}
	if !view.Rules.BindsLinksToPredecessor {
		return newRejection(ErrInvalid, "a binding_signature needs protocol version 7")
	}
	digest := link.ComputeBindingDigest(root.ComputeDigest(view.Genesis.ClusterID), &current, loss.GetBranchID())
	if !bytes.Equal(e.Binding.Key, root.RecoveryKey) || e.Binding.VerifyDigest(digest) != nil {
		return newRejection(ErrInvalid, "link %d is not bound to link %d, which has made %x the spending key, and to the "+
			"latest last resort; see `keyforge spending-key status`, and repeat the request if it is still intended",
			link.Sequence, current.Sequence, current.SpendingKey)
	}
	return nil
}

// checkLinkTime rejects a link that holders refuse. The tenant must have a chain.
func checkLinkTime(view *View, e *record.ExtendChain) error {
	enrollment, err := view.GetEnrollment(e.Chain.Root.Tenant)
	if err != nil {
		return err
	}
	if err := e.Chain.Latest.CheckTimeOrder(new(enrollment.Chain.GetHighestLink())); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	return nil
}

// DeriveTenantSalt returns the result of protocol.DeriveTenantSalt. The referee reveals it only to tenant.
func (v *View) DeriveTenantSalt(tenant string) protocol.Digest {
	return protocol.DeriveTenantSalt(v.vaultHashKey, tenant)
}

// DerivePinSalt returns the salt of the pin of owner's vault, also if the ledger lacks that.
func (v *View) DerivePinSalt(owner log.Owner) protocol.Digest {
	return protocol.DerivePinSalt(v.DeriveTenantSalt(owner.Tenant), owner.VaultID)
}

// selectPin returns the pin of the session that o opens, or zero. Each replica computes it, so a proposal needs none.
// A replay lacks the salt: it checks here that a reshare keeps the pin, and opens the pin in selectOpening.
func selectPin(view *View, o *record.Open, vault *Vault, command *Command) (pin protocol.Digest, err error) {
	switch {
	case !view.Rules.PinsKeys:
	case vault.IsPinned():
		pin = vault.Pin
	case command.isReplay:
		pin = o.Pin
	default:
		enrollment, err := view.GetEnrollment(vault.Owner.Tenant)
		if err != nil {
			return pin, err
		}
		if chain := enrollment.Chain; chain != nil && view.isTenantOf(vault, vault.Owner.Tenant, command) {
			pin = protocol.ComputePin(o.Scheme, view.DerivePinSalt(vault.Owner),
				chain.Root.ComputeDigest(view.Genesis.ClusterID))
		}
	}
	if o.Scheme == protocol.SchemeECDSA && !view.Rules.HasECDSAKeys {
		return pin, newRejection(ErrInvalid, "an ECDSA key needs protocol version 6")
	}
	if o.Scheme == protocol.SchemeECDSA && pin == (protocol.Digest{}) {
		return pin, newRejection(ErrInvalid, "an ECDSA key must be pinned, and the tenant has no active recovery key; "+
			"run `keyforge spending-key enroll`, and see `keyforge spending-key status`")
	}
	if o.Pin != pin && (command.isReplay || o.Pin != protocol.Digest{}) {
		return pin, newRejection(ErrInvalid, "the session's pin is %s, expected %s", o.Pin, pin)
	}
	return pin, nil
}

// selectOpening returns the opening that the record of r holds. Like a pin, a proposal needs none.
func selectOpening(
	view *View, r *record.SpendingRequest, chain *protocol.CredentialChain, vault *Vault, command *Command,
) (opening *protocol.PinOpening, err error) {
	if chain != nil {
		opening = &protocol.PinOpening{Salt: view.DerivePinSalt(log.Owner{Tenant: r.Tenant, VaultID: vault.Owner.VaultID}),
			Chain: *chain}
		if command.isReplay && r.Opening != nil {
			opening.Salt = r.Opening.Salt
		}
	}
	if (command.isReplay || r.Opening != nil) &&
		!bytes.Equal(wire.Encode(&protocol.Grant{Opening: r.Opening}), wire.Encode(&protocol.Grant{Opening: opening})) {
		return nil, newRejection(ErrInvalid, "the request does not hold the credential chain of tenant %q", r.Tenant)
	}
	if !vault.IsPinned() {
		return opening, nil
	}
	if opening == nil {
		return nil, newRejection(ErrInvalid, "the key is pinned, and tenant %q has no credential chain", r.Tenant)
	}
	if err := opening.VerifyPin(view.Genesis.ClusterID, vault.Scheme, vault.Pin); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	return opening, nil
}

// checkApproval requires that a tenant with a chain has signed digest with its key for purpose. advice says how.
func checkApproval(
	view *View, tenant string, purpose protocol.Purpose, approval *protocol.SpendingSignature, digest protocol.Digest,
	advice string,
) (hasChain bool, err error) {
	enrollment, err := view.GetEnrollment(tenant)
	switch {
	case err != nil || enrollment.Chain == nil && approval == nil:
		return false, err
	case enrollment.Chain == nil:
		return false, newRejection(ErrInvalid, "tenant %s has no recovery key yet, so its certificate alone signs this",
			tenant)
	case approval == nil || !bytes.Equal(approval.Key, enrollment.Chain.GetAuthorizingKey(purpose)):
		return true, newRejection(ErrInvalid, "the request of tenant %s needs a signature by key %x; %s", tenant,
			enrollment.Chain.GetAuthorizingKey(purpose), advice)
	}
	if err := approval.VerifyDigest(digest); err != nil {
		return true, newRejection(ErrInvalid, "%v", err)
	}
	return true, nil
}
