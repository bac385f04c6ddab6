package client

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/testutil"
)

func TestFailedJoinLeavesNoProfile(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), Passphrase: "first"}
	if getError(Join(t.Context(), options, "not a code", "Name")) == nil {
		t.Fatal("Join accepted an invalid code")
	}
	expectEqual(t, "number of files beside the lock", len(testutil.RequireValue(os.ReadDir(options.Directory)))-1, 0)

	timeOutJoin := func(passphrase string) (memberKey [32]byte) {
		options.Passphrase = passphrase
		expectError(t, getError(openClient(options, store.Create, func(c *Client, _ *session.Shared) error {
			testutil.PanicOnError(c.env.DB.Run(func() error { return c.createProfile("Name") }))
			memberKey = c.env.Profile.MemberKey
			return context.DeadlineExceeded
		})), context.DeadlineExceeded)
		expectEqual(t, "HasProfile", HasProfile(options.Directory), false)
		return memberKey
	}
	memberKey := timeOutJoin("second")
	expectEqual(t, "member key with the same passphrase", timeOutJoin("second"), memberKey)
	expectEqual(t, "another passphrase keeps the member key", timeOutJoin("third") == memberKey, false)
}

func TestDamagedFilesAndPassphraseChange(t *testing.T) {
	t.Parallel()
	s, _, bob, id := newContactPair(t)
	var backup bytes.Buffer
	testutil.PanicOnError(bob.WriteBackup(&backup, "backup"))
	backupTime := s.network.CloseTime(s.round)
	s.skipTime(time.Hour)
	options := s.buildOptions(bob)
	options.Directory, options.Passphrase = t.TempDir(), "first"
	restoreBackup := func(size int) error {
		c, err := Restore(options, bytes.NewReader(backup.Bytes()[:size]), "backup")
		if err == nil {
			expectEqual(t, "time of the backup", c.GetProfile().RestoredFrom.UnixMilli(), backupTime.UnixMilli())
			err = c.Close()
		}
		return err
	}
	expectError(t, restoreBackup(backup.Len()-1), ErrDamagedBackup)
	expectError(t, restoreBackup(0), ErrDamagedBackup)
	expectEqual(t, "files after damaged backups", fmt.Sprint(os.ReadDir(options.Directory)), "[] <nil>")
	testutil.PanicOnError(restoreBackup(backup.Len()))

	testutil.PanicOnError(ChangePassphrase(options, "second"))
	expectError(t, ChangePassphrase(options, "third"), ErrWrongPassphrase)
	options.Passphrase = "second"
	expectError(t, restoreBackup(backup.Len()), ErrExists)

	path := filepath.Join(options.Directory, "profile.db")
	contents := testutil.RequireValue(os.ReadFile(path))
	contents[5000] ^= 1
	testutil.PanicOnError(os.WriteFile(path, contents, 0o600))
	expectError(t, getError(Open(options)), ErrDamagedProfile)
	options.Passphrase = "third"
	testutil.PanicOnError(restoreBackup(backup.Len()))
	c := testutil.RequireValue(Open(options))
	defer c.Close()
	testutil.RequireValue(c.FindConversation(id))
	kept := testutil.RequireValue(filepath.Glob(filepath.Join(options.Directory, "damaged-*", "profile.*")))
	expectEqual(t, "the damaged files are kept", len(kept) >= 2, true)
}
