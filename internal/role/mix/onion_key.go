package mix

import (
	"context"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// GetOnionKey returns this hop's private onion key for round, and the digest of the directory that publishes it.
func (c *keyCache) GetOnionKey(ctx context.Context, directorySerial, round uint64) (onionKey, directoryDigest [32]byte, err error) {
	keys, err := c.getKeys(ctx, &hushpb.RoundPlan{Round: round, DirectorySerial: directorySerial})
	if err != nil {
		return onionKey, directoryDigest, err
	}
	return keys.onionKey, keys.directoryDigest, nil
}
