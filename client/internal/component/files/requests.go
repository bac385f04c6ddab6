package files

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/schema"
)

// maxDownloadCount bounds the files that are downloading.
const maxDownloadCount = 512

// CheckCanDownload is the one predicate for every read of a chunk.
func (t *Table) CheckCanDownload(conversation *schema.Conversation, message *schema.Message) error {
	switch {
	case !conversation.IsListed() || conversation.Contact != nil && conversation.State != schema.ConversationActive:
		return fmt.Errorf("%w: the file's sender is not an accepted contact", schema.ErrNotAllowed)
	case t.Profile.IsBlocked(message.Author):
		return fmt.Errorf("%w: the file's sender is blocked", schema.ErrNotAllowed)
	case !message.IsInHistory() && !message.IsPinCopy() || t.IsDeleted(message):
		return fmt.Errorf("%w: the file's message is collapsed or deleted", schema.ErrNotAllowed)
	}
	return nil
}

// IsDeleted reports whether message, or the post of which it is a pin's copy, is deleted for everyone.
func (t *Table) IsDeleted(message *schema.Message) bool {
	return message.IsDeleted() || message.IsPinCopy() && t.OpenLog(message.ConversationID).HasDeletion(message.Target)
}

// RequestAutomatically requests the absent renditions of message that need no action by the member. It reports whether there are any.
func (t *Table) RequestAutomatically(conversation *schema.Conversation, message *schema.Message) (isRequested bool) {
	file := t.FindFile(message.FileID)
	if file == nil || t.CheckCanDownload(conversation, message) != nil {
		return false
	}
	for index, described := range schema.ListRenditions(message.Content.Attachment) {
		if isAutomatic(described) && file.Renditions[index].State == schema.RenditionAbsent && t.fitsBudgets(file, message.Author, index) &&
			t.reserveDownload(file) {
			file.Renditions[index].State, isRequested = schema.RenditionRequested, true
			t.SaveFile(file)
		}
	}
	return isRequested
}

// RequestFile requests each rendition of message that is not held. A server may have caused an invalid one.
func (t *Table) RequestFile(conversation *schema.Conversation, message *schema.Message) error {
	file := t.FindFile(message.FileID)
	if file.Renditions[schema.RenditionFile].State == schema.RenditionHeld && !t.IsDeleted(message) {
		return nil
	}
	if err := t.CheckCanDownload(conversation, message); err != nil {
		return err
	}
	requested := *file
	if requested.IsExplicit = true; !t.reserveDownload(&requested) {
		return fmt.Errorf("%w: %d files are downloading", schema.ErrLimitExceeded, maxDownloadCount)
	}
	file.IsExplicit = true
	for index := range file.Renditions {
		if r := &file.Renditions[index]; r.Size != 0 && r.State != schema.RenditionHeld {
			r.State, r.RetryRound, r.AbsenceCount = schema.RenditionRequested, 0, 0
		}
	}
	t.SaveFile(file)
	return nil
}

// reserveDownload reports whether file may download. At maxDownloadCount, it withdraws the automatic request with the oldest message.
func (t *Table) reserveDownload(file *schema.File) bool {
	if file.IsDownloading() || len(t.Active) < maxDownloadCount {
		return true
	}
	var automatic []*schema.File
	downloadCount := 0
	for _, other := range t.Active {
		if other.IsDownloading() {
			if downloadCount++; !other.IsExplicit {
				automatic = append(automatic, other)
			}
		}
	}
	if downloadCount < maxDownloadCount || len(automatic) == 0 {
		return downloadCount < maxDownloadCount
	}
	t.WithdrawRequests(slices.MinFunc(automatic, func(a, b *schema.File) int { return cmp.Compare(a.TimeMs, b.TimeMs) }))
	return true
}

// WithdrawRequests ends the download of file, and keeps its pages.
func (t *Table) WithdrawRequests(file *schema.File) {
	for index := range file.Renditions {
		if r := &file.Renditions[index]; r.State == schema.RenditionRequested {
			r.State = schema.RenditionAbsent
		}
		file.Renditions[index].RetryRound = 0
	}
	file.IsExplicit = false
	t.SaveFile(file)
}
