package state

// A restore of every server can lose a directory, but only one of the rounds between the backup and the restore.
// The intake skips those in one step. So the ranges that it has followed in small steps have all their directories.

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func buildFollowedKey(shard uint32, lastRound uint64) []byte {
	return followedTable.buildKey(encodeUint64(uint64(shard)), encodeUint64(lastRound))
}

// addFollowedRounds adds the rounds after previousRound up to lastRound, and merges them with a range that ends at previousRound.
func (t *transaction) addFollowedRounds(shard uint32, previousRound, lastRound uint64) {
	firstRound := t.getBytes(buildFollowedKey(shard, previousRound))
	if firstRound == nil {
		firstRound = encodeUint64(previousRound + 1)
	}
	t.deleteKey(buildFollowedKey(shard, previousRound))
	t.putBytes(buildFollowedKey(shard, lastRound), firstRound)
}

// IsRoundFollowed reports whether the intake of one of shards has passed round without a gap.
func (v *View) IsRoundFollowed(shards []*hushpb.Shard, round uint64) bool {
	return slices.ContainsFunc(shards, func(shard *hushpb.Shard) bool {
		_, firstRound := findFirst(v.scanRange(buildFollowedKey(shard.Number, round), computePrefixEnd(followedTable.buildKey(encodeUint64(uint64(shard.Number))))))
		return firstRound != nil && binary.BigEndian.Uint64(firstRound) <= round
	})
}
