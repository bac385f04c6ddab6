package messages

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxRefusedActionCount bounds schema.Conversation.RefusedActions. Beyond it, every earlier text counts as incomplete.
const maxRefusedActionCount = 256

// LacksActions reports whether other members may have actions on text that this member cannot read. An action follows its target,
// so that is every text from before the end of a time that this member has missed.
func (t *Table) LacksActions(conversation *schema.Conversation, text *schema.Message) bool {
	missedRound := conversation.MissedActionRound
	if g := conversation.Group; g != nil {
		if conversation.State != schema.ConversationActive {
			return text.Round != 0
		}
		additionRound := t.OpenLog(conversation.ID).FindAdditionRound(t.Profile.MemberKey)
		missedRound = max(missedRound, t.Clock.GetFirstLiveRound(g.ReturnRound), additionRound)
	}
	return text.Round != 0 && (text.Position <= missedRound ||
		slices.ContainsFunc(conversation.RefusedActions, func(refused schema.RefusedAction) bool { return refused.TargetID == text.ID }))
}

// RecordRefusedAction takes author's payload of round, which is too old to be reported. It ignores any that is no action.
func (t *Table) RecordRefusedAction(conversation *schema.Conversation, author [32]byte, payload *hushpb.Payload, round uint64) {
	content, _ := franking.ParseContent(payload.Content)
	action := &schema.Message{Author: author, Content: content, Sequence: payload.Sequence}
	if action.IsAction() && action.ParseAction(payload) {
		t.recordMissingAction(conversation, action, round, group.RoleNone)
	}
}

// RecordLostAction takes an action of round that a witness has named, and reports whether this member lacks it.
func (t *Table) RecordLostAction(conversation *schema.Conversation, action *schema.Message, round uint64) bool {
	return t.recordMissingAction(conversation, action, round, action.FindRequiredRole())
}

func (t *Table) recordMissingAction(conversation *schema.Conversation, action *schema.Message, round uint64, requiredRole group.Role) bool {
	if last := t.OpenLog(conversation.ID).FindLastAction(action.BuildActionUpdate()); last != nil && last.Sequence >= action.Sequence {
		return false
	}
	if t.clearRefusedActions(conversation, action); len(conversation.RefusedActions) == maxRefusedActionCount {
		t.conversations.RecordMissedActions(conversation, conversation.RefusedActions[0].Round)
	}
	conversation.RefusedActions = schema.AppendBounded(conversation.RefusedActions, schema.RefusedAction{
		Author: action.Author, Kind: action.Content.Kind, TargetID: action.Target.ID, Sequence: action.Sequence, Round: round,
		RequiredRole: requiredRole,
	}, maxRefusedActionCount)
	t.conversations.SaveConversation(conversation)
	if target := t.FindMessage(action.Target.ID); target != nil && target.ConversationID == conversation.ID && target.IsInHistory() {
		t.EmitMessage(schema.EventMessageChanged, target)
	}
	return true
}

// ListCountedActions returns the other members' actions of rounds that are neither revoked nor replaced, oldest first.
func (t *Table) ListCountedActions(conversation *schema.Conversation, rounds schema.RoundRange) []*schema.Message {
	return slices.DeleteFunc(t.listActionsOfRounds(conversation, rounds), func(action *schema.Message) bool {
		last := t.OpenLog(conversation.ID).FindLastAction(action.BuildActionUpdate())
		return action.IsRevoked || last == nil || last.Sequence != action.Sequence
	})
}

// clearRefusedActions deletes the RefusedActions that action repeats or replaces.
func (t *Table) clearRefusedActions(conversation *schema.Conversation, action *schema.Message) {
	previousCount := len(conversation.RefusedActions)
	conversation.RefusedActions = slices.DeleteFunc(conversation.RefusedActions, func(refused schema.RefusedAction) bool {
		return refused.Author == action.Author && refused.Kind == action.Content.Kind && refused.TargetID == action.Target.ID &&
			refused.Sequence <= action.Sequence
	})
	if len(conversation.RefusedActions) < previousCount {
		t.conversations.SaveConversation(conversation)
	}
}

// ListEarlyActions returns the other members' actions whose targets have not arrived, with their evidence.
func (t *Table) ListEarlyActions(conversation *schema.Conversation) []*schema.Message {
	actions := slices.DeleteFunc(slices.Collect(t.ScanActions(conversation)), func(action *schema.Message) bool {
		return action.Author == t.Profile.MemberKey || t.findTarget(action) != nil || t.isTargetErased(action)
	})
	for _, action := range actions {
		action.Evidence = slices.Clone(t.LoadEvidence(action))
	}
	return actions
}

// ReinsertActions undoes the erasure of a result of ListEarlyActions. Their reviews are still scheduled.
func (t *Table) ReinsertActions(conversation *schema.Conversation, actions []*schema.Message) {
	for _, action := range actions {
		t.insertRow(conversation, action, action.Position)
		t.storeAction(action)
	}
}
