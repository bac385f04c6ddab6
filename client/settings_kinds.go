package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
)

// settingKind is the first byte of a setting's key. The values are part of the log's format.
type settingKind byte

// Each comment gives the rest of the key, and the value.
const (
	settingName    settingKind = 1 // -> the display name
	settingBlock   settingKind = 2 // fingerprint -> []blockInterval
	settingContact settingKind = 3 // conversation -> contactSetting
	settingGroup   settingKind = 4 // conversation, author key -> groupSetting
	settingRequest settingKind = 5 // message of an unanswered request -> true
	settingLink    settingKind = 6 // link -> linkRecord
	// Every listed conversation has a settingLocalName, which may be empty.
	settingLocalName    settingKind = 7  // conversation -> conversationRecord.Name
	settingReadMark     settingKind = 8  // conversation -> readMark
	settingDeclinedMark settingKind = 9  // conversation -> readMark
	settingReportSeries settingKind = 10 // reportCopyLocation.SeriesRound -> true
	settingSuccessor    settingKind = 11 // ID of forkWatch.Key -> forkWatch.SuccessorID
	settingBlockList    settingKind = 20 // -> profileRecord.BlockedMembers
)

func (k settingKind) buildKey(id ...[]byte) string {
	return string(append([]byte{byte(k)}, slices.Concat(id...)...))
}

type contactSetting struct {
	_                      struct{} `cbor:",toarray"`
	MemberKey, IdentityKey [32]byte
	BucketValue            uint32
	State                  ConversationState
	Name                   string
	OwnTimerSeconds        uint32
	OwnTimerRound          uint64
	IsVerified             bool
	AwaitsProof            bool
}

// convertToFormerContact takes another copy's setting that this copy deleted at deletedMs. Only a contact's is changed:
// this copy erased it as unaware of any request, but the other copy may have sent one.
func convertToFormerContact(other setting, deletedMs int64) setting {
	var value contactSetting
	if settingKind(other.Key[0]) == settingContact && !other.IsDeleted && store.Decode(other.Value, &value) == nil {
		value.State, value.Name = conversationDismissed, ""
		other.Value, other.ChangedMs = store.Encode(value), deletedMs
	}
	return other
}

// groupSetting is how a membership began. The mailboxes hold what followed.
type groupSetting struct {
	AuthorSeed        [32]byte
	Name, DisplayName string
	Round             uint64
	// Joining is set for a group that this member asked to join, and Snapshot for one that it created.
	Joining  *joiningRecord `cbor:",omitempty"`
	Snapshot []byte         `cbor:",omitempty"`
	// EarlierJoinings holds the other requests with the same author key. Any of them may have been accepted.
	EarlierJoinings []*joiningRecord `cbor:",omitempty"`
}

var encodedTrue = store.Encode(true)

// collectSettings returns the value of each setting in the profile, by key.
func (t *settingTable) collectSettings() map[string][]byte {
	settings := map[string][]byte{settingName.buildKey(): store.Encode(t.profile.Name)}
	for _, member := range t.profile.BlockedMembers {
		settings[settingBlock.buildKey([]byte(member))] = store.Encode([]blockInterval{{0, openEndRound}})
	}
	for member, intervals := range t.profile.BlockHistory {
		settings[settingBlock.buildKey([]byte(member))] = store.Encode(intervals)
	}
	t.collectBlockList(settings)
	for id, mark := range t.profile.ReadMarks {
		settings[settingReadMark.buildKey(id[:])] = store.Encode(mark)
	}
	for id, mark := range t.profile.DeclinedMarks {
		settings[settingDeclinedMark.buildKey(id[:])] = store.Encode(mark)
	}
	for _, round := range t.profile.ReportSeriesRounds {
		settings[settingReportSeries.buildKey(encodeUint64(round))] = encodedTrue
	}
	for id, conversation := range scanByID(t.conversations.byID) {
		if conversation.isListed() {
			settings[settingLocalName.buildKey(id[:])] = store.Encode(conversation.Name)
		}
		if contact := conversation.Contact; contact == nil {
			t.collectGroupSetting(settings, conversation)
			collectSuccessorSettings(settings, conversation.Group)
		} else if conversation.State == ConversationActive || conversation.State == ConversationPending {
			settings[settingContact.buildKey(id[:])] = store.Encode(contactSetting{
				MemberKey: contact.MemberKey, IdentityKey: contact.IdentityKey, BucketValue: contact.BucketValue, State: conversation.State,
				Name: conversation.Name, OwnTimerSeconds: contact.OwnTimerSeconds, OwnTimerRound: contact.OwnTimerRound,
				IsVerified: contact.IsVerified, AwaitsProof: contact.AwaitsProof,
			})
		} else if contact.IsFormerContact { // That member may go on writing.
			settings[settingContact.buildKey(id[:])] = store.Encode(contactSetting{
				MemberKey: contact.MemberKey, IdentityKey: contact.IdentityKey, BucketValue: contact.BucketValue, State: conversationDismissed,
				OwnTimerSeconds: contact.OwnTimerSeconds, OwnTimerRound: contact.OwnTimerRound, AwaitsProof: contact.AwaitsProof,
			})
		}
	}
	for _, request := range t.requests.listRequests() {
		if !request.IsText { // A settingDeclinedMark holds the answer to a text.
			settings[settingRequest.buildKey(request.MessageID[:])] = encodedTrue
		}
	}
	for id, link := range scanByID(t.links.byID) {
		if !link.IsRevoked {
			logged := *link
			logged.RequestCount, logged.IsPaused = 0, false
			settings[settingLink.buildKey(id[:])] = store.Encode(logged)
		}
	}
	return settings
}

func buildGroupSettingKey(conversation *conversationRecord) string {
	seedID := deriveIdentifier(conversation.Group.AuthorSeed[:])
	return settingGroup.buildKey(conversation.ID[:], seedID[:], conversation.Group.SettingKeySuffix)
}

// collectGroupSetting erases the keys from the value once the group is active and the log holds them, as the group erases its own.
func (t *settingTable) collectGroupSetting(settings map[string][]byte, conversation *conversationRecord) {
	g, isPending := conversation.Group, conversation.State == ConversationPending
	if conversation.State != ConversationActive && !isPending {
		return
	}
	key, value := buildGroupSettingKey(conversation), groupSetting{
		AuthorSeed: g.AuthorSeed, Name: conversation.Name, DisplayName: conversation.DisplayName, Round: t.clock.BroadcastRound,
	}
	for _, joining := range g.listJoinings() {
		value.Round = min(value.Round, joining.RequestRound)
	}
	if stored := t.byKey[key]; stored != nil && stored.getOwnValue() != nil {
		if !isPending {
			if stored.LoggedRound != 0 && !stored.IsUnapplied && len(stored.Setting.Value) > len(encodedTrue) {
				stored.Setting.Value = encodedTrue
				t.putSetting(stored)
			}
			settings[key] = stored.getOwnValue()
			return
		}
		if previous := (groupSetting{}); store.Decode(stored.getOwnValue(), &previous) == nil {
			value.Name, value.DisplayName, value.Round = previous.Name, previous.DisplayName, previous.Round
		}
	}
	switch {
	case g.state == nil:
		var logged groupRecord
		for _, joining := range g.listJoinings() { // Another copy reads the welcome itself.
			request := *joining
			request.SnapshotKey, request.Round = channel.Key{}, 0
			logged.setJoinings(append(logged.listJoinings(), &request))
		}
		value.Joining, value.EarlierJoinings = logged.Joining, logged.EarlierJoinings
	case len(g.state.Roster) > 1: // The membership is older than the log.
		settings[key] = encodedTrue
		return
	default:
		value.Snapshot = g.state.EncodeSnapshot()
	}
	settings[key] = store.Encode(value)
}
