package wasmtrim

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func runCommand(t *testing.T, environment []string, name string, arguments ...string) string {
	command := exec.Command(name, arguments...)
	command.Env = environment
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestTrimmedProgramBehavesAsBefore(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a WebAssembly module, and runs it in Node.js")
	}
	path := filepath.Join(t.TempDir(), "program.wasm")
	runCommand(t, append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOFLAGS=-trimpath"), "go", "build", "-buildvcs=false", "-o", path, "./testdata/program")
	loader := filepath.Join(runCommand(t, nil, "go", "env", "GOROOT"), "lib", "wasm", "wasm_exec_node.js")
	runProgram := func() string { return runCommand(t, []string{}, "node", loader, path) } // The loader refuses a long environment.
	expected, module := runProgram(), testutil.RequireValue(os.ReadFile(path))
	var trimmed []byte
	// The small sizes split nearly every function, the runtime's included. With 1, each segment is a part.
	for _, partSize := range []int{1, 200, defaultPartSize} {
		previousSize := len(trimmed)
		trimmed = testutil.RequireValue(trimModule(module, partSize))
		testutil.RequireNoError(t, os.WriteFile(path, trimmed, 0o600))
		if output := runProgram(); output != expected || !strings.Contains(output, "explicit <nil>\n<nil> explicit") {
			t.Errorf("part size %d: the output is\n%s\nexpected\n%s", partSize, output, expected)
		}
		if previousSize > 0 && len(trimmed) >= previousSize {
			t.Errorf("part size %d: the module has %d bytes, expected fewer than the %d with smaller parts", partSize, len(trimmed), previousSize)
		}
	}
	if fileName := "program/main.go"; !strings.Contains(string(module), fileName) || strings.Contains(string(trimmed), fileName) {
		t.Errorf("expected only the original module to name %s", fileName)
	}
}

// One block of the dispatch is open at the jump to PC 1, and none at the jump back to PC 0.
const jumpingFunction = "\x00\x03\x40\x02\x40\x02\x40\x20\x00\x0e\x01\x00\x01\x0b" +
	"\x41\x00\x04\x40\x41\x01\x21\x00\x0c\x02\x0b\x0b\x41\x00\x21\x00\x0c\x00\x0b\x0b"

func TestOnlyForwardJumpsBecomeBranches(t *testing.T) {
	expected := strings.Replace(jumpingFunction, "\x04\x40\x41\x01\x21\x00\x0c\x02\x0b", "\x0d\x00", 1)
	if rewritten := readFunction(&reader{data: []byte(jumpingFunction)}).rewriteJumps().encodeBody(); string(rewritten) != expected {
		t.Errorf("the function is %x, expected %x", rewritten, expected)
	}
}

func FuzzTrimModule(f *testing.F) {
	const prologue = "\x01\x01\x7f\x23\x00\x21\x01" // It declares and sets the stack pointer.
	for _, body := range []string{jumpingFunction, prologue + jumpingFunction[1:]} {
		f.Add(appendSized([]byte{functionSection, 2, 1, 0, codeSection}, appendSized([]byte{1}, []byte(body))))
	}
	f.Add(appendSized([]byte{dataSection}, appendSized([]byte{1, 0, opI32Const, 0, opEnd}, []byte(tableMagic+strings.Repeat("\x00", 64)))))
	f.Fuzz(func(t *testing.T, sections []byte) {
		trimmed, err := trimModule(append([]byte(moduleHeader), sections...), 1)
		if err == nil && !strings.HasPrefix(string(trimmed), moduleHeader) {
			t.Errorf("%x gives %x, expected a module", sections, trimmed)
		}
	})
}
