package replication

import "io"

// ScanBackup checks a backup's hash chain, and visits its pairs in key order until visit fails.
func ScanBackup(input io.Reader, genesisDigest [32]byte, visit func(key, value []byte) error) error {
	_, err := readBackup(input, genesisDigest, func(pairs pairList) error {
		for _, pair := range pairs {
			if err := visit(pair.key, pair.value); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
