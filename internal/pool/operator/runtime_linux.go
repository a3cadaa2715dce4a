package operator

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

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

// processTimerSlack implements timerSlack. A failure, as in every program with cgo, only costs processor time.
type processTimerSlack struct {
	// original is in nanoseconds. The kernel's own default for a thread is the slack of the thread that has created it.
	original uintptr
}

func newTimerSlack() timerSlack {
	original, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return processTimerSlack{uintptr(original)}
}

func (s processTimerSlack) setAllThreads(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, cmp.Or(uintptr(slack), s.original), 0)
}

func (s processTimerSlack) restoreCurrentThread() {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, s.original, 0)
}
