package node

import (
	"bytes"
	"os/exec"
	"testing"

	"google.golang.org/grpc/mem"

	"hushmarket.example/hush/internal/testutil"
)

func TestOnlyNodesReplaceTheBufferPool(t *testing.T) {
	if capacity := cap(*mem.DefaultBufferPool().Get(40 << 10)); capacity != 64<<10 {
		t.Errorf("a node's buffer of 40 KiB has capacity %d, expected 64 KiB", capacity)
	}
	dependencies, err := exec.Command("go", "list", "-deps", "hushmarket.example/hush/client").Output()
	testutil.RequireNoError(t, err)
	if bytes.Contains(dependencies, []byte("google.golang.org/grpc/experimental\n")) {
		t.Error("package client depends on the only package that can replace gRPC's buffer pool")
	}
}
