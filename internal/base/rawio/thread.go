//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// The runtime keeps these two functions available to other packages (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// thread makes blocking system calls, while the scheduler regards it as being in one endless system call.
//
// The caller sends the arguments through a pipe, and waits for the result on another pipe in the network poller. So
// other goroutines run meanwhile on the caller's thread, and a stalled disk blocks only the caller.
type thread struct {
	requestPipe uintptr
	resultPipe  *reader
	request     callRequest
	result      callResult
	isSent      bool
	// exchange is exchangeMessages, bound once to save an allocation per call.
	exchange func(resultPipe uintptr) bool
}

type callRequest struct{ number, a1, a2, a3, a4 uintptr }

type callResult struct {
	value uintptr
	errno syscall.Errno
}

// idleThreads grows to the highest number of concurrent calls. A thread lasts as long as the process.
var idleThreads struct {
	sync.Mutex
	stack []*thread
}

// callBlocking makes a system call that may block, and repeats it after EINTR. If IsEnabled, the caller gives up its
// processor until the call returns. An argument may be a pointer that the call expression converts to uintptr.
//
//go:uintptrescapes
func callBlocking(number, a1, a2, a3, a4 uintptr) (int, error) {
	t := acquireThread()
	defer releaseThread(t)
	for {
		var result callResult
		if t == nil {
			result.value, _, result.errno = syscall.Syscall6(number, a1, a2, a3, a4, 0, 0)
		} else {
			result = t.call(callRequest{number, a1, a2, a3, a4})
		}
		if result.errno == 0 {
			return int(result.value), nil
		} else if result.errno != syscall.EINTR || number == syscall.SYS_CLOSE { // An interrupted close has released its descriptor.
			return 0, result.errno
		}
	}
}

// acquireThread returns nil if the package is disabled or the process has no descriptors left.
func acquireThread() *thread {
	if !IsEnabled() {
		return nil
	}
	idleThreads.Lock()
	defer idleThreads.Unlock()
	if last := len(idleThreads.stack) - 1; last >= 0 {
		t := idleThreads.stack[last]
		idleThreads.stack = idleThreads.stack[:last]
		return t
	}
	t, _ := startThread()
	return t
}

func releaseThread(t *thread) {
	if t != nil {
		idleThreads.Lock()
		defer idleThreads.Unlock()
		idleThreads.stack = append(idleThreads.stack, t)
	}
}

func startThread() (*thread, error) {
	// os.Pipe would register the thread's ends with the network poller too.
	var requests, results [2]int
	if err := syscall.Pipe2(requests[:], syscall.O_CLOEXEC); err != nil {
		return nil, err
	}
	if err := syscall.Pipe2(results[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK); err != nil {
		return nil, errors.Join(err, syscall.Close(requests[0]), syscall.Close(requests[1]))
	}
	resultFile := os.NewFile(uintptr(results[0]), "system call results")
	resultPipe, err := newReader(resultFile)
	if err != nil {
		return nil, errors.Join(err, resultFile.Close(), syscall.Close(results[1]), syscall.Close(requests[0]), syscall.Close(requests[1]))
	}
	go serveCalls(uintptr(requests[0]), uintptr(results[1]))
	t := &thread{requestPipe: uintptr(requests[1]), resultPipe: resultPipe}
	t.exchange = t.exchangeMessages
	return t, nil
}

// serveCalls must not allocate, grow the stack or store a pointer between enterBlockingSyscall and exitSyscall. Each
// pipe holds at most one message, so no write to it blocks or is split.
//
//go:nosplit
//go:norace
func serveCalls(requestPipe, resultPipe uintptr) {
	var request callRequest
	var result callResult
	enterBlockingSyscall()
	for {
		size, _, errno := syscall.RawSyscall(syscall.SYS_READ, requestPipe, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
		if errno == syscall.EINTR {
			continue
		} else if size != unsafe.Sizeof(request) {
			break
		}
		result.value, _, result.errno = syscall.RawSyscall6(request.number, request.a1, request.a2, request.a3, request.a4, 0, 0)
		if _, _, errno = syscall.RawSyscall(syscall.SYS_WRITE, resultPipe, uintptr(unsafe.Pointer(&result)), unsafe.Sizeof(result)); errno != 0 {
			break
		}
	}
	exitSyscall()
	panic("rawio: a pipe of a system call thread failed")
}

// call cannot return early, since the kernel may still use the caller's memory.
func (t *thread) call(request callRequest) callResult {
	t.request, t.isSent = request, false
	if err := t.resultPipe.read(t.exchange); err != nil {
		panic("rawio: wait for a system call thread: " + err.Error())
	}
	return t.result
}

// exchangeMessages sends the request at its first call, and afterwards reports whether it has read the result.
func (t *thread) exchangeMessages(resultPipe uintptr) bool {
	if t.isSent {
		_, errno := transferBytes(syscall.SYS_READ, resultPipe, getBytes(&t.result))
		return errno == 0
	}
	t.isSent = true
	_, t.result.errno = transferBytes(syscall.SYS_WRITE, t.requestPipe, getBytes(&t.request))
	return t.result.errno != 0
}

func getBytes[T callRequest | callResult](message *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}
