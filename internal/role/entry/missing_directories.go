package entry

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// After a restore of every server, members may hold a newer directory than the network, and the entry
// would refuse all of their submissions. Gossip takes their copy to each hop, which then publishes its keys again.

// listMissingDirectories returns the newest of memberSerials that store lacks, and has not dropped as expired.
func listMissingDirectories(store *directory.Store, memberSerials []uint64) (missing []uint64) {
	held := store.ListAllDirectories()
	for _, serial := range slices.Backward(memberSerials) {
		if len(missing) < memberlink.MaxMissingDirectoryCount && len(held) > 0 && serial > held[0].Serial && store.FindDirectory(serial) == nil {
			missing = append(missing, serial)
		}
	}
	return missing
}

func receiveDirectory(store *directory.Store, conn *connection, signed *hushpb.Signed) error {
	if conn.missingDirectoryCount--; conn.missingDirectoryCount < 0 || store.Merge(&hushpb.PublicState{Directories: []*hushpb.Signed{signed}}) != nil {
		return errInvalidFrame
	}
	return nil
}
