package state

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/hushpb"
)

// FindModerator returns the moderator whose token has the given hash, or nil.
func (v *View) FindModerator(tokenHash []byte) *hushpb.Moderator {
	return get[hushpb.Moderator](v, moderatorTable.buildKey(tokenHash))
}

// ListModerators returns the moderators, ordered by name.
func (v *View) ListModerators() (moderators []*hushpb.Moderator) {
	for _, value := range v.scanPrefix(moderatorTable.buildKey()) {
		moderators = append(moderators, decode[hushpb.Moderator](v, value))
	}
	slices.SortFunc(moderators, func(a, b *hushpb.Moderator) int { return strings.Compare(a.Name, b.Name) })
	return moderators
}

func (v *View) findModeratorKey(name string) []byte {
	for key, value := range v.scanPrefix(moderatorTable.buildKey()) {
		if decode[hushpb.Moderator](v, value).Name == name {
			return bytes.Clone(key)
		}
	}
	return nil
}

func (t *transaction) addModerator(command *hushpb.ModerationCommand_AddModerator) error {
	name := command.Moderator.Name
	if t.findModeratorKey(name) != nil {
		return status.Errorf(codes.FailedPrecondition, "moderator %q exists: revoke that credential first, or choose another name", name)
	}
	t.putMessage(moderatorTable.buildKey(command.TokenHash), command.Moderator)
	t.appendAudit(&hushpb.AuditEntry{Action: "add_moderator", Target: name})
	return nil
}

func (t *transaction) revokeModerator(name string) error {
	key := t.findModeratorKey(name)
	if key == nil {
		return status.Errorf(codes.NotFound, "no moderator has the name %q", name)
	}
	t.deleteKey(key)
	t.appendAudit(&hushpb.AuditEntry{Action: "revoke_moderator", Target: name})
	return nil
}

// isSelf reports whether fingerprint is the moderator's own. Such a case is hidden from them as well
// as locked, because the sender of a direct message knows who can have reported it.
func isSelf(moderator *hushpb.Moderator, fingerprint string) bool {
	return fingerprint != "" && fingerprint == moderator.GetMember()
}

// ListAudit returns a page of the audit log as viewer sees it, newest first.
func (v *View) ListAudit(viewer *hushpb.Moderator, page *hushpb.Page) *hushpb.ListAuditResponse {
	entries, token := readPage(v, auditTable.buildKey(), page, func(value []byte) *hushpb.AuditEntry {
		if entry := decode[hushpb.AuditEntry](v, value); !isSelf(viewer, entry.Member) {
			return entry
		}
		return nil
	})
	return &hushpb.ListAuditResponse{Entries: entries, NextPageToken: token}
}

func (t *transaction) appendAudit(entry *hushpb.AuditEntry) (sequence uint64) {
	t.Totals.LastAuditSequence++
	entry.Sequence, entry.UnixMs, entry.Moderator = t.Totals.LastAuditSequence, t.command.UnixMs, t.command.Moderator.GetName()
	t.putMessage(buildAuditKey(entry.Sequence), entry)
	return entry.Sequence
}

func buildAuditKey(sequence uint64) []byte { return auditTable.buildKey(encodeUint64(^sequence)) }
