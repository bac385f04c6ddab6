package membercli

import (
	"testing"

	"hushmarket.example/hush/internal/crypto/kernels"
)

// This package imports the client and the member's page, and its tests start no node.
func TestMemberProcessUsesLibraryCryptography(t *testing.T) {
	if kernels.AreEnabled() {
		t.Error("an import of the member's commands has enabled the project's own kernels")
	}
}
