package groupintents

import (
	"cmp"
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// checkedAdminCount is the most admins that get one check.
const checkedAdminCount = 3

func BuildVersionKey(conversation *schema.Conversation, keyID schema.ID) []byte {
	return schema.TableGroupVersions.BuildKey(conversation.ID[:], keyID[:])
}

// SendChecks sends a version check to some of the other admins.
func (gi *Intents) SendChecks(conversation *schema.Conversation) {
	admins := slices.DeleteFunc(conversation.Group.ListMembers(), func(member group.Member) bool {
		return !member.IsAdmin || member.MemberKey == gi.Profile.MemberKey
	})
	random.Shuffle(admins)
	for _, admin := range admins[:min(len(admins), checkedAdminCount)] {
		header := schema.LinkHeader{MemberKey: admin.MemberKey, SealingKey: deniable.ConvertPublicKey(admin.AuthorKey)}
		// It fails only for a key of small order, which no roster has.
		_ = gi.SendGroupRequest(conversation, conversation.Group, schema.GroupLink{Header: header}, schema.RouteCheck, new(hushpb.Payload))
	}
}

const labelWelcomeKey = "hush/v1/group/welcome-key\x00"

// SendGroupRequest queues payload as a request to the owner of link, and adds it to g. It changes nothing if it fails.
func (gi *Intents) SendGroupRequest(
	conversation *schema.Conversation, g *schema.Group, link schema.GroupLink, kind schema.RouteKind, payload *hushpb.Payload,
) error {
	header, destination := link.Header, link.Header.GetRoute()
	destination.Kind = kind
	// Only the owner of this link learns this key, so another link's owner cannot read the welcome.
	joining := &schema.Joining{AdminKey: header.MemberKey, AdminBucketValue: header.BucketValue}
	if link.Root != nil {
		joining.ApprovalCommitment, destination.IsBroadcast = link.Root.Commitment, true
	}
	joining.WelcomeKey = symmetric.ComputeMAC(g.AuthorSeed[:], []byte(labelWelcomeKey), header.SealingKey[:], g.SettingKeySuffix)
	joining.RequestRound = gi.Network.RoundAt(gi.Clock.GetNetworkTime())
	if destination.Kind == schema.RouteRequest { // Each request has its own answer, and its own withdrawal.
		rand.Read(joining.WelcomeKey[:])
		joining.ApprovalKey = groupannounce.DeriveApprovalKey(header.DeriveChannelKey())
	}
	authorKey := g.GetAuthorKeyPair()
	request := &hushpb.GroupRequest{
		MemberKey: gi.Profile.MemberKey[:], BucketValue: gi.Profile.BucketValue, AuthorKey: authorKey.Public[:],
		WelcomeKey: joining.WelcomeKey[:],
	}
	request.LastVersionRound = g.LastVersionRound
	if g.State != nil {
		request.LastVersionRound, request.NeedsConfirmation = 0, readpolicy.IsVersionUnconfirmed(gi.Environment, g)
		keyID := cmp.Or(g.PreviousKeyID, schema.DeriveID(g.State.Key[:]))
		request.Version, request.KeyId, request.ReadRound = g.State.Version, keyID[:], max(gi.groupOrder.FindUnreadChangeRound(conversation), 1)-1
		if g.Removal != nil { // It ends this request, as an unread change would.
			request.ReadRound = min(request.ReadRound, g.Removal.Deadline.Round-1)
		}
		// An answer holds only for the version that its request names.
		joining.WelcomeKey = symmetric.ComputeMAC(joining.WelcomeKey[:], keyID[:])
		if lostRound := g.LostRounds.LastRound; lostRound != 0 { // And only until the next loss.
			joining.WelcomeKey = symmetric.ComputeMAC(joining.WelcomeKey[:], schema.EncodeUint64(lostRound))
		}
		request.WelcomeKey = joining.WelcomeKey[:]
	}
	payload.Control = &hushpb.Payload_GroupRequest{GroupRequest: request}
	envelope, err := header.SealRequest(authentication.AppendRequestMACs(&gi.Profile, gi.composer.EncodePayload(conversation, payload),
		authorKey, header, conversation.ID))
	if err != nil {
		return err
	}
	earlier := slices.DeleteFunc(g.ListJoinings(), func(other *schema.Joining) bool { return other.GetWatch() == joining.GetWatch() })
	g.SetJoinings(append(slices.Clone(earlier), joining))
	dropped := slices.DeleteFunc(earlier, func(other *schema.Joining) bool { return slices.Contains(g.ListJoinings(), other) })
	gi.outbox.SendWithdrawals(conversation, dropped) // Their answers are no longer read.
	entry := gi.outbox.EnqueueEnvelope(conversation, destination, envelope, payload)
	if entry.SealingKey = header.SealingKey[:]; link.Root != nil {
		entry.SharedRequest = &schema.SharedRequest{Link: link, WelcomeKey: joining.WelcomeKey}
	}
	if destination.Kind == schema.RouteRequest && conversation.Group == g {
		gi.conversations.SaveConversation(conversation)
		gi.readers.UpdateReaders(conversation)
	}
	return nil
}

// authorSeedLifetime follows the last request or membership. An admin can read a request for half of it.
const authorSeedLifetime = 2 * directory.MessageLifetime

// WithdrawRequests hides a group without this member, and withdraws its requests. It keeps the departures of an earlier membership.
func (v *Versions) WithdrawRequests(conversation *schema.Conversation) {
	g := conversation.Group
	if conversation.State == schema.ConversationRemoved {
		v.outbox.AbandonRemovedGroup(conversation)
		conversation.State, g.SettingKeySuffix = schema.ConversationPending, generateMembershipSuffix()
		v.readers.UpdateReaders(conversation)
	}
	envelopes := v.outbox.ListSentEnvelopes(conversation)
	v.outbox.RemoveEntries(v.outbox.ListEntries(conversation, schema.RouteRequest, schema.RouteReminder)...)
	v.HideGroup(conversation)
	for _, sent := range envelopes {
		if outbox.IsWithdrawal(sent.Value.JoinFragments()) || v.Profile.IsOwnDeparture(&sent.Value) {
			database.PutTransient(&v.DB, sent.Value.BuildKey(), sent.Round, sent.Value)
		}
	}
	v.outbox.SendWithdrawals(conversation, g.ListJoinings())
}

// SweepAuthorSeed erases the author seed authorSeedLifetime after the last membership, and after the last request of a deleted chat.
func (v *Versions) SweepAuthorSeed(conversation *schema.Conversation) {
	g := conversation.Group
	lastRound := g.EndRound
	for _, joining := range g.ListJoinings() {
		lastRound = max(lastRound, joining.RequestRound)
	}
	isInUse := g.State != nil || g.Joining != nil && !g.IsDeleted && !g.HasWithdrawn()
	if isInUse || g.AuthorSeed == [32]byte{} || v.Clock.GetCurrentRound() < lastRound+v.Network.CountRounds(authorSeedLifetime) {
		return
	}
	if conversation.State == schema.ConversationPending {
		v.CloseUnanswered(conversation, g.HasWithdrawn())
	}
	conversation.Group.AuthorSeed, conversation.Group.LastVersionRound = [32]byte{}, 0
	v.DB.SaveRecord(conversation)
}

// SweepWithdrawalKeys stops reading the withdrawals of the links that have no unanswered request, pending addition or unread welcome.
func (v *Versions) SweepWithdrawalKeys(conversation *schema.Conversation) {
	g, isNeeded := conversation.Group, map[channel.Key]bool{}
	if len(g.WithdrawalKeys)+len(g.SharedWithdrawalKeys) == 0 {
		return
	}
	for _, request := range database.ListValues[requests.RequestRecord](&v.DB, schema.TableRequests.BuildKey(conversation.ID[:])) {
		isNeeded[outbox.DeriveWithdrawalKey(request.ApprovalKey)] = true
		for _, decline := range request.EarlierDeclines {
			isNeeded[decline.Key] = true
		}
	}
	for _, i := range g.Intents {
		isNeeded[outbox.DeriveWithdrawalKey(i.ApprovalKey)] = true
	}
	for _, welcome := range database.ListValues[groupannounce.SentWelcome](&v.DB, schema.TableWelcomes.BuildKey(conversation.ID[:])) {
		isNeeded[outbox.DeriveWithdrawalKey(welcome.ApprovalKey)] = true
	}
	isUnused := func(key channel.Key) bool { return !isNeeded[key] }
	g.WithdrawalKeys = slices.DeleteFunc(g.WithdrawalKeys, isUnused)
	if !slices.ContainsFunc(g.Intents, func(i schema.Intent) bool { return !i.EarlierDeclineID.IsZero() }) {
		g.SharedWithdrawalKeys = slices.DeleteFunc(g.SharedWithdrawalKeys, isUnused)
	}
	v.DB.SaveRecord(conversation)
	v.readers.UpdateReaders(conversation)
}
