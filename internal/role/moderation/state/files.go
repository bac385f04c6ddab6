package state

// A reported file stays in the mailbox tier's chunk store, as its reporters' copies, and this state holds only their seeds.
// Those chunks expire, so the files of the cases that stay unresolved are retained here. Both end with the case.

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	copySeedTable     table = 'f' // case ID, 0 with a priority token or else 1, report round, seed of a reporter's copy -> ()
	retainedFileTable table = 'u' // case ID, digest -> the rendition

	// MaxRetainedSize bounds the sum of the retained renditions' sizes, in bytes.
	MaxRetainedSize = 4 << 30
)

// recordCopySeed takes the first filing of a reporter.
func (t *transaction) recordCopySeed(c *hushpb.Case, report *hushpb.FiledReport) {
	if c.GetMessage().GetAttachment() == nil {
		return
	}
	rank, seed := byte(1), reportwire.AnswerSecret(report.Reporter.AnswerSecret).DeriveCopySeed()
	if report.Case.Priority > 0 {
		rank = 0
	}
	t.putBytes(copySeedTable.buildKey([]byte(c.Id), []byte{rank}, encodeUint64(report.Reporter.Answer.ReportRound), seed[:]), nil)
}

// ListCopySeeds returns up to count seeds of a case from token on, and the token of those that follow. The first token is nil.
func (v *View) ListCopySeeds(caseID string, token []byte, count int) (seeds []rendition.Seed, nextToken []byte) {
	prefix, nextToken := copySeedTable.buildKey([]byte(caseID)), token
	for key := range v.scanRange(slices.Concat(prefix, token), computePrefixEnd(prefix)) {
		nextToken = append(bytes.Clone(key[len(prefix):]), 0)
		if seeds = append(seeds, rendition.Seed(key[len(key)-len(rendition.Seed{}):])); len(seeds) == count {
			break
		}
	}
	return seeds, nextToken
}

// CaseRendition is the file or the preview of a case.
type CaseRendition struct {
	CaseID string
	franking.Rendition
}

func (r CaseRendition) buildKey() []byte {
	return retainedFileTable.buildKey([]byte(r.CaseID), r.Digest[:])
}

// listRenditions returns the file of c, and then its preview, if it has those.
func listRenditions(c *hushpb.Case) (renditions []CaseRendition) {
	attachment := c.GetMessage().GetAttachment()
	for _, described := range []*hushpb.ReportedRendition{attachment.GetFile(), attachment.GetPreview()} {
		if described != nil {
			parsed := franking.Rendition{Type: franking.MediaType(described.Type), Size: described.Size, Digest: [32]byte(described.Digest)}
			renditions = append(renditions, CaseRendition{c.Id, parsed})
		}
	}
	return renditions
}

// FindRendition returns the rendition that request names.
func (v *View) FindRendition(viewer *hushpb.Moderator, request *hushpb.GetCaseFileRequest) (CaseRendition, error) {
	found, err := v.findVisibleCase(viewer, request.Id)
	switch renditions := listRenditions(found); {
	case err != nil:
		return CaseRendition{}, err
	case len(renditions) == 0:
		return CaseRendition{}, status.Errorf(codes.FailedPrecondition, "case %s has no attachment", request.Id)
	case !request.IsPreview:
		return renditions[0], nil
	case len(renditions) == 1:
		return CaseRendition{}, status.Errorf(codes.FailedPrecondition, "the attachment of case %s has no preview", request.Id)
	default:
		return renditions[1], nil
	}
}

// GetRetainedFile returns nil unless described is retained.
func (v *View) GetRetainedFile(described CaseRendition) []byte {
	// A sender can give the file and the preview one digest, and different sizes.
	if plaintext := v.getBytes(described.buildKey()); described.Matches(plaintext) {
		return plaintext
	}
	return nil
}

func (v *View) isRetained(described CaseRendition) bool {
	for range v.reader.Scan(described.buildKey(), append(described.buildKey(), 0)) {
		return true
	}
	return false
}

// ListUnretainedRenditions returns the renditions that are not retained, of the unresolved cases that were due before unixMs.
func (v *View) ListUnretainedRenditions(unixMs uint64) (missing []CaseRendition) {
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen} {
		for _, value := range v.scanRange(buildTimePrefix(state, 0), buildTimePrefix(state, unixMs)) {
			missing = append(missing, slices.DeleteFunc(listRenditions(decode[hushpb.Case](v, value)), v.isRetained)...)
		}
	}
	return missing
}

// retainFile ignores a file that is retained, that is not its case's, or that would exceed MaxRetainedSize.
func (t *transaction) retainFile(command *hushpb.ModerationCommand_RetainFile) {
	for _, described := range listRenditions(t.findCase(command.CaseId)) {
		if described.Matches(command.Data) && !t.isRetained(described) && t.Totals.RetainedSize+uint64(described.Size) <= MaxRetainedSize {
			t.putBytes(described.buildKey(), command.Data)
			t.Totals.RetainedSize += uint64(described.Size)
		}
	}
}

// deleteFiles accompanies the deletion of closed.
func (t *transaction) deleteFiles(closed *hushpb.Case) {
	if closed.Message.GetAttachment() == nil {
		return
	}
	for _, described := range listRenditions(closed) {
		t.Totals.RetainedSize -= uint64(len(t.getBytes(described.buildKey())))
		t.deleteKey(described.buildKey())
	}
	prefix := copySeedTable.buildKey([]byte(closed.Id))
	t.deleteRange(prefix, computePrefixEnd(prefix))
}
