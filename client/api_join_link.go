package client

import (
	"errors"
	"fmt"

	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/joinlink"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// BuildJoinLink combines an invite code of this network and a group link into one link for newcomers, which [Join] and
// [Client.JoinGroup] both accept. With the web app's address as appURL, the link opens that app. Nothing is stored.
func (c *Client) BuildJoinLink(inviteCode, groupLink, appURL string) (string, error) {
	link, err := joinlink.New(inviteCode, groupLink)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrMalformedLink, err)
	}
	if code, _ := invite.ParseCode(link.InviteCode); code.NetworkID != c.env.Network.ID {
		return "", ErrOtherNetwork
	}
	return link.Encode(appURL)
}

// GetLinkOwner returns the fingerprint of the member who made a contact link.
func (c *Client) GetLinkOwner(contactLink string) (string, error) {
	return database.Evaluate(&c.env.DB, func() (string, error) {
		header, err := c.links.ParseLink(textcode.ContactLink, contactLink, new(links.ContactLinkBody))
		return franking.FormatFingerprint(header.MemberKey), err
	})
}

// GetLinkGroup returns the ID of the conversation to which a group link leads. The link may be this member's own.
func (c *Client) GetLinkGroup(groupLink string) (string, error) {
	return database.Evaluate(&c.env.DB, func() (string, error) {
		link, err := c.links.ParseGroupLink(groupLink)
		if err != nil && !errors.Is(err, ErrOwnLink) {
			return "", err
		}
		return link.GroupID.String(), nil
	})
}
