package refereed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/witness"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
)

const progressInterval = 5 * time.Second

// WitnessRestoreOptions holds the arguments of RestoreFromWitnesses.
type WitnessRestoreOptions struct {
	Fence *record.SignedAction
	// BackupPath is empty if the data directory is the source, or if there is none.
	BackupPath           string
	Storage              objectstore.Options
	SkipsKeyVerification bool
	// Timeout is that of recovery.Options.
	Timeout time.Duration
	// OnSource receives the ledger from which the restore starts, before any witness gets the fence.
	OnSource func(*BackupReport)
	// OnProgress periodically receives the result of recovery.Reader.GetProgress.
	OnProgress func(size uint64, waitReason error)
}

// WitnessReport describes the result of RestoreFromWitnesses.
type WitnessReport struct {
	// BackupReport describes the rebuilt ledger.
	BackupReport
	// Refusal is nil, or wraps recovery.ErrUnprovable. The ledger then has no marker of the fence.
	Refusal error
	// KeptSize is set if, after a refusal, the data directory keeps its own ledger of that size.
	KeptSize uint64
	// ReplacedDirectory, if set, holds the stores that the data directory had before.
	ReplacedDirectory string
}

// RestoreFromWitnesses rebuilds a stopped replica's ledger from a backup or else from its data directory, fences the
// witnesses, and adds their segments. It listens at the replica's address, because operators only dial out.
func RestoreFromWitnesses(
	ctx context.Context, settings *config.Referee, options WitnessRestoreOptions,
) (*WitnessReport, error) {
	r := &witnessRestore{WitnessRestoreOptions: options, settings: settings}
	var err error
	// Binding the address first refuses the data directory of a running replica.
	r.process, err = daemon.Open(daemon.Options{Node: &settings.Node, Listen: settings.Listen, Authorize: r.authorizePeer,
		Telemetry:  telemetry.New(slog.New(slog.DiscardHandler)),
		ConnectAPI: func(context.Context) (net.Conn, error) { return nil, errors.New("the replica is being restored") }})
	if err != nil {
		return nil, fmt.Errorf("%w; the restore needs the address and the key of a stopped replica", err)
	}
	defer r.process.Close()
	if err := OpenRefereeSecret(r.process.Keys, settings); err != nil {
		return nil, err
	}
	// An interrupted restore leaves its staging directory.
	if err := os.RemoveAll(filepath.Join(settings.DataDirectory, stagingDirectoryName)); err != nil {
		return nil, err
	}
	restoreOptions := NewRestoreOptions(r.process.Keys)
	restoreOptions.Storage, restoreOptions.SkipsKeyVerification = options.Storage, options.SkipsKeyVerification
	err = stageStorage(r.process.Genesis, restoreOptions, settings.DataDirectory,
		func(staged *stagedStorage) (bool, error) { return r.rebuildLedger(ctx, staged) })
	if err != nil {
		return nil, err
	}
	return &r.report, nil
}

type witnessRestore struct {
	WitnessRestoreOptions
	settings *config.Referee
	process  *daemon.Process
	reader   atomic.Pointer[recovery.Reader]
	report   WitnessReport
}

func (r *witnessRestore) authorizePeer(key signature.PublicKey) (transport.Role, error) {
	if reader := r.reader.Load(); reader != nil && reader.IsOperator(key) {
		return transport.RoleOperator, nil
	}
	return 0, fmt.Errorf("the replica is being restored, and its ledger has no operator with identity key %s", key)
}

// rebuildLedger reports whether staged replaces the stores of the data directory.
func (r *witnessRestore) rebuildLedger(ctx context.Context, staged *stagedStorage) (isInstalled bool, _ error) {
	if err := r.addSource(ctx, staged); err != nil {
		return false, err
	}
	marker, err := r.readWitnesses(ctx, staged.rebuilder)
	if err != nil && !errors.Is(err, recovery.ErrUnprovable) {
		return false, err
	}
	r.report.Refusal = err
	if err := staged.rebuilder.GetView().CheckStubs(); err != nil {
		return false, errors.Join(fmt.Errorf("the source is incomplete or forged; restore from the recorded backup, or, "+
			"for the last resort, from the intact part of this one without --fence: %w", err), r.report.Refusal)
	}
	if err := r.report.describeLedger(staged.rebuilder); err != nil {
		return false, err
	}
	if r.report.Refusal != nil {
		// An unreadable disk is moved aside like a shorter one.
		_ = readDataDirectory(r.settings.DataDirectory, func(disk replication.Storage) (err error) {
			r.report.KeptSize, err = recovery.FindKeptSize(disk, staged.rebuilder.GetView())
			return err
		})
	}
	if r.report.KeptSize > 0 {
		return false, nil
	}
	if err := recovery.CompleteRestore(staged.Storage, staged.rebuilder.GetView(), marker); err != nil {
		return false, err
	}
	r.report.ReplacedDirectory, err = moveStoresAside(r.settings.DataDirectory)
	return err == nil, err
}

func (r *witnessRestore) addSource(ctx context.Context, staged *stagedStorage) (err error) {
	source := new(BackupReport)
	if r.BackupPath != "" {
		source.Damage, err = staged.addBackup(ctx, r.BackupPath)
	} else if err = copyDataDirectory(ctx, r.settings.DataDirectory, staged.rebuilder); err != nil {
		err = fmt.Errorf("read data_directory %s; if it is damaged, name a backup: %w", r.settings.DataDirectory, err)
	}
	if err == nil {
		err = r.checkKeyIsCurrent(staged.rebuilder.GetView().GetAuthority())
	}
	if err == nil {
		err = source.describeLedger(staged.rebuilder)
	}
	if err == nil {
		r.OnSource(source)
	}
	return err
}

// checkKeyIsCurrent refuses a key file whose key authority has replaced, because no operator would accept its links.
// An unlisted key passes: it may be the result of a change that follows the source.
func (r *witnessRestore) checkKeyIsCurrent(authority *protocol.Authority) error {
	key := r.process.Keys.SigningKey.GetPublicKey()
	if authority.HasListedNodeKey(key) && !protocol.ContainsParty(authority.Referees, key) {
		return fmt.Errorf("key_file %s holds identity %s, which the administrators have replaced; use the current key file "+
			"of %s, or see \"A lost key file\" in docs/disaster-recovery.md", r.settings.KeyFile, key, r.settings.Name)
	}
	return nil
}

func copyDataDirectory(ctx context.Context, directory string, rebuilder *ledger.Rebuilder) error {
	return readDataDirectory(directory, func(disk replication.Storage) error {
		witnessed, err := witness.ReadStoredPrefix(disk.Log)
		if err != nil {
			return err
		}
		return recovery.CopyDisk(ctx, disk, witnessed.Boundary, rebuilder)
	})
}

// readDataDirectory passes the stores in directory to read, unless it has none.
func readDataDirectory(directory string, read func(replication.Storage) error) error {
	if _, err := os.Stat(filepath.Join(directory, replication.StateDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	disk, err := replication.OpenStorage(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return errors.Join(read(disk), disk.Close())
}

// readWitnesses returns once nothing uses rebuilder any longer.
func (r *witnessRestore) readWitnesses(ctx context.Context, rebuilder *ledger.Rebuilder) (recovery.Marker, error) {
	var marker recovery.Marker
	results := make(chan error, 1)
	reader, err := recovery.NewReader(recovery.Options{Rebuilder: rebuilder, Fence: r.Fence, Timeout: r.Timeout,
		Keys: segment.DeriveKeys(r.process.Keys.DeriveSegmentSecret()), Authority: r.process.Authority,
		Loop: r.process.Loop, Sender: r.process.Sender,
		OnFinish: func(result recovery.Marker, err error) {
			marker = result
			results <- err
		}})
	if err != nil {
		return recovery.Marker{}, err
	}
	r.reader.Store(reader)
	r.process.Loop.Do(reader.Start)
	linkContext, closeLinks := context.WithCancel(context.WithoutCancel(ctx))
	hasClosed := make(chan struct{})
	go func() {
		r.process.Run(linkContext, reader)
		close(hasClosed)
	}()
	defer func() {
		r.process.Loop.Do(reader.Stop)
		closeLinks()
		<-hasClosed
		r.process.Close()
	}()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case err := <-results:
			return marker, errors.Join(err, r.process.AuthorityStore.SaveChanges())
		case <-ctx.Done():
			return recovery.Marker{}, ctx.Err()
		case <-ticks:
			var size uint64
			var waitReason error
			r.process.Loop.Do(func() { size, waitReason = reader.GetProgress() })
			r.OnProgress(size, waitReason)
		}
	}
}

// moveStoresAside returns the new directory that holds the stores of dataDirectory, or "" if it had none. The log moves
// first, because a log without its state is reported as corruption.
func moveStoresAside(dataDirectory string) (directory string, err error) {
	for _, name := range []string{replication.LogDirectoryName, replication.StateDirectoryName} {
		if _, err := os.Lstat(filepath.Join(dataDirectory, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if directory == "" {
			if directory, err = os.MkdirTemp(dataDirectory, "replaced-"); err != nil {
				return "", err
			}
			if err := fileio.InheritOwner(directory); err != nil {
				return "", err
			}
		}
		if err := os.Rename(filepath.Join(dataDirectory, name), filepath.Join(directory, name)); err != nil {
			return "", err
		}
		if err := errors.Join(fileio.SyncDirectory(directory), fileio.SyncDirectory(dataDirectory)); err != nil {
			return "", err
		}
	}
	return directory, nil
}
