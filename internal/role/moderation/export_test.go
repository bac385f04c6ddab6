package moderation

import (
	"context"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// ReadState exports readState to the tests of package moderation_test.
func (m *Moderation) ReadState(read func(*state.View)) error { return m.readState(read) }

// ProposeCommand exports proposeCommand.
func (m *Moderation) ProposeCommand(ctx context.Context, command *hushpb.ModerationCommand) error {
	return m.proposeCommand(ctx, command)
}
