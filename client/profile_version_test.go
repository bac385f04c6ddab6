package client

import (
	"testing"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/testutil"
)

func TestProfileOfVersion2IsStoredAsVersion3(t *testing.T) {
	s, alice, _, _ := newContactPair(t)
	testutil.PanicOnError(alice.env.DB.Run(func() error {
		alice.env.Profile.Version = 2
		alice.env.DB.SaveRecord(&alice.env.Profile)
		return nil
	}))
	items := alice.copyItems()
	for _, m := range []*member{s.openFileCopy(items), s.restoreItems(items)} {
		var stored schema.Profile
		m.env.DB.View(func() { m.env.DB.LoadValue(stored.GetKey(), &stored) })
		expectEqual(t, "stored version", stored.Version, 3)
	}
}
