package session

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) {
	testutil.SetMinParallelism(8)
	m.Run()
}
