package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// A post can outlast the proof that preceded it. So a post of an unproven author is stored, and applied after that author's next proof.

// maxWithheldPostCount bounds the withheld posts of one roster entry.
const maxWithheldPostCount = 1024

// withheldPost is a receivedPost, with the parts of its version that its content depends on.
type withheldPost struct {
	Envelope        *schema.ReceivedEnvelope
	VersionKey      channel.Key
	Pins            []group.Pin
	Role, LaterRole group.Role
	TimerSeconds    uint32
}

// buildWithheldPrefix has both keys of author, because an admin can list its own author key for another member.
func buildWithheldPrefix(conversation *schema.Conversation, author group.Member) []byte {
	return schema.TableWithheldPosts.BuildKey(conversation.ID[:], author.MemberKey[:], author.AuthorKey[:])
}

func (p *Posts) withholdPost(conversation *schema.Conversation, post receivedPost) {
	p.timeline.RecordWithheld(conversation, post.author, post.CompletionRound)
	prefix := buildWithheldPrefix(conversation, post.author)
	if len(p.DB.ListKeys(prefix)) >= maxWithheldPostCount {
		return
	}
	key := slices.Concat(prefix, schema.EncodeUint64(post.CompletionRound), post.ID[:])
	database.PutTransient(&p.DB, key, post.Head.Round, withheldPost{
		Envelope: post.ReceivedEnvelope, VersionKey: post.state.Key, Pins: post.state.Pins, Role: post.role, LaterRole: post.laterRole,
		TimerSeconds: p.findPostTimer(conversation, post),
	})
	conversation.Group.HasWithheldPosts = true
	p.DB.SaveRecord(conversation)
}

// releaseWithheldPosts follows a post of proofRound by author, who is authenticated. An author who delays its proof would shorten the
// time to report its posts. So the proof must be timely, unless this member can have missed an earlier one.
func (p *Posts) releaseWithheldPosts(conversation *schema.Conversation, author group.Member, proofRound uint64) {
	g, prefix := conversation.Group, buildWithheldPrefix(conversation, author)
	withheld := database.ListValues[database.Transient[withheldPost]](&p.DB, prefix)
	if len(withheld) == 0 {
		return
	}
	p.DB.DeletePrefix(prefix)
	lastExcusedRound := max(g.ReturnRound, g.WelcomeRound, p.Profile.RestoredRound)
	if conversation.MissedActionRound != 0 {
		lastExcusedRound = max(lastExcusedRound, conversation.MissedActionRound+p.Network.CountRounds(groupannounce.RenewalInterval))
	}
	for _, stored := range withheld {
		envelope, state := stored.Value.Envelope, &group.State{Key: stored.Value.VersionKey, Pins: stored.Value.Pins}
		payload, err := payloads.ParsePayload(envelope.Data[group.PostHeaderSize:])
		if err != nil || stored.Round > lastExcusedRound && stored.Round < p.Clock.GetFirstTimelyRound(proofRound) ||
			p.messages.IsDuplicate(conversation.ID, envelope) {
			continue
		}
		post := receivedPost{
			ReceivedEnvelope: envelope, payload: payload, author: author, state: state,
			role: stored.Value.Role, laterRole: stored.Value.LaterRole, timerSeconds: &stored.Value.TimerSeconds,
		}
		applyPost := p.applyGroupContent
		if p.isHiddenByBlock(post) {
			applyPost = p.deferBlockedName
		}
		if applyPost(conversation, post) {
			p.messages.MarkReceivedFrom(conversation.ID, envelope.ID, envelope.CompletionRound)
		}
	}
}

// sweepWithheldPosts erases those that have expired, and all of them once the membership has ended.
func (c *Changes) sweepWithheldPosts(conversation *schema.Conversation) {
	g, prefix := conversation.Group, schema.TableWithheldPosts.BuildKey(conversation.ID[:])
	if !g.HasWithheldPosts {
		c.DB.DeletePrefix(prefix)
		return
	}
	c.DB.DeleteTransients(store.SelectPrefix(prefix), c.Clock.GetFirstLiveRound(c.Clock.GetCurrentRound()))
	g.HasWithheldPosts = len(c.DB.ListKeys(prefix)) > 0
	c.DB.SaveRecord(conversation)
}
