package state

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// GetVersionSelection returns nil unless body selects a protocol version.
func GetVersionSelection(body record.Body) (selection *record.SetProtocolVersion) {
	if signed, isAction := body.(*record.SignedAction); isAction {
		selection, _ = signed.Action.(*record.SetProtocolVersion)
	}
	return selection
}

// checkVersionSupport returns no Rejection, because replicas that have the version accept its selection.
func checkVersionSupport(version protocol.Version) error {
	if version > protocol.LatestVersion {
		return fmt.Errorf("administrators have selected protocol version %d, this build supports 1 to %d; upgrade it",
			version, protocol.LatestVersion)
	}
	return nil
}

// hasVersionFields reports whether the encoding continues with the fields that version has added.
func (h *head) hasVersionFields(c *wire.Codec, version protocol.Version) bool {
	if h.highestVersion < version || h.missingVersion != 0 && h.missingVersion <= version {
		return false
	}
	if !c.HasSuffix(true) {
		h.missingVersion = version
		return false
	}
	return true
}

// checkStoredVersion accepts the head of an earlier build only if that has applied no record after the selection.
func (v *View) checkStoredVersion() error {
	if v.missingVersion == 0 {
		return nil
	}
	last, err := v.GetRecord(v.Size - 1)
	if err == nil && GetVersionSelection(last.Body) == nil {
		err = fmt.Errorf("a build without protocol version %d has applied records after its selection, so this ledger "+
			"may be wrong; empty the data directory, and the replica copies the ledger from its peers", v.missingVersion)
	}
	return err
}

// completeSelection writes the rows that an earlier build has omitted for the last record, which selects a version.
func (v *View) completeSelection(batch table.Batch) error {
	missingVersion := v.missingVersion
	if missingVersion == 0 {
		return nil
	}
	v.Rows.Reader, v.missingVersion = batch, 0
	t := transaction{view: v, writer: batch, index: v.Size - 1}
	if !GetRules(missingVersion - 1).IndexesAuditEvents {
		selection, err := v.GetRecord(t.index)
		if err == nil {
			err = t.indexEntry(selection, wire.Encode(selection))
		}
		if err != nil {
			return err
		}
	}
	t.writeHead()
	return nil
}
