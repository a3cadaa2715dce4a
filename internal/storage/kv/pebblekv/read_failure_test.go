package pebblekv

import (
	"errors"
	"io/fs"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
)

// blobStoreRowCount gives a blob file of three scrub chunks.
const blobStoreRowCount = 96

// createBlobStore leaves one table and one blob file.
func createBlobStore(t *testing.T) string {
	directory := t.TempDir()
	store, err := Open(directory, Options{Profile: ProfileLarge})
	requireNoError(t, err)
	appendRows(t, store, 0, blobStoreRowCount)
	requireNoError(t, errors.Join(store.db.Flush(), store.Close()))
	return directory
}

// requireExit runs the test again in a child process, where it calls run with the directory of a store. There,
// failstop.Run must return an error with the directory and the result of getExpectedText.
func requireExit(t *testing.T, getExpectedText func(directory string) string, run func(directory string)) {
	const directoryVariable = "PEBBLEKV_TEST_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		log.Fatal(failstop.Run(func() error {
			run(directory)
			return errors.New("the store did not stop")
		})) // Unlike t.Fatal, it skips the cleanups: a failed store cannot be closed.
	}
	directory := createBlobStore(t)
	expectedText := getExpectedText(directory)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	output, err := child.CombinedOutput()
	_, message, _ := strings.Cut(string(output), "storage failed")
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(message, directory) ||
		!strings.Contains(message, expectedText) {
		t.Fatalf("the process ended with %v, expected exit status 1 and %q; output:\n%s", err, expectedText, output)
	}
}

func flipBit(path string, getOffset func(size int) int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[getOffset(len(content))] ^= 1
	return os.WriteFile(path, content, 0o600)
}

var blobDamages = map[string]func(path string) error{
	"missing":    os.Remove,
	"emptied":    func(path string) error { return os.Truncate(path, 0) },
	"truncated":  func(path string) error { return os.Truncate(path, 10_000) },
	"value bit":  func(path string) error { return flipBit(path, func(size int) int { return size * 9 / 10 }) },
	"footer bit": func(path string) error { return flipBit(path, func(size int) int { return size - 20 }) },
}

var readMethods = map[string]func(pebbleReader){
	"Get": func(reader pebbleReader) {
		for index := range uint32(blobStoreRowCount) {
			_, _ = reader.Get(encodeRowKey(index)) // A returned error is the bug.
		}
	},
	"Scan": func(reader pebbleReader) { _, _ = countRows(reader) },
}

func TestReadOfADamagedBlobFileExitsWithItsName(t *testing.T) {
	for damageName, damage := range blobDamages {
		for methodName, read := range readMethods {
			t.Run(damageName+"/"+methodName, func(t *testing.T) {
				requireExit(t, func(directory string) string { return getBlobNumber(t, directory) }, func(directory string) {
					store, err := Open(directory, Options{Profile: ProfileLarge, scrubDelay: time.Hour})
					requireNoError(t, errors.Join(err, damage(listFiles(t, directory, "*.blob")[0])))
					defer func() { t.Log("recovered:", recover()) }() // As net/http does.
					read(store.pebbleReader)
				})
			})
		}
	}
}

func getBlobNumber(t *testing.T, directory string) string {
	return strings.TrimSuffix(filepath.Base(listFiles(t, directory, "*.blob")[0]), ".blob")
}

func TestBlobFileOfAnotherSizeIsRefused(t *testing.T) {
	source := createBlobStore(t)
	for _, damageName := range []string{"missing", "emptied", "truncated"} {
		t.Run(damageName, func(t *testing.T) {
			directory := copyStore(t, source)
			path := listFiles(t, directory, "*.blob")[0]
			requireNoError(t, blobDamages[damageName](path))
			requireRefusal(t, directory, filepath.Base(path))
		})
	}
}

func TestScrubFindsDamageInUnreadRows(t *testing.T) {
	requireExit(t, func(directory string) string {
		requireNoError(t, blobDamages["value bit"](listFiles(t, directory, "*.blob")[0]))
		return getBlobNumber(t, directory)
	}, func(directory string) {
		_, err := Open(directory, Options{Profile: ProfileLarge, scrubDelay: time.Millisecond})
		requireNoError(t, err)
		time.Sleep(time.Minute) // The timeout: the exit ends it.
	})
}

// openWithFault calls inject for each operation on a file with the extension, once the store is open.
func openWithFault(t *testing.T, directory, extension string, inject func(errorfs.Op) error) pebbleReader {
	var isOpen atomic.Bool
	logger := pebbleLogger{logger: slog.Default(), directory: directory}
	settings := buildPebbleSettings(ProfileLarge)
	settings.DisableTableStats = true // It would read each table in the background.
	settings.Logger = logger
	settings.FS = failStopFS{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isOpen.Load() && filepath.Ext(op.Path) == extension {
			return inject(op)
		}
		return nil
	})), logger}
	db, err := openDatabase(directory, settings)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, db.Close()) })
	isOpen.Store(true)
	return pebbleReader{db, logger}
}

func TestFailedReadExitsWithItsFile(t *testing.T) {
	for _, extension := range []string{".sst", ".blob"} {
		for methodName, read := range readMethods {
			t.Run(extension[1:]+"/"+methodName, func(t *testing.T) {
				requireExit(t, func(directory string) string {
					return listFiles(t, directory, "*"+extension)[0]
				}, func(directory string) {
					read(openWithFault(t, directory, extension, func(op errorfs.Op) error {
						if op.Kind == errorfs.OpFileReadAt {
							return syscall.EIO
						}
						return nil
					}))
				})
			})
		}
	}
}

func TestPanicInAReadExits(t *testing.T) {
	for methodName, read := range readMethods {
		t.Run(methodName, func(t *testing.T) {
			requireExit(t, func(string) string { return "injected panic" }, func(directory string) {
				defer func() { t.Log("recovered:", recover()) }() // As net/http does.
				read(openWithFault(t, directory, ".blob", func(errorfs.Op) error { panic("injected panic") }))
			})
		})
	}
}

func TestExhaustedFileDescriptorsFailOnlyTheRead(t *testing.T) {
	var isExhausted atomic.Bool
	isExhausted.Store(true)
	reader := openWithFault(t, createBlobStore(t), ".blob", func(op errorfs.Op) error {
		if isExhausted.Load() {
			return &fs.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
		}
		return nil
	})
	if _, err := countRows(reader); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("the scan has error %v, expected %v", err, syscall.EMFILE)
	}
	isExhausted.Store(false)
	if rowCount, err := countRows(reader); rowCount != blobStoreRowCount || err != nil {
		t.Fatalf("the scan has %d rows and error %v, expected %d rows", rowCount, err, blobStoreRowCount)
	}
}

func TestPanicOfAVisitorReachesItsCaller(t *testing.T) {
	store := openStoreWithBlobFiles(t, 1, 1)
	defer func() {
		if value := recover(); value != "visitor" {
			t.Errorf("recovered %v, expected the visitor's panic", value)
		}
	}()
	t.Error(store.Scan(nil, nil, func(_, _ []byte) (bool, error) { panic("visitor") }))
}
