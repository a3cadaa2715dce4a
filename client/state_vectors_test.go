package client

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// extractClientFiles returns the directory with the client files of a stored cluster, and its genesis.
func extractClientFiles(t *testing.T, archivePath string) (directory string, genesis []byte) {
	content := protocoltest.Require(os.ReadFile(archivePath))
	if filepath.Ext(archivePath) == ".zst" {
		decoder := protocoltest.Require(zstd.NewReader(nil))
		defer decoder.Close()
		content = protocoltest.Require(decoder.DecodeAll(content, nil))
	}
	archive := protocoltest.Require(zip.NewReader(bytes.NewReader(content), int64(len(content))))
	directory = t.TempDir()
	requireErrorText(t, os.CopyFS(directory, protocoltest.Require(fs.Sub(archive, "clients"))), "")
	return directory, protocoltest.Require(fs.ReadFile(archive, "genesis.json"))
}

func TestStateFilesOfVersion6KeepEveryValue(t *testing.T) {
	directory, genesis := extractClientFiles(t, "../vectors/v6/cluster.zip.zst")
	for _, name := range []string{"admin", "tenant-1", "approving"} {
		path := filepath.Join(directory, name+".checkpoint")
		var expected, actual any
		var state savedState
		requireErrorText(t, readLocalFile(path+stateFileSuffix, &expected), "")
		settings := Config{Endpoints: []string{"127.0.0.1:1"}, CheckpointFile: path, Genesis: genesis}
		requireErrorText(t, protocoltest.Require(New(settings)).Close(), "")
		requireErrorText(t, readLocalFile(path+stateFileSuffix, &state), "")
		requireErrorText(t, json.Unmarshal(protocoltest.Require(json.Marshal(state)), &actual), "")
		if len(state.Chains) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the state of %s is %v, expected %v, with a chain", name, actual, expected)
		}
	}
}

func TestClientFilesOfEveryReleaseAreMigrated(t *testing.T) {
	var chainCount int
	for _, archivePath := range protocoltest.Require(filepath.Glob("../vectors/v[1-5]/cluster.zip*")) {
		directory, genesis := extractClientFiles(t, archivePath)
		paths := protocoltest.Require(filepath.Glob(filepath.Join(directory, "*.checkpoint")))
		if len(paths) == 0 {
			t.Errorf("%s has no checkpoint file", archivePath)
		}
		for _, path := range paths {
			settings := Config{Endpoints: []string{"127.0.0.1:1"}, CheckpointFile: path, Genesis: genesis}
			requireErrorText(t, protocoltest.Require(New(settings)).Close(), "")
			var state savedState
			var checkpoint *savedCheckpoint
			var chains, history []*TrustedChain
			for suffix, target := range map[string]any{stateFileSuffix: &state, "": &checkpoint, ".chain": &chains,
				".chain.history": &history} {
				requireErrorText(t, readLocalFile(path+suffix, target), "")
			}
			if checkpoint.Size == 0 || !reflect.DeepEqual(state.Checkpoint, checkpoint) ||
				!reflect.DeepEqual(state.Chains, chains) || slices.ContainsFunc(history, func(chain *TrustedChain) bool {
				return !slices.ContainsFunc(slices.Concat(state.Chains, state.ReplacedChains), chain.hasSameOpenings)
			}) {
				t.Errorf("%s of %s yields %s", filepath.Base(path), archivePath, protocoltest.Require(json.Marshal(state)))
			}
			chainCount += len(chains)
		}
	}
	if chainCount == 0 {
		t.Error("no release has stored a chain")
	}
}
