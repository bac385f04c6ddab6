package transport

import (
	"fmt"
	"runtime"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxPanicFrameCount bounds the call stack in a report.
const maxPanicFrameCount = 16

// recoverPanic is deferred around a handler. A caller repeats a failed call on every replica, so one request could otherwise
// end a whole group. The description omits the arguments and the panic's value, which may hold a member's data.
func (s *Server) recoverPanic(err *error) {
	if s.OnPanic == nil {
		return
	}
	value := recover()
	if value == nil {
		return
	}
	description := fmt.Sprintf("a value of type %T", value)
	if runtimeError, isRuntime := value.(runtime.Error); isRuntime {
		description, _, _ = strings.Cut(runtimeError.Error(), " [") // The rest has the indexes.
	}
	var callers [maxPanicFrameCount]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])])
	for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
		description += fmt.Sprintf("; %s:%d", frame.Function, frame.Line)
	}
	s.OnPanic(description)
	*err = status.Error(codes.Internal, "the handler panicked")
}
