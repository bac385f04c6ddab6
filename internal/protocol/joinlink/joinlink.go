// Package joinlink is the one link with which a newcomer joins a network and asks to join a group.
//
//	link = [app URL "#"] "hush-join-v1-" invite code "-" group link
//
// Both parts are text codes with their own versions and checksums, so whatever accepts one of them accepts a join link. They are in the
// URL's fragment, which a browser does not send. Parsing has the tolerance of package textcode, and no error contains a code.
package joinlink

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/textcode"
)

const (
	version       = "1"
	maxAppURLSize = 256
)

var (
	// ErrAbsent means that a text contains no join link. It may contain other codes.
	ErrAbsent = errors.New("this is not a join link: it does not contain \"hush-join-\"")
	// ErrMalformedAppURL is the error of [Link.Encode].
	ErrMalformedAppURL = errors.New("the web app's address must be like https://app.example.org, without a path")

	// markerPattern matches in the output of textcode.Normalize. Its suffix keeps a host name or a sentence from matching.
	markerPattern = regexp.MustCompile(`hushjoinv([0-9]{1,3})hush`)
)

// Link holds the two codes, in their canonical forms.
type Link struct{ InviteCode, GroupLink string }

// New takes the codes from any texts that contain them.
func New(inviteText, groupText string) (link Link, err error) {
	if link, err = NewForInvite(inviteText); err != nil {
		return Link{}, err
	}
	if link.GroupLink, err = textcode.Extract(textcode.GroupLink, groupText); err != nil {
		return Link{}, err
	}
	return link, nil
}

// NewForInvite returns a Link without a group. Its encoding holds the invite code alone, and so is no join link for [Parse].
func NewForInvite(inviteText string) (Link, error) {
	code, err := invite.ParseCode(inviteText)
	if err != nil {
		return Link{}, err
	}
	return Link{InviteCode: code.Encode()}, nil
}

// Parse finds a join link anywhere in text.
func Parse(text string) (Link, error) {
	markers := markerPattern.FindAllStringSubmatch(textcode.Normalize(text), -1)
	if markers == nil {
		return Link{}, ErrAbsent
	}
	for _, marker := range markers {
		if marker[1] != version {
			return Link{}, fmt.Errorf("this is a join link of version %s, and this program reads version %s", marker[1], version)
		}
	}
	link, err := New(text, text)
	if err != nil {
		return Link{}, fmt.Errorf("this join link is incomplete or damaged: %w", err)
	}
	return link, nil
}

// Encode returns a URL that opens the web app at appURL. If that is empty, the result can only be pasted or scanned in Hush.
func (l Link) Encode(appURL string) (string, error) {
	fragment := "hush-join-v" + version + "-" + l.InviteCode + "-" + l.GroupLink
	if l.GroupLink == "" {
		fragment = l.InviteCode
	}
	if appURL = strings.TrimSpace(appURL); appURL == "" {
		return fragment, nil
	}
	if !strings.Contains(appURL, "://") {
		appURL = "https://" + appURL
	}
	parsed, err := url.Parse(appURL)
	if err != nil || len(appURL) > maxAppURLSize || parsed.Hostname() == "" || parsed.User != nil {
		return "", ErrMalformedAppURL
	}
	// The app runs only at the root of a host. Dropping a path would hand the fragment to whatever page is there.
	if parsed.Path != "" && parsed.Path != "/" && parsed.Path != "/index.html" {
		return "", ErrMalformedAppURL
	}
	// Without TLS, the network could replace the app, which reads the fragment.
	if isLoopback := parsed.Hostname() == "127.0.0.1" || parsed.Hostname() == "localhost"; parsed.Scheme != "https" &&
		(parsed.Scheme != "http" || !isLoopback) {
		return "", ErrMalformedAppURL
	}
	return (&url.URL{Scheme: parsed.Scheme, Host: strings.ToLower(parsed.Host), Path: "/", Fragment: fragment}).String(), nil
}
