package sharestore

// replayEndKey holds the highest cursor from which the stream was rewound since the last SwitchBranch, or its index.
// Outcomes up to it may precede a restore, so they prove nothing about the generation that the ledger returned to.
var replayEndKey []byte // The empty public key of the table prefixRecorded.

// recordRewind must precede the commit of t.
func (t *Transaction) recordRewind() error {
	if t.Progress.Cursor >= t.startCursor {
		return nil
	}
	replayEnd, err := readRecordedIndex(t.batch, replayEndKey)
	t.putRecordedIndex(replayEndKey, max(replayEnd, t.startCursor))
	return err
}

// isReplaying reports whether t may hold outcomes that the store has seen before.
func (t *Transaction) isReplaying() (bool, error) {
	replayEnd, err := readRecordedIndex(t.batch, replayEndKey)
	return t.startCursor < replayEnd, err
}
