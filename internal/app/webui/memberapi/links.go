package memberapi

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui/apicall"
	"hushmarket.example/hush/internal/app/webui/qrpath"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/joinlink"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// sendRequest takes any kind of link, so that the member need not know which one they hold.
func sendRequest(c call) (any, error) {
	if _, err := joinlink.Parse(c.Link); err != nil && !errors.Is(err, joinlink.ErrAbsent) {
		return nil, apicall.NewError("malformed_join_link", err)
	}
	if kinds := textcode.ListKinds(c.Link); slices.Contains(kinds, textcode.GroupLink) {
		if slices.Contains(kinds, textcode.ContactLink) {
			return nil, fmt.Errorf("%w: the text contains a contact link and a group link", client.ErrMalformedLink)
		}
		return c.JoinGroup(c.Link, c.Name, c.Text)
	}
	return c.AddContact(c.Link, c.Name, c.Text)
}

// findLinkOwner returns the fingerprint in a contact link, or "" for any other text, whose fault sendRequest names.
func findLinkOwner(c call) (any, error) {
	if owner, err := c.GetLinkOwner(c.Link); err == nil {
		return owner, nil
	}
	return "", nil
}

// findLinkGroup returns the ID of a group link's group, or "" for any other text.
func findLinkGroup(c call) (any, error) {
	if groupID, err := c.GetLinkGroup(c.Link); err == nil {
		return groupID, nil
	}
	return "", nil
}

func buildJoinLink(c call) (any, error) {
	code, err := invite.ParseCode(c.InviteCode)
	if err != nil {
		return nil, apicall.NewError("malformed_invite", err)
	}
	if strings.TrimSpace(c.AppURL) != "" && len(code.WebSocketURLs) == 0 {
		return nil, session.ErrNoBrowserAccess
	}
	return c.BuildJoinLink(c.InviteCode, c.Link, c.AppURL)
}

// encodeQRCode returns the dark modules as an SVG path.
func encodeQRCode(c call) (any, error) {
	code, err := qrpath.Encode(c.Link)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrLimitExceeded, err)
	}
	return code, nil
}
