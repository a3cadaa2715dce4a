package state

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func prepareOpen(view *View, o *record.Open, command *Command) (mutation, error) {
	vault, err := view.GetVault(o.VaultHash)
	if err != nil {
		return nil, err
	}
	if err := checkVault(o, vault); err != nil {
		return nil, err
	}
	isFirstSession := vault.LastOpenIndex == 0
	storesOwner := isFirstSession && (!command.isReplay || command.isRebuild)
	if storesOwner {
		if err := view.checkNewOwner(command.Owner); err != nil {
			return nil, err
		}
		vault.Owner = *command.Owner
	}
	if isFirstSession && !command.isReplay {
		if err := view.checkVaultHash(vault.Owner, o.VaultHash); err != nil {
			return nil, err
		}
	}
	if o.Generation == 0 && !command.isReplay { // A replay has no verified owners.
		if err := view.checkCreateAllowed(vault.Owner.Tenant); err != nil {
			return nil, err
		}
	}
	pin, err := selectPin(view, o, vault, command)
	if err != nil {
		return nil, err
	}
	members, applySelection, err := selectMembers(o, view, vault, &command.precomputed)
	if err != nil {
		return nil, err
	}
	return func(t *transaction) {
		o.Pin = pin
		session := &Session{ID: o.DeriveSessionID(), OpenIndex: t.index, OpenTime: command.Time, VaultHash: o.VaultHash,
			Generation: o.Generation, Attempt: o.Attempt, Curve: o.Curve, Version: view.ProtocolVersion, Members: members,
			Pin: pin, Scheme: o.Scheme}
		if GetRules(session.Version).BindsSessionsToBranch {
			session.Branch = view.GetLatestRecovery().GetBranchID()
		}
		if vault.IsIssued() {
			session.Previous = vault.GetCurrentGeneration()
		}
		t.insertRow(table.Sessions.NewIndexKey(t.index), session)
		t.insertIndexRow(table.SessionIDs.NewKey(session.ID[:]), t.index)
		vault.Curve, vault.Scheme, vault.LastOpenIndex, vault.HasOpenSession = o.Curve, o.Scheme, t.index, true
		if isFirstSession {
			t.insertRow(table.Vaults.NewKey(vault.Hash[:]), vault)
			if storesOwner {
				t.insertRow(NewOwnerKey(vault.Owner), (*table.DigestRow)(&vault.Hash))
			}
		} else {
			t.writeRow(table.Vaults.NewKey(vault.Hash[:]), vault)
		}
		applySelection(t)
		view.Registry.addReferences(members, 0, 1)
		view.Counters.OpenSessions++
		t.result.Session = session
	}, nil
}

func checkVault(o *record.Open, vault *Vault) error {
	if err := o.GetKeyType().ValidateType(); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	switch expected := vault.PlanOpen(o.GetKeyType()); {
	case (vault.IsIssued() || vault.HasOpenSession) && vault.GetKeyType() != o.GetKeyType():
		return newRejection(ErrCurveConflict, "the vault's key has type %s, not %s", vault.GetKeyType(), o.GetKeyType())
	case o.Generation < expected.Generation:
		return newRejection(ErrAlreadyIssued, "generation %d is at ledger index %d", o.Generation,
			vault.Generations[o.Generation].IssueIndex)
	case vault.HasOpenSession:
		return newRejection(ErrSessionOpen, "session %s of the vault is open", expected.DeriveSessionID())
	case o.Generation != expected.Generation || o.Attempt != expected.Attempt:
		return newRejection(ErrStale, "generation and attempt are %d and %d, expected %d and %d", o.Generation, o.Attempt,
			expected.Generation, expected.Attempt)
	}
	return vault.CheckNotClosed()
}

func (v *View) checkNewOwner(owner *log.Owner) error {
	if owner == nil {
		return newRejection(ErrInvalid, "the first session of a vault has no owner")
	}
	if err := errors.Join(protocol.ValidateName("tenant name", owner.Tenant),
		protocol.ValidateVaultID(owner.VaultID)); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	isBound, err := v.Rows.FindRow(NewOwnerKey(*owner), new(table.DigestRow))
	if isBound && err == nil {
		return newRejection(ErrDuplicate,
			"the vault already has another hash; check that all replicas have the same referee secret")
	}
	return err
}

// omitsDrawProof reports whether the transition accepts any proof, as it does for a new key before protocol version 3.
func omitsDrawProof(o *record.Open, view *View) bool {
	return o.Generation == 0 && !view.Rules.VerifiesAllDraws
}

func checkDrawProof(o *record.Open, view *View, known *precomputed) error {
	authority := view.GetAuthority()
	if omitsDrawProof(o, view) || known.isPruned || known.provingAuthority == authority {
		return nil
	}
	return view.runProofCheck(func() error {
		if err := o.VerifyDraw(authority); err != nil {
			return newRejection(ErrInvalid, "%v", err)
		}
		return nil
	})
}

func drawMembers(o *record.Open, view *View, known *precomputed) ([]record.EpochID, error) {
	if err := checkDrawProof(o, view, known); err != nil {
		return nil, err
	}
	getPool := view.Registry.getKeyPool
	if o.Generation > 0 {
		getPool = view.Registry.getResharePool
	}
	if pool, _ := getPool(); pool != nil && pool == known.pool {
		return known.members, nil
	}
	seed, err := view.findDrawOutput(o)
	if err != nil {
		return nil, err
	}
	pool, err := getPool()
	if err != nil {
		return nil, err
	}
	if view.Rules.RanksCommittees {
		return pool.rankCommittee(&seed), nil
	}
	return pool.ShuffleCommittee(&seed), nil
}

func (v *View) requireSession(id protocol.SessionID) (*Session, error) {
	session, err := v.FindSession(id)
	if errors.Is(err, table.ErrNotFound) {
		return nil, newRejection(ErrUnknownTarget, "no session has ID %s", id)
	}
	return session, err
}

// closingSession is the state that an Issue or Abort reads and replaces.
type closingSession struct {
	*Session
	vault *Vault
	// previous is the closed session of the generation that a reshare replaces, and empty otherwise.
	previous ClosedSession
}

func (v *View) loadClosingSession(id protocol.SessionID) (*closingSession, error) {
	session, err := v.requireSession(id)
	if err != nil {
		return nil, err
	}
	if session.State != SessionOpen {
		return nil, newRejection(ErrSessionClosed, "session %s closed as %s at ledger index %d", id, session.State,
			session.CloseIndex)
	}
	closing := &closingSession{Session: session}
	// A vault has one open session, so the generation that it replaces is still current.
	if closing.vault, err = v.GetVault(session.VaultHash); err == nil && session.Generation > 0 {
		err = v.Rows.ReadRow(table.ClosedSessions.NewIndexKey(session.Previous.IssueIndex), &closing.previous)
	}
	return closing, err
}

func (s *closingSession) getDealers() []record.EpochID {
	if s.Generation > 0 {
		return s.previous.Members
	}
	return s.Members
}

func (s *closingSession) checkHeaderOrder(headers []protocol.Header) error {
	var previous protocol.Index
	for index := range headers {
		dealer := headers[index].Dealer
		if dealer <= previous || int(dealer) > len(s.Members) {
			return newRejection(ErrInvalid, "dealer index %d of session %s is out of range or not in ascending order", dealer,
				s.ID)
		}
		previous = dealer
	}
	return nil
}

func (t *transaction) closeSession(s *closingSession, state SessionState) {
	s.State, s.CloseIndex, s.vault.HasOpenSession = state, t.index, false
	closed := &ClosedSession{CloseIndex: t.index, OpenIndex: s.OpenIndex, State: state, Members: s.Members,
		PreviousMembers: s.previous.Members}
	t.writeRow(table.Sessions.NewIndexKey(s.OpenIndex), s.Session)
	t.writeRow(table.Vaults.NewKey(s.VaultHash[:]), s.vault)
	t.insertRow(table.ClosedSessions.NewIndexKey(t.index), closed)
	if state.IsIssued() {
		t.insertCurrentKey(closed.GetCurrentKey())
	}
	t.view.Registry.transferKeyReferences(closed)
	t.view.Registry.addReferences(s.Members, 0, -1)
	t.view.Counters.OpenSessions--
	t.result.Session, t.result.ClosedSession = s.Session, closed
}

// transferKeyReferences moves an issued key's references from its previous committee to the new one.
func (r *Registry) transferKeyReferences(closed *ClosedSession) {
	if closed.State.IsIssued() {
		r.addReferences(closed.Members, 1, 0)
		r.addReferences(closed.PreviousMembers, -1, 0)
	}
}

func prepareAbort(view *View, a *record.Abort, command *Command) (mutation, error) {
	session, err := view.loadClosingSession(a.SessionID)
	if err != nil {
		return nil, err
	}
	if err := session.checkHeaderOrder(a.Headers); err != nil {
		return nil, err
	}
	if view.Rules.VerifiesAbortHeaders && len(a.Headers) > 0 {
		if err := command.waivePrunedCheck(view.checkHeaderSignatures(session.Session, a.Headers...)); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		session.vault.AbortCount++
		view.Counters.AbortedSessions++
		t.closeSession(session, SessionAborted)
	}, nil
}

// checkHeaderSignatures needs only the context, so its result is the same in builds that lack the session's version.
func (v *View) checkHeaderSignatures(session *Session, headers ...protocol.Header) error {
	descriptor, err := v.GetDescriptor(session)
	if err != nil {
		return err
	}
	described := &protocol.Session{Descriptor: descriptor, Context: descriptor.ComputeContext()}
	for index := range headers {
		if err := described.VerifyHeader(&headers[index]); err != nil {
			return newRejection(ErrInvalid, "%v", err)
		}
	}
	return nil
}

func prepareLateHeader(view *View, l *record.LateHeader, command *Command) (mutation, error) {
	session, err := view.requireSession(l.SessionID)
	if err != nil {
		return nil, err
	}
	if session.State == SessionOpen {
		return nil, newRejection(ErrSessionOpen, "session %s has no closing record yet", l.SessionID)
	}
	if err := view.rejectObsoleteSession(session); err != nil {
		return nil, err
	}
	if err := command.waivePrunedCheck(view.checkHeaderSignatures(session, l.Header)); err != nil {
		return nil, err
	}
	switch known, err := view.FindHeader(session, l.Header.Dealer); {
	case errors.Is(err, table.ErrNotFound):
		return func(t *transaction) { t.insertRow(newLateHeaderKey(session.OpenIndex, l.Header.Dealer), &l.Header) }, nil
	case err != nil:
		return nil, err
	case known.HasSameContent(&l.Header):
		return nil, newRejection(ErrAlreadyApplied, "the ledger has this header of dealer %d", l.Header.Dealer)
	}
	return nil, newRejection(ErrHeaderConflict, "the ledger has another header of dealer %d in session %s",
		l.Header.Dealer, l.SessionID)
}
