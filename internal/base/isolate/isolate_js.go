package isolate

import (
	"fmt"
	"syscall/js"

	"github.com/fxamacker/cbor/v2"
)

// functions holds the registered functions, on encoded values.
var functions = map[string]func(input js.Value) (js.Value, error){}

func encodeValue(value any) (js.Value, error) {
	encoded, err := cbor.Marshal(value)
	array := js.Global().Get("Uint8Array").New(len(encoded))
	js.CopyBytesToJS(array, encoded)
	return array, err
}

func decodeValue[T any](array js.Value) (value T, err error) {
	encoded := make([]byte, array.Length())
	js.CopyBytesToGo(encoded, array)
	return value, cbor.Unmarshal(encoded, &value)
}

// Register returns a function that calls run in a job worker: internal/app/webui/worker/job.js.
func Register[Input, Output any](name string, run func(Input) Output) func(Input) (Output, error) {
	functions[name] = func(encoded js.Value) (js.Value, error) {
		input, err := decodeValue[Input](encoded)
		if err != nil {
			return js.Null(), err
		}
		return encodeValue(run(input))
	}
	return func(input Input) (output Output, err error) {
		encoded, err := encodeValue(input)
		if err != nil {
			return output, err
		}
		results := make(chan js.Value, 1)
		callback := js.FuncOf(func(_ js.Value, values []js.Value) any { results <- values[0]; return nil })
		defer callback.Release()
		js.Global().Call("runIsolatedCall", name, encoded).Call("then", callback)
		if encoded = <-results; encoded.IsNull() {
			return output, fmt.Errorf("the worker for %s failed, perhaps for lack of memory", name)
		}
		return decodeValue[Output](encoded)
	}
}

// ServeJob runs the job and posts its result, or null, if this instance is a job worker's. It reports whether it is.
func ServeJob() bool {
	job := js.Global().Get("job")
	if job.IsUndefined() {
		return false
	}
	output, err := functions[job.Get("name").String()](job.Get("input"))
	if err != nil {
		output = js.Null()
	}
	js.Global().Call("postMessage", output)
	return true
}
