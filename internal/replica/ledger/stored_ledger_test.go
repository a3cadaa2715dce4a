package ledger_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
	"github.com/klauspost/compress/zstd"
)

// storedLedgerDigests describes the ledger of referee-1 in an archive of vectors/.
type storedLedgerDigests struct {
	size uint64
	root string
	// rebuiltRows covers every row that a Rebuilder writes, and replayedRows every row that Ledger.Replay writes.
	rebuiltRows, replayedRows string
}

// digestsByArchive was computed by the release of protocol version 5. No later release may change a value.
var digestsByArchive = map[string]storedLedgerDigests{
	"v1/cluster.zip": {28, "194b9dad67f8f476c1ec48687520735035f983a4440bdbe8e5721fd12eb9ca21",
		"e030666dec492790227306de0fdcb50c60b31c6ad61498f84fbf7cf1999b096c",
		"8c81ef962416a34540199d24b76b246f6b4c423116398dac794a6fd7de0e98f1"},
	"v2/cluster.zip.zst": {117, "6a0b14013314eff7adc3f68615ef68f782509d89af208e6d2e6a4b1593788eea",
		"b58b2860add1f48a976e9d501473d412f3a424ce5e7fc3084d1f728c02738a62",
		"43b5df6b6ca36f854596f9c2bc5b14b7a3c5200b83e91ee9ea9b9cadea9f674d"},
	"v3/cluster.zip.zst": {98, "472a59ef4661793151759966b0547a9c3803e1db301eace255becb21714b87f4",
		"d7502c088a095fade38ccf5de70737adc6cf387908135033767dfce13f95b487",
		"379031aadf9c03b0c840e010a97878e40a383411f49e55976d7874a995263c89"},
	"v4/cluster.zip.zst": {87, "40822f087c5203d9a7adb1fe53d8552207a0132799b63905d9e1870272954232",
		"a68a3e4aab27f1d13e4000385a2670831d6c1eb351489e6b6a9ca0ab1f14f091",
		"33dcda2398d7e958aa321b5f3787a2d66b9f1323c802f1e1f76e1e5c29956713"},
	"v5/cluster.zip.zst": {102, "acd86c2297bee2e4d4d13595b91d67dba968ed1adf80b13d98150a57160098a5",
		"da58899a0f0dcedaeb23c11707c7991d4b10546fdac9f78bc35ad8aed34e5d98",
		"5b0926521945792ab9c1ad63365d72e8574dfc6da2e4f7fb4901cf261e88f530"},
	"v5/interrupted.zip.zst": {106, "808655d37268996604709902aaf7e3eaab38fcf36e35a6161988577d9ce83ae9",
		"b08dbb16029c155e76c1bd68dd42479e965b9b3534e95bdf6a860116f83e7dca",
		"edb1da0c9591f5238381f79f6e2ecd1f9b4bb744d51bd9d911a22a7372888194"},
	"v5/one-recovery.zip.zst": {123, "70a61794615715b0ed97c999b1a2e06219e3d8ac81bd6a7396f47b4784a4b18c",
		"e8cc110708e4dfcf9fd983717e8b9da17047707f9fe8f01cb685cc67b9e7d916",
		"72057e9474d322d5484f3af86ca13e9c9f530528973b469c870d38f61c27e157"},
	"v5/two-recoveries.zip.zst": {144, "4fdf929225e4718522fa038c869ac3cf223cb95c81a8ad0f401fda79ad5160c4",
		"6befb18b89968a640edabe741f5176fb26b890ae6e042b023d523b7a0fe5ea0b",
		"214d4d54fa79349e5e108920056a7f8964c69ce83ddde3d850f5eacbaa978e7e"},
}

// extractReplica returns a directory with the files of referee-1, and the genesis.
func extractReplica(t *testing.T, archivePath string) (string, *protocol.Genesis) {
	content := protocoltest.Require(os.ReadFile(archivePath))
	if strings.HasSuffix(archivePath, ".zst") {
		decoder := protocoltest.Require(zstd.NewReader(nil))
		defer decoder.Close()
		content = protocoltest.Require(decoder.DecodeAll(content, nil))
	}
	archive, directory := protocoltest.Require(zip.NewReader(bytes.NewReader(content), int64(len(content)))), t.TempDir()
	requireEqual(t, "error", os.CopyFS(directory, protocoltest.Require(fs.Sub(archive, "referees/referee-1"))), nil)
	requireEqual(t, "error", os.Chmod(filepath.Join(directory, "key.json"), 0o600), nil)
	return directory, protocoltest.Require(protocol.ParseGenesis(protocoltest.Require(fs.ReadFile(archive,
		"genesis.json"))))
}

func computeRowDigest(store kv.Reader) string {
	var fields [][]byte
	for _, field := range listRows(store) {
		fields = append(fields, []byte(field))
	}
	return protocol.ComputeDigest("rows", fields...).String()
}

func TestStoredLedgersReplayToTheSameRootsAndRows(t *testing.T) {
	for archiveName, expected := range digestsByArchive {
		t.Run(archiveName, func(t *testing.T) {
			directory, genesis := extractReplica(t, filepath.Join("../../../vectors", archiveName))
			store := protocoltest.Require(pebblekv.Open(filepath.Join(directory, "data/state"), pebblekv.Options{}))
			defer store.Close()
			stored := protocoltest.Require(ledger.Load(store, genesis)).GetView()

			keyFile := protocoltest.Require(identity.ReadKeyFile(filepath.Join(directory, "key.json")))
			rebuiltStore := kvtest.NewMemory()
			rebuilder := protocoltest.Require(ledger.NewRebuilder(rebuiltStore, genesis, new(keyFile.DeriveVaultHashKey())))
			requireEqual(t, "error of the rebuild", rebuilder.AddStore(t.Context(), store), nil)

			replayedStore := kvtest.NewMemory()
			replayed, batch := protocoltest.Require(ledger.Load(replayedStore, genesis)), replayedStore.NewBatch()
			for index := uint64(1); index < stored.Size; index++ {
				result := protocoltest.Require(replayed.Replay(batch, *protocoltest.Require(stored.GetRecord(index)), nil))
				requireEqual(t, "rejection", result.Rejection, nil)
			}
			// A checker's scratch store lists the recovery data that the export must hold, which the stored ledger has.
			listed := protocoltest.Require((&query.View{View: *replayed.GetAppliedView()}).ListMissingRecoveryData(0, 100))
			requireEqual(t, "keys with recovery data", fmt.Sprint(listed),
				fmt.Sprint(protocoltest.Require(stored.ListRecoveryIndices(0, 100))))
			for _, issueIndex := range listed {
				batch.Delete(table.MissingRecoveryData.NewIndexKey(issueIndex))
			}
			requireEqual(t, "error of the commit", batch.Commit(kv.NoSync), nil)
			replayed.Publish()

			checkpoint := stored.ComputeCheckpoint()
			for _, view := range []*ledger.View{rebuilder.GetView(), replayed.GetView()} {
				requireEqual(t, "checkpoint", string(wire.Encode(view.ComputeCheckpoint())), string(wire.Encode(checkpoint)))
			}
			requireEqual(t, "digests", storedLedgerDigests{checkpoint.Size, checkpoint.Root.String(),
				computeRowDigest(rebuiltStore), computeRowDigest(replayedStore)}, expected)
		})
	}
}
