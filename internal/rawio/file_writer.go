//go:build linux && (amd64 || arm64)

package rawio

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"
)

// The runtime keeps these two functions available to other packages (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// FileWriter makes blocking writes on a thread that the scheduler regards as being in one endless system call.
//
// The caller sends the arguments of pwrite through a pipe, and waits for the result on another pipe in the network
// poller. So other goroutines run meanwhile on the same thread, and a stalled disk blocks only the caller. The kernel
// sees the same pwrite as from os.File, with the same durability.
type FileWriter struct {
	mutex sync.Mutex
	// requests and results are nil after Close.
	requests, results *os.File
}

type writeRequest struct{ descriptor, address, length, offset uintptr }

type writeResult struct {
	count uintptr
	errno syscall.Errno
}

// StartFileWriter starts the thread.
func StartFileWriter() (*FileWriter, error) {
	// os.Pipe would register the thread's ends with the network poller too.
	var requests, results [2]int
	if err := syscall.Pipe2(requests[:], syscall.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	if err := syscall.Pipe2(results[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("pipe2", err), syscall.Close(requests[0]), syscall.Close(requests[1]))
	}
	go func() {
		serveWrites(uintptr(requests[0]), uintptr(results[1]))
		_, _ = syscall.Close(requests[0]), syscall.Close(results[1])
	}()
	return &FileWriter{requests: os.NewFile(uintptr(requests[1]), "write requests"), results: os.NewFile(uintptr(results[0]), "write results")}, nil
}

// serveWrites returns when the other end of requestPipe is closed. Between enterBlockingSyscall and exitSyscall it must
// not allocate, grow the stack or store a pointer. Each pipe holds at most one message, so no write to it blocks or is split.
//
//go:nosplit
//go:norace
func serveWrites(requestPipe, resultPipe uintptr) {
	var request writeRequest
	var result writeResult
	enterBlockingSyscall()
	for {
		size, _, errno := syscall.RawSyscall(syscall.SYS_READ, requestPipe, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
		if errno == syscall.EINTR {
			continue
		} else if size != unsafe.Sizeof(request) {
			break
		}
		result.count, _, result.errno = syscall.RawSyscall6(syscall.SYS_PWRITE64, request.descriptor, request.address, request.length, request.offset, 0, 0)
		if _, _, errno = syscall.RawSyscall(syscall.SYS_WRITE, resultPipe, uintptr(unsafe.Pointer(&result)), unsafe.Sizeof(result)); errno != 0 {
			break
		}
	}
	exitSyscall()
}

// WriteAt is file.WriteAt. It uses the thread unless w is nil or closed, or another write is in progress.
func (w *FileWriter) WriteAt(file *os.File, data []byte, offset int64) (int, error) {
	if w == nil || len(data) == 0 || !w.mutex.TryLock() {
		return file.WriteAt(data, offset)
	}
	defer w.mutex.Unlock()
	var result writeResult
	if raw, err := file.SyscallConn(); err == nil && w.requests != nil {
		// Control fails only for a closed file, which file.WriteAt reports below.
		_ = raw.Control(func(descriptor uintptr) { result, err = w.callThread(descriptor, data, offset) })
		if err == nil && result.errno != 0 {
			if result.count = 0; result.errno != syscall.EINTR {
				err = result.errno
			}
		}
		if err != nil {
			return 0, &os.PathError{Op: "write", Path: file.Name(), Err: err}
		}
	}
	count := int(result.count)
	remainderCount, err := file.WriteAt(data[count:], offset+int64(count))
	return count + remainderCount, err
}

func (w *FileWriter) callThread(descriptor uintptr, data []byte, offset int64) (result writeResult, err error) {
	results, err := w.results.SyscallConn()
	if err != nil {
		return result, err
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&data[0])
	request := writeRequest{descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset)}
	if _, err = WriteNonblocking(int(w.requests.Fd()), getBytes(&request)); err == nil {
		_, err = readWhenReady(results, getBytes(&result))
	}
	return result, err
}

func getBytes[T writeRequest | writeResult](message *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}

// Close waits for a write in progress, and ends the thread. It does nothing if w is nil or closed.
func (w *FileWriter) Close() (err error) {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.requests != nil {
		err = errors.Join(w.requests.Close(), w.results.Close())
		w.requests, w.results = nil, nil
	}
	return err
}
