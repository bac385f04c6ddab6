package memberapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui/apicall"
)

// fileHeader precedes the preview and the file in the body of sendFile.
type fileHeader struct {
	ConversationID string `json:"conversation_id"`
	Name           string `json:"name"`
	Caption        string `json:"text"`
	ReplyTo        string `json:"reply_to"`
	Placeholder    []byte `json:"placeholder"`
	PreviewSize    uint16 `json:"preview_size"`
	DurationMs     uint32 `json:"duration_ms"`
}

func (a *API) sendFile(_ context.Context, body io.Reader) (any, error) {
	header, file, err := readFileCall(body)
	if err != nil {
		return nil, err
	}
	member, err := a.getUnlockedMember()
	if err != nil {
		return nil, err
	}
	return member.SendFile(header.ConversationID, file, header.Caption, header.ReplyTo)
}

// readFileCall cuts a file off after one byte more than the client accepts.
func readFileCall(body io.Reader) (header fileHeader, file client.PreparedFile, err error) {
	rest, err := apicall.ReadLeadingArguments(body, &header)
	if err != nil {
		return header, file, err
	}
	file = client.PreparedFile{Name: header.Name, Placeholder: header.Placeholder}
	file.Duration = time.Duration(header.DurationMs) * time.Millisecond
	if header.PreviewSize > 0 {
		file.Preview = make([]byte, header.PreviewSize)
		if _, err := io.ReadFull(rest, file.Preview); err != nil {
			return header, file, fmt.Errorf("%w: reading a preview of %d bytes: %w", client.ErrInvalidArgument, header.PreviewSize, err)
		}
	}
	file.Data, err = io.ReadAll(io.LimitReader(rest, client.MaxFileSize+1))
	return header, file, err
}

// forwardMessage sends the version of a message that the page has shown.
func forwardMessage(c call) (any, error) {
	message, err := c.ForwardMessage(client.Forward{
		MessageID: c.ID, EditID: c.EditID, ConversationID: c.ConversationID, Preview: c.PhotoPreview, Placeholder: c.Placeholder,
	})
	if errors.Is(err, client.ErrMessageChanged) {
		err = apicall.NewError("message_changed", err)
	}
	return message, err
}
