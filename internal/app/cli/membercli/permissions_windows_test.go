package membercli

import (
	"testing"

	"golang.org/x/sys/windows"

	"hushmarket.example/hush/internal/testutil"
)

func TestOnlyTheUserCanOpenTheKeyFile(t *testing.T) {
	path := startAgent(t) + keyFileSuffix
	descriptor := testutil.RequireValue(windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION))
	acl, _, err := descriptor.DACL()
	testutil.RequireNoError(t, err)
	if acl.AceCount != 1 {
		t.Errorf("the key file has the ACL %v, expected one entry", descriptor)
	}
}
