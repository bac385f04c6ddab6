package modapi

import (
	"encoding/json"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/app/webui/apicall"
	"hushmarket.example/hush/internal/app/webui/qrpath"
	"hushmarket.example/hush/internal/protocol/joinlink"
)

type flyerLink struct {
	Link   string      `json:"link"`
	QRCode qrpath.Code `json:"qr_code"`
}

// buildFlyerLink calls no server, so moderation never learns the group's link.
func buildFlyerLink(request *http.Request) (any, error) {
	var arguments struct {
		Invite    string `json:"invite"`
		GroupLink string `json:"group_link"`
		AppURL    string `json:"app_url"`
	}
	if err := apicall.ReadArguments(request.Body, func(body []byte) error { return json.Unmarshal(body, &arguments) }); err != nil {
		return nil, err
	}
	var built flyerLink
	link, err := joinlink.NewForInvite(arguments.Invite)
	if err == nil && strings.TrimSpace(arguments.GroupLink) != "" {
		link, err = joinlink.New(arguments.Invite, arguments.GroupLink)
	}
	if err == nil {
		built.Link, err = link.Encode(arguments.AppURL)
	}
	if err == nil {
		built.QRCode, err = qrpath.Encode(built.Link)
	}
	if err != nil {
		return nil, apicall.NewError(codes.InvalidArgument.String(), err)
	}
	return built, nil
}
