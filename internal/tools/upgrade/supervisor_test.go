package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
)

// runSupervisor answers the probes with counts, in order, and returns the starts, stops and stored selections.
func runSupervisor(t *testing.T, counts ...probeCounts) (events []string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*probeInterval)
		defer cancel()
		var mutex sync.Mutex
		recordEvent := func(event string) {
			mutex.Lock()
			defer mutex.Unlock()
			events = append(events, event)
		}
		recordRun := func(name string) func(context.Context) error {
			return func(ctx context.Context) error {
				recordEvent("start " + name)
				<-ctx.Done()
				recordEvent("stop " + name)
				return nil
			}
		}
		s := &supervisor{logger: slog.New(slog.DiscardHandler),
			runCurrent: recordRun("current"), runPrevious: recordRun("previous"),
			storeSelection: func() error {
				recordEvent("store")
				return nil
			},
			probeReplicas: func(context.Context) (next probeCounts) {
				if synctest.Wait(); len(counts) > 0 {
					next, counts = counts[0], counts[1:]
				}
				return next
			}}
		if err := s.superviseNode(ctx); err != nil {
			t.Error(err)
		}
	})
	return events
}

func TestSupervisorFollowsThreeReplicasUntilTheSelection(t *testing.T) {
	previous, current := probeCounts{previousCount: 3, currentCount: 2}, probeCounts{previousCount: 2, currentCount: 3}
	for name, test := range map[string]struct {
		counts   []probeCounts
		expected string
	}{
		"no response":  {nil, "start current, stop current"},
		"two replicas": {[]probeCounts{{previousCount: 2}, {previousCount: 2}}, "start current, stop current"},
		"two upgraded replicas": {[]probeCounts{previous, {currentCount: 2, selectedCount: 2}},
			"start previous, stop previous"},
		"upgrade and rollback": {[]probeCounts{previous, {}, current, {}, previous},
			"start previous, stop previous, start current, stop current, start previous, stop previous"},
		"two selections": {[]probeCounts{current, {currentCount: 5, selectedCount: 2}, previous},
			"start current, stop current, start previous, stop previous"},
		"rollback after the selection": {[]probeCounts{current, {currentCount: 3, selectedCount: 3}, {previousCount: 5}},
			"start current, store, stop current"},
	} {
		if events := strings.Join(runSupervisor(t, test.counts...), ", "); events != test.expected {
			t.Errorf("%s: the events are %q, expected %q", name, events, test.expected)
		}
	}
}

func TestSupervisorReturnsTheErrorOfAProgramThatExits(t *testing.T) {
	expected := errors.New("disk failure")
	s := &supervisor{logger: slog.New(slog.DiscardHandler), runPrevious: func(context.Context) error { return expected },
		probeReplicas: func(context.Context) probeCounts { return probeCounts{previousCount: 5} }}
	if err := s.superviseNode(t.Context()); !errors.Is(err, expected) {
		t.Errorf("the error is %v, expected %v", err, expected)
	}
}

func TestSupervisorWarnsOnceOfAddressesThatPreventAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*probeInterval)
		defer cancel()
		var output strings.Builder
		s := &supervisor{logger: slog.New(slog.NewTextHandler(&output, nil)),
			probeReplicas: func(context.Context) probeCounts {
				return probeCounts{previousCount: 1, currentCount: 1, failedAddresses: []string{"a:1", "b:1", "c:1"}}
			}}
		_, mustSwitch := s.waitForSwitch(ctx, false)
		if mustSwitch || strings.Count(output.String(), `failed_addresses="[a:1 b:1 c:1]"`) != 1 {
			t.Errorf("mustSwitch is %t and the log is %q, expected false and one warning", mustSwitch, &output)
		}
	})
}

func TestSupervisorFollowsAMinorityThatNoReplicaOpposes(t *testing.T) {
	const switched = "start previous, stop previous, start current, stop current"
	previous, restore := probeCounts{previousCount: 5}, probeCounts{currentCount: 1}
	for name, test := range map[string]struct {
		first    probeCounts
		repeated []probeCounts
		expected string
	}{
		"three outdated addresses": {probeCounts{previousCount: 2}, []probeCounts{{previousCount: 2}},
			"start current, stop current, start previous, stop previous"},
		"one restore":          {previous, []probeCounts{restore}, switched},
		"one previous replica": {probeCounts{}, []probeCounts{{previousCount: 1}}, "start current, stop current"},
		"opposed previous release": {restore, []probeCounts{{previousCount: 2, currentCount: 1}},
			"start current, stop current"},
		"opposed current release": {previous, []probeCounts{{previousCount: 1, currentCount: 2}},
			"start previous, stop previous"},
		"occasional timeouts": {previous, []probeCounts{restore, restore, previous}, "start previous, stop previous"},
		"after the selection": {restore, []probeCounts{{currentCount: 3, selectedCount: 3}, {previousCount: 2},
			{previousCount: 2}, {previousCount: 2}}, "start current, store, stop current"},
	} {
		counts := append([]probeCounts{test.first}, slices.Repeat(test.repeated, 20)...)
		if events := strings.Join(runSupervisor(t, counts...), ", "); events != test.expected {
			t.Errorf("%s: the events are %q, expected %q", name, events, test.expected)
		}
	}
}

func TestThisReleaseRefusesToRunAsThePreviousProgram(t *testing.T) {
	settings, output := newOperatorSettings(t, "printenv "+supervisorVariable), new(strings.Builder)
	previous, err := newPreviousProgram(settings, output)
	if err != nil {
		t.Fatal(err)
	}
	if err := previous.runProgram(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Setenv(supervisorVariable, strings.TrimSpace(output.String()))
	settings.PreviousProgram = "" // As in the configuration that the child process receives.
	err = RunNode(t.Context(), settings, io.Discard, func(context.Context) error { return nil })
	if !strings.Contains(fmt.Sprint(err), "expected the earlier release") {
		t.Errorf("the error is %v, expected a refusal of previous_program", err)
	}
}

func newOperatorSettings(t *testing.T, script string) *config.Operator {
	directory := t.TempDir()
	settings := &config.Operator{Node: config.Node{Name: "operator-1", KeyFile: filepath.Join(directory, "key.json")},
		DataDirectory: "relative", WitnessDirectory: filepath.Join(directory, "witness"),
		PreviousProgram: filepath.Join(directory, "keyforge")}
	if err := os.WriteFile(settings.PreviousProgram, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
		t.Fatal(err)
	}
	return settings
}

func TestPreviousProgramReceivesEveryOtherSettingResolved(t *testing.T) {
	t.Setenv("KEYFORGE_PREVIOUS_PROGRAM", "set")
	settings, output := newOperatorSettings(t, `echo "$@" "${KEYFORGE_PREVIOUS_PROGRAM-unset}"; cat "$4"; exit 7`),
		new(strings.Builder)
	settings.KeyWrapCommand, settings.KeyUnwrapCommand = "wrap", "unwrap"
	previous, err := newPreviousProgram(settings, output)
	if err != nil {
		t.Fatal(err)
	}
	if err := previous.runProgram(t.Context()); !strings.Contains(fmt.Sprint(err), "exit status 7") {
		t.Errorf("the error is %v, expected exit status 7", err)
	}
	dataDirectory, err := filepath.Abs("relative")
	lines := strings.Split(output.String(), "\n")
	if err != nil || lines[0] != "operator run --config /dev/stdin unset" ||
		!slices.Contains(lines, "data_directory = '"+dataDirectory+"'") ||
		!slices.Contains(lines, "witness_directory = '"+settings.WitnessDirectory+"'") ||
		!slices.Contains(lines, "key_wrap_command = 'wrap'") || !slices.Contains(lines, "key_unwrap_command = 'unwrap'") ||
		strings.Contains(output.String(), "previous_program") {
		t.Errorf("the program printed %q, with error %v", output, err)
	}
}

func TestMissingPreviousProgramIsRefusedOnlyBeforeTheSelection(t *testing.T) {
	settings, runCount := newOperatorSettings(t, ""), 0
	runCurrent := func(context.Context) error {
		runCount++
		return nil
	}
	settings.PreviousProgram += ".missing"
	if err := RunNode(t.Context(), settings, io.Discard, runCurrent); !errors.Is(err, os.ErrNotExist) || runCount != 0 {
		t.Errorf("before the selection, the error is %v after %d runs, expected a missing file", err, runCount)
	}
	if err := errors.Join(storeSelection(&settings.Node),
		RunNode(t.Context(), settings, io.Discard, runCurrent)); err != nil || runCount != 1 {
		t.Errorf("after the selection, the error is %v after %d runs, expected one run", err, runCount)
	}
}
