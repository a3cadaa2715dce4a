package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// requiredMarkerCount markers include that of a correct replica.
const requiredMarkerCount = 2

// ErrTooFewMarkers is wrapped by the error of a recovery without loss that too few replicas have prepared.
var ErrTooFewMarkers = errors.New("too few replicas have restored the ledger from the witnesses")

// Replica is what one replica claims about its disk. One of them may lie.
type Replica struct {
	Name   string
	Ledger segment.Boundary
	// Term is that of the latest recovery in the ledger.
	Term uint64
	// Marker has the Term 0 if there is none.
	Marker Marker
	// ProveConsistency returns the proof that Ledger extends its first prefixSize entries.
	ProveConsistency func(prefixSize uint64) (record.Proof, error)
}

// ExtendsBoundary reports whether the replica proves that its ledger contains prefix.
func (r *Replica) ExtendsBoundary(prefix segment.Boundary) (bool, error) {
	if prefix.Size == 0 || prefix.Size >= r.Ledger.Size {
		return prefix == r.Ledger, nil
	}
	proof, err := r.ProveConsistency(prefix.Size)
	if err != nil {
		return false, fmt.Errorf("ask %s for a consistency proof: %w", r.Name, err)
	}
	return r.Ledger.GetCheckpoint().VerifyConsistency(prefix.GetCheckpoint(), proof) == nil, nil
}

// Request holds the administrators' inputs of a recovery.
type Request struct {
	// Source, if set, names the replica whose ledger continues. The default is the longest ledger of the highest term.
	Source string
	// Pinned is the administrator's checkpoint, or zero. Only the last resort may lack it.
	Pinned segment.Boundary
	// AcceptsLoss selects the last resort, which alone uses the remaining fields.
	AcceptsLoss      bool
	RetiredOperators []string
	// AcceptsErasedSecrets replaces BackupCheck.Verify, which is otherwise the caller's duty.
	AcceptsErasedSecrets bool
	// Now determines the term.
	Now time.Time
}

// ChooseLedger returns the recovery for the administrators to sign, without its nonces, and the index in replicas of
// the one that holds its ledger.
func ChooseLedger(replicas []Replica, request Request) (action *record.RecoverLedger, sourceIndex int, err error) {
	name := request.Source
	if name == "" && !request.AcceptsLoss {
		if name, err = findRestoredSource(replicas); err != nil {
			return nil, 0, err
		}
	}
	if sourceIndex, err = chooseSource(replicas, name); err != nil {
		return nil, 0, err
	}
	source := &replicas[sourceIndex]
	action = &record.RecoverLedger{Size: source.Ledger.Size, Root: source.Ledger.Root}
	if request.AcceptsLoss {
		if action.Size == 1 {
			return nil, 0, fmt.Errorf("the disk of %s holds no ledger: stop that replica, run `keyforge referee restore`, and "+
				"start it again", source.Name)
		}
		action.AcceptsLoss, action.SelectsVersion7, action.AcceptsErasedSecrets = true, true, request.AcceptsErasedSecrets
		action.RetiredOperators = slices.Compact(slices.Sorted(slices.Values(request.RetiredOperators)))
		action.RestartTerm = record.ChooseRestartTerm(request.Now, max(source.Term, source.Marker.Term))
		return action, sourceIndex, nil
	}
	markers, err := selectMarkers(replicas, source, request.Source != "")
	if err != nil {
		return nil, 0, err
	}
	// A forged marker can neither exempt entries from being witnessed again nor, among three, require too many.
	slices.SortFunc(markers, func(a, b Marker) int { return cmp.Compare(b.CertifiedSize, a.CertifiedSize) })
	action.RestartTerm, action.CertifiedSize = markers[0].Term, markers[requiredMarkerCount-1].CertifiedSize
	if isPinned, err := source.ExtendsBoundary(request.Pinned); request.Pinned.Size > 0 && !isPinned {
		return nil, 0, cmp.Or(err, fmt.Errorf("the %d entries of %s do not extend the profile's checkpoint of size %d: "+
			"either entries are lost, or an earlier last resort has abandoned that checkpoint, and the profile must name "+
			"a new checkpoint_file", source.Ledger.Size, source.Name, request.Pinned.Size))
	}
	return action, sourceIndex, nil
}

// findRestoredSource returns the name of the longest ledger that extends every marker of an unused fence, or "". Those
// markers cover all acknowledged entries, so the entries of another ledger that contradict it prove no fork.
func findRestoredSource(replicas []Replica) (name string, _ error) {
	latest := slices.MaxFunc(replicas, func(a, b Replica) int { return cmp.Compare(a.Term, b.Term) })
	term := findMarkerTerm(replicas, latest.Term)
	if term == 0 {
		return "", nil
	}
	for _, candidate := range slices.SortedStableFunc(slices.Values(replicas), func(a, b Replica) int {
		return compareLedgers(b, a)
	}) {
		var err error
		if !slices.ContainsFunc(replicas, func(restored Replica) (isContradicted bool) {
			if restored.Marker.Term == term {
				var isExtended bool
				isExtended, err = candidate.ExtendsBoundary(restored.Marker.Ledger)
				isContradicted = !isExtended
			}
			return isContradicted
		}) {
			return candidate.Name, nil
		} else if err != nil {
			return "", err
		}
	}
	return "", nil
}

// ListContradicting returns the indices of the replicas whose ledgers that of the source does not extend. They cannot
// take part in its recovery.
func ListContradicting(replicas []Replica, sourceIndex int) (indices []int, _ error) {
	for index, replica := range replicas {
		if isExtended, err := replicas[sourceIndex].ExtendsBoundary(replica.Ledger); err != nil {
			return nil, err
		} else if !isExtended {
			indices = append(indices, index)
		}
	}
	return indices, nil
}

func compareLedgers(a, b Replica) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Ledger.Size, b.Ledger.Size))
}

// chooseSource returns the index of the replica with name or, if that is empty, of one whose ledger extends all others.
func chooseSource(replicas []Replica, name string) (int, error) {
	sourceIndex := 0
	for index, replica := range replicas {
		if replica.Name == name {
			return index, nil
		}
		if compareLedgers(replica, replicas[sourceIndex]) > 0 {
			sourceIndex = index
		}
	}
	if name != "" {
		return 0, fmt.Errorf("the source is %q, expected the name of a replica", name)
	}
	contradicting, err := ListContradicting(replicas, sourceIndex)
	if len(contradicting) > 0 {
		err = newConflictError(replicas, replicas[sourceIndex].Name, "the ledger of "+replicas[contradicting[0]].Name)
	}
	return sourceIndex, err
}

// findMarkerTerm returns the highest term above usedTerm that has enough markers, or 0.
func findMarkerTerm(replicas []Replica, usedTerm uint64) (term uint64) {
	for _, replica := range replicas {
		others := slices.DeleteFunc(slices.Clone(replicas), func(other Replica) bool {
			return other.Marker.Term != replica.Marker.Term
		})
		if len(others) >= requiredMarkerCount && replica.Marker.Term > usedTerm {
			term = max(term, replica.Marker.Term)
		}
	}
	return term
}

// selectMarkers returns those that the ledger of source extends, of the highest term that has enough of them. Unless
// the administrators have named the source, it must extend every marker of that term.
func selectMarkers(replicas []Replica, source *Replica, isNamed bool) (markers []Marker, _ error) {
	term := findMarkerTerm(replicas, source.Term)
	for _, replica := range replicas {
		if term == 0 || replica.Marker.Term != term {
			continue
		}
		switch isExtended, err := source.ExtendsBoundary(replica.Marker.Ledger); {
		case err != nil:
			return nil, err
		case isExtended:
			markers = append(markers, replica.Marker)
		case !isNamed:
			return nil, newConflictError(replicas, source.Name, "the marker of "+replica.Name)
		}
	}
	if len(markers) < requiredMarkerCount {
		return nil, fmt.Errorf("%w: the ledger of %s must extend %d markers of one fence; run `keyforge referee restore "+
			"--fence` on more replicas%s", ErrTooFewMarkers, source.Name, requiredMarkerCount, formatReplicas(replicas))
	}
	return markers, nil
}

func newConflictError(replicas []Replica, sourceName, conflicting string) error {
	return fmt.Errorf("the ledger of %s does not extend %s, so there is a fork or one of them lies; name the replica to "+
		"continue from with --source, and give empty data directories to those that contradict it%s", sourceName,
		conflicting, formatReplicas(replicas))
}

func formatReplicas(replicas []Replica) string {
	var table strings.Builder
	for _, r := range replicas {
		marker := "no marker"
		if r.Marker.Term != 0 {
			marker = fmt.Sprintf("marker of term %d", r.Marker.Term)
		}
		fmt.Fprintf(&table, "\n  %s  %s, root %s, %s", r.Name, protocol.FormatCount(r.Ledger.Size, "entry", "entries"),
			r.Ledger.Root, marker)
	}
	return table.String()
}
