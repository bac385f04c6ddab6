// Package invite holds the two formats with which a member joins: the invite code, and the join
// request that redeems it. The entry forwards a request but cannot read or redirect its secret.
//
// A code is a text code of kind "invite" and version 1, or version 2 if it has WebSocket URLs. In the notation of docs/protocol.md and docs/reports.md:
//
//	code's payload = network ID (32) || the entry's identity key (32) || secret (16) || 1 to 4 addresses and 0 to 2 URLs, separated by spaces
//	context        = label("join-request") || network
//	fields         = secret || member_key || [priority_key]
//	request        = Box(moderation_key, random, context, fields || Sign(member_key, context || fields))
//
// Moderation stores only a hash of each secret. It commits requests in order, so a use limit is exact, and joining again
// with the same member key consumes no further use. A code stops working once all of its addresses have changed.
package invite

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net"
	"regexp"
	"slices"
	"strings"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/textcode"
)

const (
	// MaxAddresses is the most entry addresses in one code.
	MaxAddresses = 4
	// MaxWebSocketURLs is lower, because every member's code carries both kinds.
	MaxWebSocketURLs = 2

	secretSize           = 16
	codeVersion          = 1
	webSocketCodeVersion = 2
	// The payload is network ID || entry key || secret || addresses separated by spaces.
	codeHeaderSize = 32 + ed25519.PublicKeySize + secretSize
	labelID        = "hush/v1/invite-id\x00"
)

var (
	errMalformedCode = errors.New("this invite code is malformed: ask a moderator for a new one")
	printablePattern = regexp.MustCompile(`^[!-~]+$`)
)

// Secret is the bearer token of an invite.
type Secret [secretSize]byte

// DeriveID returns the invite's public identifier. Moderation stores this, and never the secret.
func (s Secret) DeriveID() string {
	sum := sha256.Sum256(append([]byte(labelID), s[:]...))
	return hex.EncodeToString(sum[:secretSize])
}

// Code holds all that a client needs to find, pin and join a network.
type Code struct {
	NetworkID [32]byte
	// EntryKey is the entry operator's identity key, which authenticates the first connection.
	EntryKey ed25519.PublicKey
	Secret   Secret
	// Addresses holds the public host:port of 1 to MaxAddresses entry shard replicas.
	Addresses []string
	// WebSocketURLs holds the URLs, for browsers, of up to MaxWebSocketURLs replicas.
	WebSocketURLs []string
}

// NewCode returns the code for secret. Its addresses are spread over the active shards of entry. They
// are the same in every code: otherwise a joining member's replica would show the entry who shares an invite.
func NewCode(network *directory.Network, entry *directory.Topology, secret Secret) Code {
	code := Code{NetworkID: network.ID, EntryKey: network.IdentityKey(directory.Entry), Secret: secret}
	for replicaIndex := range MaxAddresses {
		for _, shard := range entry.Shards {
			if shard.Draining || replicaIndex >= len(shard.Replicas) {
				continue
			}
			node := entry.FindNode(shard.Replicas[replicaIndex])
			if node.PublicAddress != "" && len(code.Addresses) < MaxAddresses {
				code.Addresses = append(code.Addresses, node.PublicAddress)
			}
			if !isMalformedURL(node.WebsocketUrl) && len(code.WebSocketURLs) < MaxWebSocketURLs {
				code.WebSocketURLs = append(code.WebSocketURLs, node.WebsocketUrl)
			}
		}
	}
	return code
}

// Encode returns the text that a moderator hands out.
func (c Code) Encode() string {
	version, fields := byte(codeVersion), strings.Join(slices.Concat(c.Addresses, c.WebSocketURLs), " ")
	if len(c.WebSocketURLs) > 0 {
		version = webSocketCodeVersion
	}
	return textcode.Encode(textcode.Invite, version, slices.Concat(c.NetworkID[:], []byte(c.EntryKey), c.Secret[:], []byte(fields)))
}

// ParseCode is the inverse of Code.Encode, with the tolerance of textcode.Decode.
func ParseCode(text string) (Code, error) {
	payload, err := textcode.Decode(textcode.Invite, codeVersion, text)
	hasURLs := err != nil
	if hasURLs {
		if payload, err = textcode.Decode(textcode.Invite, webSocketCodeVersion, text); err != nil {
			return Code{}, err
		}
	}
	if len(payload) < codeHeaderSize {
		return Code{}, errMalformedCode
	}
	addresses := strings.Split(string(payload[codeHeaderSize:]), " ")
	var urls []string
	if hasURLs {
		index := slices.IndexFunc(addresses, func(field string) bool { return !isMalformedURL(field) })
		if index < 1 || len(addresses)-index > MaxWebSocketURLs || slices.ContainsFunc(addresses[index:], isMalformedURL) {
			return Code{}, errMalformedCode
		}
		addresses, urls = addresses[:index:index], addresses[index:]
	}
	if len(addresses) > MaxAddresses || slices.ContainsFunc(addresses, isMalformedAddress) {
		return Code{}, errMalformedCode
	}
	return Code{
		NetworkID: [32]byte(payload), EntryKey: payload[32:64:64], Secret: Secret(payload[64:]), Addresses: addresses, WebSocketURLs: urls,
	}, nil
}

func isMalformedURL(text string) bool {
	_, err := directory.ParseWebSocketURL(text)
	return err != nil
}

func isMalformedAddress(address string) bool {
	_, _, err := net.SplitHostPort(address)
	return err != nil || !printablePattern.MatchString(address)
}
