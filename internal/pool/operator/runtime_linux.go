package operator

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// unmapStartupPages removes the executable's read-only pages from the resident set. Most of them served only to
// initialize the packages of other roles, and the kernel maps the rest again on use. A failure leaves them resident.
func unmapStartupPages() {
	executable, err := os.Executable()
	if err != nil {
		return
	}
	description, _ := os.ReadFile("/proc/self/smaps")
	var start, end uintptr
	isReadOnly := false
	for line := range strings.Lines(string(description)) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"): // The line starts a mapping.
			_, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isReadOnly = err == nil && !strings.Contains(fields[1], "w") && strings.HasSuffix(line, " "+executable+"\n")
		case (fields[0] == "Anonymous:" || fields[0] == "Swap:") && fields[1] != "0":
			isReadOnly = false // The mapping holds relocations, which MADV_DONTNEED would discard.
		case fields[0] == "VmFlags:" && isReadOnly: // The line ends a mapping.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
		}
	}
}
