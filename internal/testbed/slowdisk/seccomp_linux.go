package slowdisk

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// launcherSocketDescriptor is the number of the first of a process's ExtraFiles.
const launcherSocketDescriptor = 3

// notification is struct seccomp_notif of linux/seccomp.h.
type notification struct {
	id uint64
	_  [72]byte
}

// response is struct seccomp_notif_resp of linux/seccomp.h.
type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// ExecuteProgram replaces this process by the program at arguments[0], whose syncs the parent's Disk then controls.
func ExecuteProgram(arguments []string) error {
	runtime.LockOSThread() // The program inherits the filter and both attributes from the thread that executes it.
	if err := errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The system call number is at offset 0.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// As with a real disk, only a fatal signal interrupts a suspended sync.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	if err := unix.Sendmsg(launcherSocketDescriptor, []byte{0}, unix.UnixRights(int(listener)), nil, 0); err != nil {
		return os.NewSyscallError("sendmsg", err)
	}
	unix.CloseOnExec(launcherSocketDescriptor)
	return os.NewSyscallError("execve", unix.Exec(arguments[0], arguments, os.Environ()))
}

// NewDisk returns a disk without delays. The caller must call Close.
func NewDisk() (*Disk, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	socket, launcherSocket := os.NewFile(uintptr(pair[0]), "disk"), os.NewFile(uintptr(pair[1]), "launcher")
	defer socket.Close()
	connection, err := net.FileConn(socket)
	if err != nil {
		return nil, errors.Join(err, launcherSocket.Close())
	}
	d := &Disk{LauncherSocket: launcherSocket, socket: connection.(*net.UnixConn),
		delays: make(map[<-chan struct{}]time.Duration)}
	go d.acceptProcesses()
	return d, nil
}

func (d *Disk) acceptProcesses() {
	control := make([]byte, unix.CmsgSpace(4))
	for {
		_, size, _, _, err := d.socket.ReadMsgUnix(make([]byte, 1), control)
		if err != nil {
			return
		}
		messages, _ := unix.ParseSocketControlMessage(control[:size]) // The kernel encoded them.
		for _, message := range messages {
			listeners, _ := unix.ParseUnixRights(&message) // ExecuteProgram sends no other type.
			for _, listener := range listeners {
				go d.serveProcess(os.NewFile(uintptr(listener), "seccomp"))
			}
		}
	}
}

// serveProcess answers the notifications of one process until it has exited.
func (d *Disk) serveProcess(listener *os.File) {
	defer listener.Close()
	var syncs sync.WaitGroup
	defer syncs.Wait()
	descriptor := listener.Fd()
	for {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); errors.Is(err, unix.EINTR) {
			continue
		}
		// The kernel reports POLLERR if a signal interrupts its check for notifications.
		if events[0].Revents == unix.POLLERR {
			continue
		}
		if events[0].Revents&unix.POLLIN == 0 {
			return
		}
		var received notification
		if callIoctl(descriptor, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&received)) != 0 {
			continue // A signal has interrupted the sync since the poll.
		}
		syncs.Go(func() {
			d.waitForDelays()
			answer := response{id: received.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			// This fails only if the process was killed meanwhile.
			_ = callIoctl(descriptor, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
		})
	}
}

func callIoctl(descriptor, request uintptr, argument unsafe.Pointer) unix.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}
