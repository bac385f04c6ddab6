package memberapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"hushmarket.example/hush/client"
)

// boostDuration is fixed, so that its end says nothing about the member's backlog.
const boostDuration = time.Minute

// call holds the open profile and the arguments of all methods. Each method reads a few of them.
type call struct {
	*client.Client `json:"-"`
	ctx            context.Context
	page           *pageState

	// ID names the object in the method's name.
	ID              string               `json:"id"`
	Shown           []client.Message     `json:"shown"`
	ConversationID  string               `json:"conversation_id"`
	Member          string               `json:"member"`
	Name            string               `json:"name"`
	Text            string               `json:"text"`
	Link            string               `json:"link"`
	ReplyTo         string               `json:"reply_to"`
	Passphrase      string               `json:"passphrase"`
	IsEnabled       bool                 `json:"is_enabled"`
	Seconds         uint32               `json:"seconds"`
	AnchorIDs       []string             `json:"anchor_ids"`
	MessageIDs      []string             `json:"message_ids"`
	Category        client.Category      `json:"category"`
	DataUsage       client.DataUsage     `json:"data_usage"`
	Evidence        []byte               `json:"evidence"`
	Preview         client.ReportPreview `json:"preview"`
	ScreenRowCount  int                  `json:"screen_row_count"`
	PageIndex       int                  `json:"page_index"`
	PreviousText    string               `json:"previous_text"`
	TabID           string               `json:"tab_id"`
	SendNumber      uint64               `json:"send_number"`
	IsPartial       bool                 `json:"is_partial"`
	Lists           []string             `json:"lists"`
	ConversationIDs []string             `json:"conversation_ids"`
	InviteCode      string               `json:"invite_code"`
	AppURL          string               `json:"app_url"`
	Options         []string             `json:"options"`
	Option          int                  `json:"option"`
	EditID          string               `json:"edit_id"`
	PhotoPreview    []byte               `json:"photo_preview"`
	Placeholder     []byte               `json:"placeholder"`
	client.LinkOptions
}

var memberMethods = map[string]func(call) (any, error){
	"getOverview":    getOverview,
	"setDisplayName": withProfileSignal(func(c call) (any, error) { return nil, c.SetDisplayName(c.Name) }),
	"dismissNotice":  func(c call) (any, error) { return nil, c.DismissNotice(c.ID) },
	"setBlocked":     withProfileSignal(func(c call) (any, error) { return nil, c.SetBlocked(c.Member, c.IsEnabled) }),
	"setDataUsage":   withProfileSignal(func(c call) (any, error) { return nil, c.SetDataUsage(c.DataUsage) }),
	"boost":          func(c call) (any, error) { c.Boost(boostDuration); return nil, nil },
	"recordActivity": func(c call) (any, error) { c.page.screenLock.recordActivity(); return nil, nil },
	"lockScreen":     func(c call) (any, error) { c.page.screenLock.setLocked(true); return nil, nil },
	"createBackup":   createBackup,
	"confirmRestore": func(c call) (any, error) { return nil, c.ConfirmRestore() },

	"createLink":            func(c call) (any, error) { return c.CreateLink(c.LinkOptions) },
	"revokeLink":            func(c call) (any, error) { return nil, c.RevokeLink(c.ID) },
	"buildJoinLink":         buildJoinLink,
	"findLinkOwner":         findLinkOwner,
	"findLinkGroup":         findLinkGroup,
	"encodeQRCode":          encodeQRCode,
	"sendRequest":           withRecoveredName(sendRequest),
	"acceptRequest":         withRecoveredName(func(c call) (any, error) { return c.AcceptRequest(c.ID, "") }),
	"acceptRequests":        withRecoveredName(acceptRequests),
	"declineRequest":        func(c call) (any, error) { return nil, c.DeclineRequest(c.ID) },
	"requestGroupContact":   withRecoveredName(func(c call) (any, error) { return c.RequestGroupContact(c.ConversationID, c.Member, c.Text) }),
	"listDismissedRequests": func(c call) (any, error) { return c.ListDismissedRequests() },

	"getHistory":          getHistory,
	"searchMessages":      searchMessages,
	"saveDraft":           saveDraft,
	"listDrafts":          listDrafts,
	"findDeletedMessages": findDeletedMessages,
	"findMessages":        findMessages,
	"sendMessage":         sendMessage,
	"retryMessage":        func(c call) (any, error) { return c.RetryMessage(c.ID) },
	"cancelMessage":       func(c call) (any, error) { return c.CancelMessage(c.ID) },
	"deleteMessage":       func(c call) (any, error) { return nil, c.DeleteMessage(c.ID) },
	"markRead":            markRead,
	"expandMessage":       func(c call) (any, error) { return c.ExpandMessage(c.ID) },
	"forwardMessage":      forwardMessage,

	"readPreview":         func(c call) (any, error) { return c.ReadPreview(c.ID) },
	"readFile":            func(c call) (any, error) { return c.ReadFile(c.ID) },
	"requestFile":         func(c call) (any, error) { return nil, c.RequestFile(c.ID) },
	"setOpenConversation": func(c call) (any, error) { c.SetOpenConversation(c.ConversationID); return nil, nil },

	"editMessage":         func(c call) (any, error) { return c.EditMessage(c.ID, c.Text) },
	"deleteForEveryone":   func(c call) (any, error) { return c.DeleteForEveryone(c.ID) },
	"listMessageVersions": func(c call) (any, error) { return c.ListMessageVersions(c.ID) },
	"react":               func(c call) (any, error) { return c.React(c.ID, c.Text) },
	"createPoll":          func(c call) (any, error) { return c.CreatePoll(c.ConversationID, c.Text, c.Options) },
	"vote":                func(c call) (any, error) { return c.Vote(c.ID, c.Option) },
	"listResponses":       func(c call) (any, error) { return c.ListResponses(c.ID) },

	"getDetails":         getDetails,
	"listKnownNames":     listKnownNames,
	"setLocalName":       func(c call) (any, error) { return nil, c.SetLocalName(c.ConversationID, c.Name) },
	"setPinned":          func(c call) (any, error) { return nil, c.SetPinned(c.ConversationID, c.IsEnabled) },
	"setMuted":           withProfileSignal(func(c call) (any, error) { return nil, c.SetMuted(c.ConversationID, c.IsEnabled) }),
	"setVerified":        func(c call) (any, error) { return nil, c.SetVerified(c.ConversationID, c.IsEnabled) },
	"deleteConversation": func(c call) (any, error) { return nil, c.DeleteConversation(c.ConversationID) },
	"setTimer": func(c call) (any, error) {
		return nil, c.SetTimer(c.ConversationID, time.Duration(c.Seconds)*time.Second)
	},

	"createGroup":         func(c call) (any, error) { return c.CreateGroup(c.Name) },
	"renameGroup":         func(c call) (any, error) { return nil, c.RenameGroup(c.ConversationID, c.Name) },
	"confirmGroupVersion": func(c call) (any, error) { return nil, c.ConfirmGroupVersion(c.ConversationID) },
	"leaveGroup":          func(c call) (any, error) { return nil, c.LeaveGroup(c.ConversationID) },
	"withdrawRequest":     func(c call) (any, error) { return nil, c.WithdrawGroupRequest(c.ConversationID) },
	"removeGroupMember":   func(c call) (any, error) { return nil, c.RemoveGroupMember(c.ConversationID, c.Member) },
	"setGroupAdmin":       func(c call) (any, error) { return nil, c.SetGroupAdmin(c.ConversationID, c.Member, c.IsEnabled) },
	"setAnnouncementOnly": func(c call) (any, error) { return nil, c.SetAnnouncementOnly(c.ConversationID, c.IsEnabled) },
	"setGroupDescription": func(c call) (any, error) { return nil, c.SetGroupDescription(c.ConversationID, c.Text) },
	"pinMessage":          func(c call) (any, error) { return nil, c.PinMessage(c.ID) },
	"unpinMessage":        func(c call) (any, error) { return nil, c.UnpinMessage(c.ConversationID, c.ID) },
	"listGroupMembers":    func(c call) (any, error) { return c.ListGroupMembers(c.ConversationID) },
	"setGroupTimer": func(c call) (any, error) {
		return nil, c.SetGroupTimer(c.ConversationID, time.Duration(c.Seconds)*time.Second)
	},

	"previewReport":    previewReport,
	"submitReport":     func(c call) (any, error) { return c.SubmitPreviewedReport(c.ID, c.Category, c.Preview, c.Evidence) },
	"uploadReportCopy": func(c call) (any, error) { return c.CompleteReportCopy(c.ID) },
	"refreshReports":   withNetworkTimeout(refreshReports),
	"getReportProof":   func(c call) (any, error) { return c.GetReportProof(c.ID) },
	"getAppeal":        withNetworkTimeout(func(c call) (any, error) { return c.GetAppeal(c.ctx) }),
	"submitAppeal":     withNetworkTimeout(func(c call) (any, error) { return c.SubmitAppeal(c.ctx, c.Text) }),
}

// withProfileSignal makes every tab load the profile again after method.
func withProfileSignal(method func(call) (any, error)) func(call) (any, error) {
	return func(c call) (any, error) {
		defer c.page.profileSignal.Broadcast()
		return method(c)
	}
}

func withNetworkTimeout(method func(call) (any, error)) func(call) (any, error) {
	return func(c call) (any, error) {
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithTimeout(c.ctx, networkTimeout)
		defer cancel()
		return method(c)
	}
}

// withRecoveredName delays method, which sends the display name, until a restored profile has read any later name from its log.
func withRecoveredName(method func(call) (any, error)) func(call) (any, error) {
	return func(c call) (any, error) {
		if c.GetProfile().IsRecovering {
			ctx, cancel := context.WithTimeout(c.ctx, networkTimeout)
			defer cancel()
			if err := c.Sync(ctx); err != nil && c.GetProfile().IsRecovering {
				return nil, err
			}
		}
		return method(c)
	}
}

func acceptRequests(c call) (_ any, err error) {
	for _, id := range c.MessageIDs {
		_, acceptErr := c.AcceptRequest(id, "")
		err = cmp.Or(err, acceptErr)
	}
	return nil, err
}

func createBackup(c call) (any, error) {
	var backup bytes.Buffer
	err := c.WriteBackup(&backup, c.Passphrase)
	return backup.Bytes(), err
}

// findMessages returns the messages that still exist, by the requested ID, which may be a former one.
func findMessages(c call) (any, error) {
	messages := map[string]client.Message{}
	for _, id := range c.MessageIDs {
		if message, err := c.GetMessage(id); err == nil {
			messages[id] = message
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
	}
	return messages, nil
}

// previewReport returns the name and text as bytes, because a JSON string cannot hold invalid UTF-8.
func previewReport(c call) (any, error) {
	preview, err := c.PreviewReport(c.ID)
	if err != nil {
		return nil, err
	}
	evidence, err := c.ExportReport(c.ID)
	view := map[string]any{"preview": preview, "name": []byte(preview.Name), "text": []byte(preview.Text), "evidence": evidence}
	// Only a version has the attachment of a deleted message.
	if versions, _ := c.ListMessageVersions(c.ID); len(versions) > 0 && versions[0].Attachment != nil {
		view["attachment"] = versions[0].Attachment
	}
	return view, err
}

func refreshReports(c call) (any, error) {
	err := c.RefreshReports(c.ctx)
	if status := c.GetStatus(); errors.Is(err, context.DeadlineExceeded) && status.State == "online" && !status.IsStalled { // With Data saver, each read takes 40 s.
		return map[string]bool{"is_complete": false}, nil
	}
	return map[string]bool{"is_complete": true}, err
}

// markRead marks the messages on the screen, and those before c.ID whose reading starts no timer.
func markRead(c call) (any, error) {
	if err := c.MarkShownRead(c.ConversationID, c.Shown); err != nil {
		return nil, err
	}
	return nil, c.MarkEarlierRead(c.ConversationID, c.ID)
}
