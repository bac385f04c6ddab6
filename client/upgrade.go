package client

// The first opening of an earlier release's profile recovers the texts that this release would not have missed.
