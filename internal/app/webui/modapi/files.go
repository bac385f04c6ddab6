package modapi

import (
	"net/http"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/media"
)

// caseFile is a hushpb.CaseFile whose claimed type has been checked.
type caseFile struct {
	Data []byte `json:"data"`
	// CheckedType is the MIME type under which the page may display Data, or empty.
	CheckedType        string `json:"checked_type"`
	WrongCopyCount     uint32 `json:"wrong_copy_count"`
	IsShardUnavailable bool   `json:"is_shard_unavailable"`
}

// newFileMethod applies the check that a member's client does, so that the console displays exactly what a member was shown.
func newFileMethod(console hushrpc.ModerationConsoleV2Client) webui.Method {
	return func(request *http.Request) (any, error) {
		file, err := callWithArguments(request, console.GetCaseFile)
		if err != nil {
			return nil, convertStatus(err)
		}
		checked := caseFile{Data: file.Data, WrongCopyCount: file.WrongCopyCount, IsShardUnavailable: file.IsShardUnavailable}
		claimed := franking.MediaType(file.Type)
		if (claimed == franking.MediaJPEG || claimed.IsAudio()) && media.CheckRendition(claimed, file.Data) == nil {
			checked.CheckedType = claimed.String()
		}
		return checked, nil
	}
}
