package joinlink

import (
	"bytes"
	"errors"
	"net/url"
	"strings"
	"testing"

	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/textcode"
	"hushmarket.example/hush/internal/testutil"
)

var example = Link{
	InviteCode: invite.Code{EntryKey: make([]byte, 32), Secret: invite.Secret{7}, Addresses: []string{"entry.example.org:7401"}}.Encode(),
	GroupLink:  textcode.Encode(textcode.GroupLink, 1, bytes.Repeat([]byte{9}, 116)),
}

func TestParseAcceptsPastedForms(t *testing.T) {
	encoded := testutil.RequireValue(example.Encode("https://hush.group.example.org"))
	var wrapped strings.Builder
	for index, character := range encoded {
		if wrapped.WriteRune(character); index%7 == 6 {
			wrapped.WriteString("\r\n")
		}
	}
	for name, text := range map[string]string{
		"clean": encoded, "bare": testutil.RequireValue(example.Encode("")), "upper case": strings.ToUpper(encoded), "wrapped": wrapped.String(),
		"in a message": "¡Únete! <" + encoded + ">. Gracias", "in a share address": "https://share.example/?u=" + url.QueryEscape(encoded),
		"twice": encoded + " " + encoded,
	} {
		if actual, err := Parse(text); err != nil || actual != example {
			t.Errorf("%s: the link is %v and the error %v, expected %v", name, actual, err, example)
		}
	}
}

func TestParseNamesTheCauseOfARefusal(t *testing.T) {
	encoded := testutil.RequireValue(example.Encode("app.example.org"))
	other := Link{example.InviteCode, textcode.Encode(textcode.GroupLink, 1, []byte{1})}
	for text, expected := range map[string]string{
		example.InviteCode + " " + example.GroupLink:            ErrAbsent.Error(),
		strings.Replace(encoded, "-v1-", "-v2-", 1):             "version 2",
		encoded[:len(encoded)-1]:                                "incomplete or damaged",
		encoded[:strings.Index(encoded, "-hush-group-")]:        "incomplete or damaged",
		encoded + " " + testutil.RequireValue(other.Encode("")): "paste only one",
		encoded + strings.Repeat(" ", textcode.MaxTextSize):     "the limit is",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestEncodePutsBothCodesInTheFragment(t *testing.T) {
	for appURL, expected := range map[string]string{
		" App.Example.org\n": "https://app.example.org/", "HTTPS://app.example.org:8443/?a=b#c": "https://app.example.org:8443/",
		"http://127.0.0.1:7480/":   "http://127.0.0.1:7480/",
		"https://example.org/hush": "", "app.example.org/index.html": "https://app.example.org/",
		"http://app.example.org": "", "ftp://app.example.org": "", "https://": "", "two words": "", "https://user@app.example.org": "",
	} {
		encoded, err := example.Encode(appURL)
		if actual, _, _ := strings.Cut(encoded, "#"); actual != expected || errors.Is(err, ErrMalformedAppURL) != (expected == "") {
			t.Errorf("app URL %q gives %q and the error %v, expected %q", appURL, actual, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testutil.RequireValue(example.Encode("app.example.org")))
	f.Add("hush-join-v2-hush-invite-a")
	f.Fuzz(func(t *testing.T, text string) {
		link, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(testutil.RequireValue(link.Encode("app.example.org"))); err != nil || again != link {
			t.Errorf("the encoded link parses as %v with the error %v, expected %v", again, err, link)
		}
	})
}
