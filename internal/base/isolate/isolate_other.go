//go:build !js

// Package isolate runs a function that needs much memory for a short time, such as a key derivation.
//
// A WebAssembly module never returns memory. So in a browser, each call runs in a new instance of the module, in a worker that then ends.
package isolate

// Register returns a function that calls run. Call it while the package initializes, with a unique name. run must depend only on its
// input, and both types must have a CBOR encoding.
func Register[Input, Output any](_ string, run func(Input) Output) func(Input) (Output, error) {
	return func(input Input) (Output, error) { return run(input), nil }
}
