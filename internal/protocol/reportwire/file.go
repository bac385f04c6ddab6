package reportwire

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An exported report of version 1 is the encoded report alone. Version 2 is
// version (1) || size of the attachments (2) || attachments || encoded report.
const (
	fileVersion    = 2
	fileHeaderSize = 1 + attachmentsHeaderSize
	// MaxFileSize bounds an exported report of either version.
	MaxFileSize = fileHeaderSize + MaxAttachmentsSize + franking.MaxReportSize
)

// EncodeAttachments omits the directory if the result would exceed MaxAttachmentsSize.
func EncodeAttachments(attachments *hushpb.ReportAttachments) []byte {
	if encoded := hushpb.Marshal(attachments); len(encoded) <= MaxAttachmentsSize {
		return encoded
	}
	return hushpb.Marshal(&hushpb.ReportAttachments{
		KeysId: attachments.KeysId, Token: attachments.Token, Verdict: attachments.Verdict, IsFollowUp: attachments.IsFollowUp,
	})
}

// EncodeFile returns an exported report. It has version 1 if attachments names no keys.
func EncodeFile(report []byte, attachments *hushpb.ReportAttachments) []byte {
	if attachments.GetKeysId() == 0 {
		return report
	}
	return slices.Concat([]byte{fileVersion}, frameAttachments(EncodeAttachments(attachments)), report)
}

// ParseFile returns anything but a well-formed file of version 2 as the report itself, without attachments.
func ParseFile(file []byte) (report []byte, attachments *hushpb.ReportAttachments) {
	if len(file) < fileHeaderSize || file[0] != fileVersion {
		return file, nil
	}
	end := fileHeaderSize + int(binary.BigEndian.Uint16(file[1:]))
	if end > min(len(file), fileHeaderSize+MaxAttachmentsSize) {
		return file, nil
	}
	attachments, err := hushpb.Unmarshal[hushpb.ReportAttachments](file[fileHeaderSize:end])
	if err != nil || attachments.KeysId == 0 ||
		!hushpb.IsExactEncoding(file[fileHeaderSize:end], &hushpb.ReportAttachments{KeysId: attachments.KeysId, Directory: attachments.Directory}) {
		return file, nil
	}
	return file[end:], attachments
}

// HasInvalidDirectory reports whether a file's attachments hold a directory that moderation has not signed, or one without the named keys.
func HasInvalidDirectory(network *directory.Network, attachments *hushpb.ReportAttachments) bool {
	if attachments.GetDirectory() == nil {
		return false
	}
	keys, err := network.ParseDirectory(attachments.Directory)
	return err != nil || ComputeKeysID(keys) != attachments.KeysId
}
