package membercli

import (
	"testing"

	"hushmarket.example/hush/internal/crypto/kernels"
)

// areKernelsEnabledByImports is the state after every package's initialization, and before any test starts a node.
var areKernelsEnabledByImports bool

func TestMain(m *testing.M) {
	areKernelsEnabledByImports = kernels.AreEnabled()
	m.Run()
}

// This package imports the client and the member's page.
func TestMemberProcessUsesLibraryCryptography(t *testing.T) {
	if areKernelsEnabledByImports {
		t.Error("an import of the member's commands has enabled the project's own kernels")
	}
}
