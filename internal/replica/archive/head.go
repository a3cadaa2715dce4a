package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	headFileName    = "head.json"
	headsFilePrefix = "heads-"
	maxHeadFileSize = 4 << 10
)

// archiveHead says how far the archive has been synced. It tells a truncation from a write that a crash interrupted.
type archiveHead struct {
	Size uint64 `json:"size"`
	// File is the unique name of the file that ends at Size, or empty if that file has a plain name.
	File string `json:"file,omitempty"`
}

func encodeHead(head archiveHead) []byte {
	content, _ := json.Marshal(head) // An integer and a string always encode.
	return append(content, '\n')
}

// formatHeadName returns the name of a bucket's head for the entries from start on. The latest one is listed first.
func formatHeadName(start uint64) string {
	return formatNumberedName(headsFilePrefix, math.MaxUint64-start)
}

// readHead returns damage for a head that is absent or invalid, and err if the location fails.
func (f Files) readHead(ctx context.Context, name string) (head archiveHead, damage, err error) {
	file, err := f.Location.openFile(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return head, fmt.Errorf("%w: %s: %w", ErrDamaged, name, fs.ErrNotExist), nil
	} else if err != nil {
		return head, nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxHeadFileSize))
	if err == nil {
		err = wire.DecodeJSON(content, &head)
	}
	if err != nil {
		return head, newDamageError("%s: %v", name, err), nil
	}
	return head, nil, nil
}
