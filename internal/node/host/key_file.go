package host

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// UpdateKeyFile is that of identity.KeyFileGuard, for the node's key file. After a failure, CheckHost writes that file
// again.
func (m *Monitor) UpdateKeyFile(update func(*identity.KeyFile) error) (*identity.KeyFile, error) {
	keys, err := m.keyFile.UpdateKeyFile(update)
	m.isKeyFileReplaceable.Store(err == nil)
	return keys, err
}

// checkKeyFile compares the key file with the secrets in memory, and restores an operator's.
func (m *Monitor) checkKeyFile() (shortages []Shortage) {
	addShortage := func(resource message.HostResource, format string, arguments ...any) {
		shortages = append(shortages, Shortage{resource, fmt.Sprintf(format, arguments...)})
	}
	path, difference := m.options.KeyFile, m.keyFile.CheckKeyFile()
	if !m.options.Requirements.replacesKeyFile {
		if difference != nil {
			addShortage(message.HostKeyFileContent, "the key file %s has changed since the node started: %v; unless you are "+
				"replacing the key, restore the file before the node restarts", path, difference)
		}
		return shortages
	}
	isMissing := errors.Is(difference, fs.ErrNotExist)
	if isMissing && !m.keyFile.HasEpochs() {
		return nil // The owner of a retired operator destroys the file.
	}
	var err error
	// Only a write shows whether a file can be replaced, so a success is not repeated.
	if difference != nil || !m.isKeyFileReplaceable.Load() {
		err = m.keyFile.RestoreKeyFile()
		m.isKeyFileReplaceable.Store(err == nil)
	}
	if err != nil && !isMissing && !errors.Is(err, identity.ErrKeyFileMismatch) {
		addShortage(message.HostKeyFile, "%v; the operator cannot rotate or erase its secrets until the key file is in "+
			"a writable directory and is not a mount point itself, and any key_wrap_command works", err)
	}
	if cause := m.keyFile.GetRepairCause(); err != nil && difference != nil {
		addShortage(message.HostKeyFileContent, "do not stop the daemon, whose memory may hold the only copy of a secret: "+
			"%v; unless a volume is unmounted or a second copy runs, move any file at %s away, keep it, and create an empty "+
			"file there, which the daemon fills", err, path)
	} else if cause != nil {
		addShortage(message.HostKeyFileContent, "the daemon has restored the key file %s from its memory (%v): find the "+
			"cause, back the file up, and restart the daemon to clear this warning", path, cause)
	}
	if err == nil && difference != nil {
		select {
		case m.KeyFileChanges <- struct{}{}:
		default:
		}
	}
	return shortages
}
