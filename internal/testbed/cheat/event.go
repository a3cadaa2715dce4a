package cheat

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const logFileName = "events.jsonl"

// Stage is the last completed step of a cheat.
type Stage string

// The stages. A node reports each at most once per session.
const (
	// StageInjected means that the node deviated from the protocol in the session.
	StageInjected Stage = "injected"
	// StageDelivered means that a provable cheat is on its way to those who must detect it: the
	// dealing is served by a runner, or the false complaint or the invalid
	// justification was sent to the leader.
	StageDelivered Stage = "delivered"
	// StageSucceeded means that an honest node accepted a forgery of the lying replica or of a runner.
	StageSucceeded Stage = "succeeded"
)

// The values of Event.Attack that checks depend on.
const (
	// DeleteEvidenceAttack withholds the evidence against Event.Victims.
	DeleteEvidenceAttack = "delete-evidence"
	// StaleReadAttack gives the follower in Event.Victims an old read index.
	StaleReadAttack = "stale-read-index"
	// ForkAttack gives the two followers in Event.Victims another ledger.
	ForkAttack = "fork"
	// ForkRecordAttack sends them a command with Event.RecordTime, which is 1 more than in the leader's own ledger.
	ForkRecordAttack = "fork-record"
	// EquivocateSegmentAttack proposes a segment of that ledger to them.
	EquivocateSegmentAttack = "equivocate-segment"
)

// Event is one report of a cheating process.
type Event struct {
	Time  time.Time `json:"time"`
	Stage Stage     `json:"stage"`
	// Node is the name of the cheating node.
	Node     string   `json:"node"`
	Behavior Behavior `json:"behavior"`
	// Attack names what a lying replica tried.
	Attack string `json:"attack,omitempty"`
	// SessionID is hexadecimal. It is empty for a behavior that belongs to no session.
	SessionID string `json:"session_id,omitempty"`
	// Context is hexadecimal, and set for a cheat in a DKG session. After a restore, two sessions can have one ID.
	Context string `json:"context,omitempty"`
	// Victims names the honest operators that can detect the cheat. It is empty if every honest
	// member or the referee can.
	Victims []string `json:"victims,omitempty"`
	// RecordTime is set for a ForkRecordAttack.
	RecordTime uint64 `json:"record_time,omitempty"`
}

// CheckFailure returns an error if the event reports a successful attack.
func (e *Event) CheckFailure() error {
	if e.Stage == StageSucceeded {
		return fmt.Errorf("the attack %s of %s succeeded", cmp.Or(e.Attack, string(e.Behavior)), e.Node)
	}
	return nil
}

// Log is the append-only event file that all cheating processes of one run share.
// It is safe for concurrent use.
type Log struct{ file *os.File }

// OpenLog opens the event file in directory for appending.
func OpenLog(directory string) (*Log, error) {
	file, err := os.OpenFile(filepath.Join(directory, logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the cheat log: %w", err)
	}
	return &Log{file: file}, nil
}

// Append writes event with one system call, so that it survives SIGKILL and lines do not interleave.
func (l *Log) Append(event Event) error { return json.NewEncoder(rawWriter{l.file}).Encode(event) }

// Close closes the file.
func (l *Log) Close() error { return l.file.Close() }

// ReadEvents returns the completely written events in directory.
func ReadEvents(directory string) ([]Event, error) {
	content, err := os.ReadFile(filepath.Join(directory, logFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the cheat log: %w", err)
	}
	var events []Event
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var event Event
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, fmt.Errorf("line %d of the cheat log: %w", len(events)+1, err)
		}
		events = append(events, event)
	}
	return events, nil
}
