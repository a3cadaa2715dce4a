package state

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxRedrawAttemptCount is the number of sessions that the committee of one redraw gets. Later sessions return to
// the key's members, so that a committee that cannot finish does not block the key's repair.
const MaxRedrawAttemptCount = 5

// RedrawState is the progress of the latest record.RequestRedraw of a key.
type RedrawState uint8

// The redraw states.
const (
	RedrawNone RedrawState = iota
	// RedrawRequested means that the key's next session draws a committee.
	RedrawRequested
	// RedrawRunning means that the key's open or next session has the drawn committee.
	RedrawRunning
	// RedrawCompleted means that the drawn committee has received the key.
	RedrawCompleted
	// RedrawFailed means that all sessions of the drawn committee were aborted or, from protocol version 5, that a
	// session opened while the pool could not fill a committee.
	RedrawFailed
)

// IsPending reports whether the redraw needs another session to close.
func (s RedrawState) IsPending() bool { return s == RedrawRequested || s == RedrawRunning }

// redrawRow is the stored state of a key's redraws.
type redrawRow struct {
	requestCount uint64
	// openIndex is that of the first session after the latest request, or 0.
	openIndex uint64
	// failureIndex is that of the session that returned to the key's members for lack of a committee, or 0.
	failureIndex uint64
}

func (r *redrawRow) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.requestCount)
	wire.Uint(c, &r.openIndex)
	if c.HasSuffix(r.failureIndex > 0) {
		wire.Uint(c, &r.failureIndex)
	}
}

type redraw struct {
	redrawRow
	state RedrawState
	// session is the one that drew the committee. It is set for RedrawRunning and RedrawCompleted.
	session *Session
}

// GetRedrawState returns the state of the vault's latest redraw. It may be beyond the view.
func (v *View) GetRedrawState(vault *Vault) (RedrawState, error) {
	latest, err := v.getRedraw(vault)
	return latest.state, err
}

func (v *View) getRedraw(vault *Vault) (redraw, error) {
	var row redrawRow
	if found, err := v.Rows.FindRow(table.Redraws.NewKey(vault.Hash[:]), &row); !found || err != nil {
		return redraw{}, err
	}
	if row.failureIndex > 0 && row.failureIndex < v.Size {
		return redraw{row, RedrawFailed, nil}, nil
	}
	if row.openIndex == 0 || row.openIndex >= v.Size {
		return redraw{row, RedrawRequested, nil}, nil
	}
	first, err := v.GetSessionOutline(row.openIndex)
	if err != nil {
		return redraw{}, err
	}
	state, attempt := RedrawRunning, vault.AbortCount
	if int(first.Generation) < len(vault.Generations) {
		issued, err := v.GetSessionOutline(vault.Generations[first.Generation].OpenIndex)
		if err != nil {
			return redraw{}, err
		}
		state, attempt = RedrawCompleted, issued.Attempt
	}
	if attempt >= first.Attempt+MaxRedrawAttemptCount {
		state = RedrawFailed
	}
	return redraw{row, state, first}, nil
}

// CheckRedrawCommittee returns an error that wraps ErrNoCommittee unless the pool can fill a whole committee.
func (r *Registry) CheckRedrawCommittee() error {
	// The number of vacancies that can be filled does not depend on the ranking.
	_, err := r.FillVacancies(nil, slices.Values(r.Operators))
	return err
}

func (t *transaction) putRedraw(vault *Vault, row redrawRow) {
	t.writeRow(table.Redraws.NewKey(vault.Hash[:]), &row)
}

func prepareRequestRedraw(view *View, r *record.RequestRedraw, command *Command) (mutation, error) {
	if !view.Rules.RanksCommittees {
		return nil, newRejection(ErrInvalid, "a redraw request needs protocol version 3")
	}
	vault, err := view.FindVaultByPublicKey(r.PublicKey)
	if errors.Is(err, table.ErrNotFound) {
		return nil, newRejection(ErrUnknownTarget, "no vault has public key %x", r.PublicKey)
	} else if err != nil {
		return nil, err
	}
	digest, tenant := r.ComputeDigest(view.Genesis.ClusterID), view.Registry.FindTenantByKey(r.TenantKey)
	switch {
	case tenant == nil || tenant.IsRevoked || !view.isTenantOf(vault, tenant.Name, command):
		return nil, newRejection(ErrInvalid, "key %s is not a current key of the vault's tenant", r.TenantKey)
	case !signature.Verify(r.TenantKey, digest, r.Signature):
		return nil, newRejection(ErrInvalid, "the redraw signature of tenant %s is invalid", tenant.Name)
	case uint64(r.Generation) >= uint64(len(vault.Generations)):
		return nil, newRejection(ErrUnknownTarget, "the key has no generation %d", r.Generation)
	}
	digestKey := table.Actions.NewKey(digest[:])
	isUsed, err := view.Rows.FindRow(digestKey, new(table.IndexRow))
	if view.Rules.IndexesCurrentState && !isUsed && err == nil { // Each start reads all of table.Actions.
		digestKey = table.RedrawDigests.NewKey(digest[:])
		isUsed, err = view.Rows.FindRow(digestKey, new(table.IndexRow))
	}
	if err != nil {
		return nil, err
	}
	_, err = checkApproval(view, tenant.Name, protocol.PurposeSign, r.Approval, digest,
		"pass that spending key in --spending-key")
	if err != nil && !isUsed { // The spending key may have changed since the request was recorded.
		return nil, err
	}
	latest, err := view.getRedraw(vault)
	if err != nil {
		return nil, err
	}
	if isUsed || latest.state.IsPending() || latest.state == RedrawCompleted && latest.session.Generation > r.Generation {
		return nil, newRejection(ErrAlreadyApplied, "a redraw of generation %d was already requested", r.Generation)
	}
	// A revoked certificate that a last resort has revived could otherwise redraw until its operators hold the key.
	if err := view.checkSpendingAllowed(tenant.Name); err != nil {
		return nil, err
	}
	return func(t *transaction) {
		t.insertIndexRow(digestKey, t.index)
		t.putRedraw(vault, redrawRow{requestCount: latest.requestCount + 1})
	}, nil
}
