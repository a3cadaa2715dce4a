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

func TestClientFilesOfEveryReleaseAreMigrated(t *testing.T) {
	decoder := protocoltest.Require(zstd.NewReader(nil))
	defer decoder.Close()
	var chainCount int
	for _, archivePath := range protocoltest.Require(filepath.Glob("../vectors/v*/cluster.zip*")) {
		content := protocoltest.Require(os.ReadFile(archivePath))
		if filepath.Ext(archivePath) == ".zst" {
			content = protocoltest.Require(decoder.DecodeAll(content, nil))
		}
		archive := protocoltest.Require(zip.NewReader(bytes.NewReader(content), int64(len(content))))
		directory := t.TempDir()
		requireErrorText(t, os.CopyFS(directory, protocoltest.Require(fs.Sub(archive, "clients"))), "")
		paths := protocoltest.Require(filepath.Glob(filepath.Join(directory, "*.checkpoint")))
		if len(paths) == 0 {
			t.Errorf("%s has no checkpoint file", archivePath)
		}
		for _, path := range paths {
			settings := Config{Endpoints: []string{"127.0.0.1:1"}, CheckpointFile: path,
				Genesis: protocoltest.Require(fs.ReadFile(archive, "genesis.json"))}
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
