package bip32

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// MaxDepth limits the number of indices in a Path.
	MaxDepth = 10
	// MaxIndex is the highest non-hardened child index.
	MaxIndex = 1<<31 - 1

	maxPathLength = 12 * MaxDepth
)

// Path lists non-hardened child indices. The empty path stands for the vault's own key.
type Path []uint32

// ParsePath accepts "m/0/5" and "0/5", and "" or "m" for the empty path. It ignores surrounding whitespace.
func ParsePath(text string) (Path, error) {
	text = strings.TrimSpace(text)
	if len(text) > maxPathLength {
		return nil, fmt.Errorf("the path has %d bytes, expected at most %d", len(text), maxPathLength)
	}
	if text == "" {
		return nil, nil
	}
	components := strings.Split(text, "/")
	if strings.EqualFold(components[0], "m") {
		components = components[1:]
	}
	var path Path
	for _, component := range components {
		digits := strings.TrimRight(component, "'’hH")
		index, err := strconv.ParseUint(digits, 10, 32)
		switch {
		case err != nil:
			return nil, fmt.Errorf("path %q has the component %q, expected an index from 0 to %d, as in m/0/5", text,
				component, MaxIndex)
		case digits != component:
			index |= MaxIndex + 1
		}
		path = append(path, uint32(index))
	}
	return path, path.Validate()
}

// Validate refuses a hardened index, and more than MaxDepth indices.
func (p Path) Validate() error {
	if len(p) > MaxDepth {
		return fmt.Errorf("the path has %d indices, expected at most %d", len(p), MaxDepth)
	}
	for _, index := range p {
		if index > MaxIndex {
			return fmt.Errorf("path %s is hardened, and hardened derivation needs the whole private key, which nobody "+
				"has; a vault's key is the account key, so use a path such as m/0/5", p)
		}
	}
	return nil
}

// String returns the form "m/0/5".
func (p Path) String() string {
	text := []byte("m")
	for _, index := range p {
		text = strconv.AppendUint(append(text, '/'), uint64(index&MaxIndex), 10)
		if index > MaxIndex {
			text = append(text, '\'')
		}
	}
	return string(text)
}
