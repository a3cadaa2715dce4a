package replication

// A build without incarnations sends no claim, so the peers object in place of its replacement. See
// journal/machine-generations.md.

// olderBuildState decides whether a peer's boot without an incarnation may be confirmed.
type olderBuildState struct {
	// deadlineTick is objectionTimeoutTicks after the last announcement of a process with an incarnation and a history.
	deadlineTick uint64
	// refusedBoot is the last boot that was refused and has had no notice, or zero.
	refusedBoot nonce
	// noticeTick is objectionTimeoutTicks after the first such refusal.
	noticeTick uint64
}

// admitSender reports whether the handshake may continue with boot, which has sent m. A refused boot gets a notice only
// if its replacement keeps announcing itself until noticeTick. In a rollback, the last announcements of the stopped
// process may arrive late, and then only delay it.
func (n *Node) admitSender(p *peer, boot nonce, m *announcement) bool {
	state := &p.olderBuild
	hasHistory := m.phase > phaseRejoining || m.appliedIndex > genesisEntryID.Index
	switch {
	case boot.hasIncarnation() && hasHistory:
		if n.tickCount >= state.deadlineTick {
			state.refusedBoot = nonce{}
		} else if state.refusedBoot != (nonce{}) && n.tickCount >= state.noticeTick {
			n.sendSupersession(p, state.refusedBoot)
			state.refusedBoot = nonce{}
		}
		state.deadlineTick = n.tickCount + objectionTimeoutTicks
	case boot.hasIncarnation() || boot == p.boot:
	case n.tickCount < state.deadlineTick || hasHistory && n.isUpgradeFinal(p):
		if state.refusedBoot != boot {
			n.config.Logger.Warn("ignoring a process of an earlier release, because its replica has been upgraded",
				"peer", n.getName(p.id))
		}
		if state.refusedBoot == (nonce{}) {
			state.noticeTick = n.tickCount + objectionTimeoutTicks
		}
		state.refusedBoot = boot
		return false
	default:
		state.refusedBoot = nonce{}
	}
	return true
}

// isUpgradeFinal reports whether p has had an incarnation, and cannot be rolled back. A replica that has missed the
// upgrade rejoins instead, and halts at the selection of the protocol version.
func (n *Node) isUpgradeFinal(p *peer) bool {
	return n.incarnations[p.id-1].number != 0 && n.config.ForbidsRollback != nil && n.config.ForbidsRollback()
}
