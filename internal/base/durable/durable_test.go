package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestFailedWriteKeepsPreviousContent(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(directory, "file")
	if err := errors.Join(MkdirAll(directory), WriteFile(path, []byte("first")), WriteFile(path, []byte("second"))); err != nil {
		t.Fatal(err)
	}
	err := WriteFileFunc(path, func(writer io.Writer) error {
		_, _ = writer.Write([]byte("partial"))
		return io.ErrShortWrite
	})
	if !errors.Is(err, io.ErrShortWrite) {
		t.Fatalf("error = %v, expected %v", err, io.ErrShortWrite)
	}
	if content, _ := os.ReadFile(path); string(content) != "second" {
		t.Errorf("content = %q, expected %q", content, "second")
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("directory has %d entries, expected 1", len(entries))
	}
	if info, _ := os.Stat(path); runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Errorf("mode = %v, expected 0600", info.Mode())
	}
}
