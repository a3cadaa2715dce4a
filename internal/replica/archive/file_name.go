package archive

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
)

const pagesFilePrefix = "pages-"

var numberedNamePattern = regexp.MustCompile(`^[a-z]+-(\d{20})(?:-(\d{20})-[0-9a-f]{32})?$`)

// numberedFile is a head or a file of pages.
type numberedFile struct {
	name string
	// number is the start of a file of pages. end is the ledger size after it, or 0 unless its name is unique.
	number, end uint64
	byteCount   int64
}

func formatNumberedName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%020d", prefix, number)
}

// formatFileName returns the plain name of the file whose first page starts at a ledger index.
func formatFileName(start uint64) string { return formatNumberedName(pagesFilePrefix, start) }

// formatUniqueName returns the name that only content, the file of page, can have.
func formatUniqueName(page *Page, content []byte) string {
	digest := sha256.Sum256(content)
	return fmt.Sprintf("%s-%020d-%x", formatFileName(page.Start), page.GetEnd(), digest[:16])
}

func parseNumberedName(name string) (file numberedFile, isValid bool) {
	groups := numberedNamePattern.FindStringSubmatch(name)
	if groups == nil {
		return file, false
	}
	var err error
	file.name = name
	if file.number, err = strconv.ParseUint(groups[1], 10, 64); err == nil && groups[2] != "" {
		file.end, err = strconv.ParseUint(groups[2], 10, 64)
	}
	return file, err == nil
}
