package client

// tableLayer stores what the member has. It uses no channel.
type tableLayer struct {
	notices       noticeTable
	conversations conversationTable
	authors       authorTable
	timeline      timeline
	messages      messageTable
	requests      requestTable
	resends       resendTable
	reportCopies  reportCopies
	reports       reportTable
}

func (l *tableLayer) wireComponents(env *environment) {
	l.notices = noticeTable{environment: env}
	l.conversations = conversationTable{environment: env, byID: map[identifier]*conversationRecord{}}
	l.authors = authorTable{environment: env, conversations: &l.conversations}
	l.timeline = timeline{environment: env, notices: &l.notices, conversations: &l.conversations, authors: &l.authors}
	l.messages = messageTable{environment: env, conversations: &l.conversations, authors: &l.authors, timeline: &l.timeline}
	l.requests = requestTable{environment: env, conversations: &l.conversations, messages: &l.messages}
	l.resends = resendTable{environment: env, notices: &l.notices, conversations: &l.conversations, timeline: &l.timeline}
	l.reportCopies = reportCopies{environment: env}
	l.reports = reportTable{environment: env, messages: &l.messages, copies: &l.reportCopies}
}
