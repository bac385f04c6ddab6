package client

import "slices"

// New members refuse what their admin writes over maxAnnouncementDelay before their snapshot, and its client can stop at
// any time. So its posts follow the snapshot. After a loss, the copies of its snapshots can be those of 30 days. New
// texts overtake these, and are written again if a copy then follows too late.

// awaitsSnapshot reports whether entry must follow a queued snapshot.
func (o *outbox) awaitsSnapshot(conversation *conversationRecord, entry *outboxEntry) bool {
	isAnnouncement := entry.Route.Kind == routeAnnouncement
	if !entry.isGroupText() && !isAnnouncement || !o.hasEntry(conversation, routeSnapshot) {
		return false
	}
	isNewText := func(post *outboxEntry) bool { return !post.MessageID.isZero() }
	canOvertake := isNewText(entry) || isAnnouncement && slices.ContainsFunc(o.listEntries(conversation, routePost), isNewText)
	return !canOvertake || slices.ContainsFunc(o.listEntries(conversation, routeSnapshot), func(snapshot *outboxEntry) bool { return !snapshot.IsResend })
}

// finishSnapshotCopy takes the stored copy of a snapshot. After the last, it repeats what has overtaken that by too long.
func (re *groupResender) finishSnapshotCopy(conversation *conversationRecord, entry *outboxEntry) {
	if conversation.Group.state == nil || slices.ContainsFunc(re.outbox.listEntries(conversation, routeSnapshot), func(other *outboxEntry) bool { return other.IsResend }) {
		return
	}
	if lostRound, firstTimelyRound := conversation.Group.LostRounds.FirstRound, re.clock.getFirstTimelyRound(entry.getCompletionRound()); lostRound < firstTimelyRound {
		re.resendEarlyPosts(conversation, lostRound, firstTimelyRound)
		re.announcer.invalidateAnnouncement(conversation)
	}
}
