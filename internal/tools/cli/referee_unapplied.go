package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// extendLedgerFromLogs extends chosen by the longest confirmed sequence of entries in a replica's Raft log, and deletes
// those from missing. If source is not empty, it uses only the log of that replica.
func extendLedgerFromLogs(
	ctx context.Context, call *clientInvocation, statuses replicaStatuses, source string, chosen *replicaLedger,
	missing *keyforgev1.ListMissingKeysResponse,
) error {
	if len(missing.GetKeys())+len(missing.GetClosedVaults())+len(missing.GetRecords()) == 0 {
		return nil
	}
	var longest []*keyforgev1.UnappliedEntry
	for _, endpoint := range slices.Sorted(maps.Keys(statuses)) {
		status := statuses[endpoint]
		if source != "" && source != status.GetReplica() {
			continue
		}
		entries, err := call.client.ListUnappliedEntries(ctx, endpoint)
		if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented { // An earlier release lacks the method.
			return fmt.Errorf("read the Raft log of %s: %w", status.GetReplica(), err)
		}
		entries = selectConfirmedEntries(selectLaterEntries(entries, status, chosen), missing)
		if len(entries) > len(longest) {
			longest = entries
		}
	}
	if len(longest) == 0 {
		return nil
	}
	chosen.Size += uint64(len(longest))
	deleteRecoveredEntries(missing, longest)
	return chosen.Root.UnmarshalText([]byte(longest[len(longest)-1].GetLedgerRoot()))
}

// selectLaterEntries returns the entries that extend chosen. They follow the ledger of status.
func selectLaterEntries(
	entries []*keyforgev1.UnappliedEntry, status *keyforgev1.GetStatusResponse, chosen *replicaLedger,
) []*keyforgev1.UnappliedEntry {
	root := chosen.Root.String()
	offset := slices.IndexFunc(entries, func(entry *keyforgev1.UnappliedEntry) bool {
		return entry.GetLedgerRoot() == root
	})
	if entries = entries[offset+1:]; offset < 0 && status.GetLedgerRoot() != root || len(entries) == 0 ||
		entries[0].GetLedgerIndex() != chosen.Size {
		return nil
	}
	return entries
}

// selectConfirmedEntries returns the longest prefix of entries that the operators' listing confirms. A Raft log can end
// in entries that a later leader has replaced, and then holds keys without shares and hides the records at their
// indices. See journal/unapplied-log.md.
func selectConfirmedEntries(
	entries []*keyforgev1.UnappliedEntry, missing *keyforgev1.ListMissingKeysResponse,
) []*keyforgev1.UnappliedEntry {
	// listed holds each listed entry by its ledger index: the time of a record, or the name of a generation.
	listed, indexByName := make(map[uint64][]string), make(map[string]uint64)
	addKey := func(key *keyforgev1.MissingKey, generation uint32) {
		if !key.GetAbandoned() {
			name, index := formatGeneration(key.GetPublicKey(), generation), key.GetLedgerIndex()
			listed[index], indexByName[name] = append(listed[index], name), index
		}
	}
	for _, key := range missing.GetKeys() {
		addKey(key, key.GetGeneration())
	}
	for _, key := range missing.GetClosedVaults() {
		addKey(key, message.ClosingGeneration)
	}
	for _, lost := range missing.GetRecords() {
		if !lost.GetAbandoned() {
			listed[lost.GetLedgerIndex()] = append(listed[lost.GetLedgerIndex()], lost.GetTime())
		}
	}
	confirmedCount, hasUnlistedKey := 0, false
	for offset, entry := range entries {
		name, index := entry.GetTime(), entry.GetLedgerIndex()
		if entry.GetPublicKey() != "" {
			name = formatGeneration(entry.GetPublicKey(), entry.GetGeneration())
		}
		listedIndex, isListed := indexByName[name]
		switch {
		case slices.Equal(listed[index], []string{name}):
			confirmedCount, hasUnlistedKey = offset+1, false
		case len(listed[index]) > 0 || listedIndex != 0:
			return entries[:confirmedCount]
		case isListed && !hasUnlistedKey: // The members hold its shares, and have seen no outcome.
			confirmedCount = offset + 1
		case entry.GetPublicKey() != "":
			hasUnlistedKey = true
		}
	}
	return entries[:confirmedCount]
}

func formatGeneration(publicKey string, generation uint32) string {
	return fmt.Sprintf("%s/%d", publicKey, generation)
}

// deleteRecoveredEntries deletes from missing what the result of selectConfirmedEntries contains.
func deleteRecoveredEntries(missing *keyforgev1.ListMissingKeysResponse, entries []*keyforgev1.UnappliedEntry) {
	isRecovered := make(map[string]bool)
	for _, entry := range entries {
		isRecovered[formatGeneration(entry.GetPublicKey(), entry.GetGeneration())] = true
	}
	missing.Keys = slices.DeleteFunc(missing.GetKeys(), func(key *keyforgev1.MissingKey) bool {
		return isRecovered[formatGeneration(key.GetPublicKey(), key.GetGeneration())]
	})
	for _, key := range missing.GetKeys() {
		key.Reshare = key.GetReshare() || isRecovered[formatGeneration(key.GetPublicKey(), 0)]
	}
	missing.ClosedVaults = slices.DeleteFunc(missing.GetClosedVaults(), func(key *keyforgev1.MissingKey) bool {
		return isRecovered[formatGeneration(key.GetPublicKey(), message.ClosingGeneration)]
	})
	missing.Records = slices.DeleteFunc(missing.GetRecords(), func(lost *keyforgev1.MissingRecord) bool {
		return !lost.GetAbandoned() && lost.GetLedgerIndex() >= entries[0].GetLedgerIndex() &&
			lost.GetLedgerIndex() <= entries[len(entries)-1].GetLedgerIndex()
	})
}
