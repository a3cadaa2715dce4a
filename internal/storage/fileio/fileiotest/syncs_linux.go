// Package fileiotest observes the system calls of code that writes files.
package fileiotest

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is the kernel's seccomp_notif, and response its seccomp_notif_resp.
type (
	notification struct {
		id        uint64
		_         [24]byte
		arguments [6]uint64
	}
	response struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// RecordSyncs calls run on a thread of its own, and describes each file as that thread syncs it: "NAME: N bytes" or,
// for a directory, "NAME/: ENTRIES". The temporary file of NAME is ".NAME", and directory has the name ".".
func RecordSyncs(t testing.TB, directory string, run func() error) (syncs []string) {
	t.Helper()
	listeners, results := make(chan uintptr, 1), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The thread, and so its filter, ends with the goroutine.
		listener, err := installFilter()
		if err != nil {
			results <- fmt.Errorf("install a seccomp filter: %w", err)
			close(listeners)
			return
		}
		listeners <- listener
		results <- run()
	}()
	listener, isInstalled := <-listeners
	if !isInstalled {
		t.Fatal(<-results)
	}
	defer unix.Close(int(listener))
	for len(results) == 0 {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		var call notification
		if _, err := unix.Poll(events, 5); err != nil || events[0].Revents&unix.POLLIN == 0 ||
			sendControl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != nil {
			continue
		}
		description := describeFile(t, directory, call.arguments[0])
		answer := response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		// A call that a signal has interrupted is repeated.
		if sendControl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer)) == nil &&
			(len(syncs) == 0 || syncs[len(syncs)-1] != description) {
			syncs = append(syncs, description)
		}
	}
	if err := <-results; err != nil {
		t.Fatal(err)
	}
	return syncs
}

func installFilter() (listener uintptr, _ error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}

func sendControl(listener, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}

func describeFile(t testing.TB, directory string, descriptor uint64) string {
	link := fmt.Sprint("/proc/self/fd/", descriptor)
	path, linkErr := os.Readlink(link)
	info, statErr := os.Stat(link)
	if err := errors.Join(linkErr, statErr); err != nil {
		t.Error(err)
		return ""
	}
	name, _, _ := strings.Cut(strings.TrimPrefix("."+strings.TrimPrefix(path, directory), "./"), ".tmp-")
	if !info.IsDir() {
		return fmt.Sprintf("%s: %d bytes", name, info.Size())
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		t.Error(err)
	}
	description := name + "/:"
	for _, entry := range entries {
		description += " " + entry.Name()
	}
	return description
}
