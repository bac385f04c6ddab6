package moderation

import "hushmarket.example/hush/internal/role/moderation/state"

// ReadState exports readState to the tests of package moderation_test.
func (m *Moderation) ReadState(read func(*state.View)) error { return m.readState(read) }
