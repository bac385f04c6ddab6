package replica_test

import (
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestMain(m *testing.M) {
	testutil.SetMinParallelism(4)
	m.Run()
}
