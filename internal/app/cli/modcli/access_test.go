package modcli_test

import (
	"io"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/app/cli/modcli"
	"hushmarket.example/hush/internal/app/modclient"
)

func TestEmptyMemberFlagIsRefused(t *testing.T) {
	t.Setenv("HUSH_MOD_CREDENTIAL", modclient.Credential{IdentityKey: make([]byte, 32), Addresses: []string{"127.0.0.1:0"}}.Encode())
	command := modcli.NewCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"moderator", "add", "reviewer", "--member", "", "--timeout", "1s"})
	if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "--member is empty") {
		t.Errorf("moderator add gave %v, expected a refusal of the empty --member", err)
	}
}
