package cheat

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const planFileName = "plan.json"

// Group is a set of nodes with one behavior.
type Group struct {
	Behavior Behavior `json:"behavior"`
	// Nodes names the operators or coordinators that cheat. It is empty if PerCommittee is set.
	Nodes []string `json:"nodes,omitempty"`
	// Runners names the replicas and separate workers whose runners have the behavior.
	Runners []string `json:"runners,omitempty"`
	// PerCommittee is the number of members that cheat in every committee. All operators then run
	// as adversaries, and select the same members from Plan.Seed and the session ID.
	PerCommittee int `json:"per_committee,omitempty"`
	// StartSeconds is the time after Plan.StartTime before which the group is honest.
	StartSeconds float64 `json:"start_s"`
	// EndSeconds, if positive, is the time after Plan.StartTime from which the group is honest again.
	EndSeconds float64 `json:"end_s,omitempty"`
	// ForkSeconds, if positive, is the time after Plan.StartTime at which a lying replica forks the ledger.
	ForkSeconds float64 `json:"fork_s,omitempty"`
	// Probability is the fraction of sessions in which the group cheats.
	Probability float64 `json:"probability"`
	// VictimCount is the number of honest members that receive the invalid share or the conflicting
	// dealing. Zero selects it from the seed for each session.
	VictimCount int `json:"victims,omitempty"`
}

// Plan tells all cheating processes of one run what to do. The testbed replaces the file whenever
// StartTime or OfflineOperators changes; the other fields are constant.
type Plan struct {
	Seed   uint64  `json:"seed"`
	Groups []Group `json:"groups"`
	// ConfigPaths maps the name of each cheating node to its configuration file, so that cheaters
	// can load each other's keys.
	ConfigPaths map[string]string `json:"config_paths"`
	// StartTime is when the load started. While it is zero, every node is honest.
	StartTime time.Time `json:"start_time,omitzero"`
	// OfflineOperators names the honest operators that are killed, paused or partitioned now.
	OfflineOperators []string `json:"offline_operators,omitempty"`
}

// getPlanPath returns the path of the plan file in directory.
func getPlanPath(directory string) string { return filepath.Join(directory, planFileName) }

// WritePlan atomically replaces the plan file in directory.
func WritePlan(directory string, plan *Plan) error {
	encoded, err := json.Marshal(plan)
	if err != nil {
		return fmt.Errorf("encode the cheat plan: %w", err)
	}
	path := getPlanPath(directory)
	if err := os.WriteFile(path+".tmp", encoded, 0o600); err != nil {
		return fmt.Errorf("write the cheat plan: %w", err)
	}
	return os.Rename(path+".tmp", path)
}

// ReadPlan reads the plan file in directory.
func ReadPlan(directory string) (*Plan, error) {
	encoded, err := os.ReadFile(getPlanPath(directory))
	if err != nil {
		return nil, fmt.Errorf("read the cheat plan: %w", err)
	}
	plan := new(Plan)
	if err := json.Unmarshal(encoded, plan); err != nil {
		return nil, fmt.Errorf("decode %s: %w", getPlanPath(directory), err)
	}
	return plan, nil
}

// PlanReader follows the plans that WritePlan writes to one directory.
type PlanReader struct {
	directory string
	plan      *Plan
	// file was opened before plan was read, so it has been unlinked if a later plan exists.
	file *os.File
}

// NewPlanReader returns a reader of the plan file in directory, without accessing it.
func NewPlanReader(directory string) *PlanReader { return &PlanReader{directory: directory} }

// ReadPlan returns the current plan, which the caller must not modify.
func (r *PlanReader) ReadPlan() (*Plan, error) {
	if r.file != nil && isLinked(r.file) {
		return r.plan, nil
	}
	r.Close()
	file, err := os.Open(getPlanPath(r.directory))
	if err != nil {
		return nil, fmt.Errorf("open the cheat plan: %w", err)
	}
	r.file = file
	if r.plan, err = ReadPlan(r.directory); err != nil {
		r.Close()
	}
	return r.plan, err
}

// Close releases the file descriptor.
func (r *PlanReader) Close() {
	if r.file != nil {
		_ = r.file.Close() // The file was only read.
	}
	r.file = nil
}
