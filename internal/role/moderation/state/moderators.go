package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/protocol/hushpb"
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

// ResolveModeratorName returns the one stored name that differs from name only in letter case, Unicode
// normalization form or formatting characters. If there is none, or there are several, it returns name.
func (v *View) ResolveModeratorName(name string) string {
	matches := slices.DeleteFunc(v.ListModerators(), func(stored *hushpb.Moderator) bool {
		return !textfold.IsSameName(stored.Name, name)
	})
	if len(matches) != 1 {
		return name
	}
	return matches[0].Name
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
	if prefix := buildInviterPrefix(command.Moderator); t.command.Version >= 5 { // These rows are a revoked credential's.
		t.deleteRange(prefix, computePrefixEnd(prefix))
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
	t.deleteModerator(key, name)
	t.recordRevocation(key, 0)
	return nil
}

func (t *transaction) deleteModerator(key []byte, name string) {
	t.deleteKey(key)
	t.deleteKey(buildClaimKey(name))
	t.appendAudit(&hushpb.AuditEntry{Action: "revoke_moderator", Target: name})
}

// ListAudit returns a page of the audit log as viewer sees it, newest first. A page token is the
// complement of a sequence number in viewer's numbering.
func (v *View) ListAudit(viewer *hushpb.Moderator, page *hushpb.Page) *hushpb.ListAuditResponse {
	var token [8]byte
	copy(token[:], page.Token)
	hidden := v.listHiddenSequences(viewer)
	first := hidden.convertToStored(min(^binary.BigEndian.Uint64(token[:]), v.Totals.LastAuditSequence))
	page = &hushpb.Page{Size: page.Size, Token: encodeUint64(^first)}
	entries, nextToken := readPage(v, auditTable.buildKey(), page, func(value []byte) *hushpb.AuditEntry {
		entry := decode[hushpb.AuditEntry](v, value)
		if isSelf(viewer, entry.Member) {
			return nil
		}
		entry.Sequence = hidden.convertToVisible(entry.Sequence)
		return entry
	})
	if nextToken != nil {
		nextToken = encodeUint64(^hidden.convertToVisible(^binary.BigEndian.Uint64(nextToken)))
	}
	return &hushpb.ListAuditResponse{Entries: entries, NextPageToken: nextToken}
}

func (t *transaction) appendAudit(entry *hushpb.AuditEntry) (sequence uint64) {
	t.Totals.LastAuditSequence++
	entry.Sequence, entry.UnixMs, entry.Moderator = t.Totals.LastAuditSequence, t.command.UnixMs, t.command.Moderator.GetName()
	entry.Senior = t.command.Version >= 2 && t.command.Moderator.GetSenior()
	entry.HasRole = t.command.Version >= 3 && t.command.Moderator != nil
	t.putMessage(buildAuditKey(entry.Sequence), entry)
	if entry.Member != "" {
		t.putBytes(append(buildMemberAuditPrefix(entry.Member), encodeUint64(entry.Sequence)...), nil)
	}
	return entry.Sequence
}

func buildAuditKey(sequence uint64) []byte { return auditTable.buildKey(encodeUint64(^sequence)) }
