package schema

import (
	"hushmarket.example/hush/client/internal/emoji"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An action is sent, received and reported as a text is. So it has a row, in TableActions, and its own ID and state.

var actionKinds = map[franking.ContentKind]update.Kind{
	franking.KindEdit: update.KindEdit, franking.KindDeletion: update.KindDeletion,
	franking.KindReaction: update.KindReaction, franking.KindVote: update.KindVote,
}

func (m *Message) IsAction() bool { return m.Content.Kind.IsAction() }

// IsTextOrAction reports whether the author of m sees its state, and sends it again after a loss.
func (m *Message) IsTextOrAction() bool { return m.Content.Kind.IsMessage() || m.IsAction() }

func (m *Message) GetReference() update.Reference {
	return update.Reference{Author: m.Author, ID: m.ID}
}

// IsDeleted reports whether m is deleted for everyone.
func (m *Message) IsDeleted() bool { return m.Annotations.IsDeleted() }

// GetEditID returns the ID of the edit whose text replaces that of m, or zero. An edit of a poll would change what its votes mean.
func (m *Message) GetEditID() ID {
	if m.Content.Kind != franking.KindText {
		return ID{}
	}
	return m.Annotations.EditID
}

// BuildActionUpdate returns the update of m, an action.
func (m *Message) BuildActionUpdate() update.Update {
	u := m.BuildUpdate(actionKinds[m.Content.Kind])
	u.Target, u.Option, u.IsVoid = m.Target, m.Option, m.State == MessageFailed || m.State == MessageCancelled || m.IsRevoked
	return u
}

// ParseAction sets the Target and the Option of m, an action with payload. It reports whether the action is well-formed.
func (m *Message) ParseAction(payload *hushpb.Payload) bool {
	if len(payload.TargetAuthor) != len(m.Target.Author) || len(payload.TargetId) != len(m.Target.ID) ||
		ID(payload.TargetId).IsZero() || payload.Option > franking.MaxPollOptionCount {
		return false
	}
	m.Target, m.Option = update.Reference{Author: [32]byte(payload.TargetAuthor), ID: ID(payload.TargetId)}, uint8(payload.Option)
	if m.Content.Kind == franking.KindReaction {
		return m.Content.Text == "" || emoji.IsValid(m.Content.Text)
	}
	return m.Content.Kind != franking.KindEdit || m.Content.Text != "" && m.Target.Author == m.Author
}

// FindRequiredRole returns the role that the author of m, a text or an action, needs in a group.
func (m *Message) FindRequiredRole() group.Role {
	switch {
	case m.IsResponse():
		return group.RoleReader
	case m.Content.Kind == franking.KindDeletion && m.Target.Author != m.Author:
		return group.RoleAdmin
	}
	return group.RolePoster
}
