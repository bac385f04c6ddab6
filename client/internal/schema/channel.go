package schema

import "hushmarket.example/hush/client/internal/channel"

type ChannelKind uint8

const (
	ChannelContact ChannelKind = iota
	ChannelWelcome
	ChannelLink
	ChannelSnapshot
	ChannelGroup
	ChannelCheck
	ChannelLog
	ChannelFork
	ChannelChange
	ChannelApproval
	ChannelWithdrawal
	ChannelResponse
	// ChannelDeparture is a fork channel, which a former member probes before it renews its departure.
	ChannelDeparture
)

// Watch names a channel to read.
type Watch struct {
	Kind ChannelKind
	Key  channel.Key
	// VersionKey is set for ChannelResponse, and is the key of its group version.
	VersionKey channel.Key
	// IsShared marks the requests or the withdrawals of a shared link.
	IsShared bool
}

func (w Watch) IsBroadcast() bool {
	return w.Kind == ChannelSnapshot || w.Kind == ChannelGroup || w.Kind == ChannelCheck || w.Kind == ChannelFork ||
		w.Kind == ChannelChange || w.Kind == ChannelApproval || w.Kind == ChannelResponse || w.Kind == ChannelDeparture || w.IsShared
}

func (w Watch) HasTexts() bool { return w.Kind == ChannelContact || w.Kind == ChannelGroup }
