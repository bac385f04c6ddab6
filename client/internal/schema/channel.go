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
)

// Watch names a channel to read.
type Watch struct {
	Kind ChannelKind
	Key  channel.Key
}

func (w Watch) IsBroadcast() bool {
	return w.Kind == ChannelSnapshot || w.Kind == ChannelGroup || w.Kind == ChannelCheck || w.Kind == ChannelFork ||
		w.Kind == ChannelChange || w.Kind == ChannelApproval
}

func (w Watch) HasTexts() bool { return w.Kind == ChannelContact || w.Kind == ChannelGroup }
