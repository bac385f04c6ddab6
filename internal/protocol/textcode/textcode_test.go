package textcode

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestDecodeToleratesPasting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payload := rapid.SliceOfN(rapid.Byte(), 0, 60).Draw(t, "payload")
		var pasted strings.Builder
		for _, character := range strings.Split(Encode(Invite, 1, payload), "") {
			pasted.WriteString(rapid.SampledFrom([]string{"", " ", "\r\n", "\t", "\u00a0", "\u200b", "\ufeff", "\u2013"}).Draw(t, "separator"))
			pasted.WriteString(rapid.SampledFrom([]string{character, strings.ToUpper(character)}).Draw(t, "character"))
		}
		if decoded, err := Decode(Invite, 1, pasted.String()+"\n"); err != nil || !bytes.Equal(decoded, payload) {
			t.Fatalf("Decode = %x, %v; expected %x", decoded, err, payload)
		}
	})
}

func TestDecodeFindsCodeInText(t *testing.T) {
	payload := []byte("sixteen byte key")
	code, link := Encode(Invite, 1, payload), Encode(GroupLink, 1, payload)
	for _, template := range []string{
		`"CODE"`, "“CODE”", "<CODE>", "[CODE](CODE)", "`CODE`", "CODE.", "**CODE**", "¿Usaste CODE?", "代码是CODE。",
		"https://chat.example/?text=Invite%3A%20CODE%20Thanks", "100% sure: https://chat.example/?u=a%2520CODE%250Ab",
		"Your Hush invite: CODE and it expires in 10 days", "Join with CODE then paste " + link, link + "\nCODE",
		"> " + code[:30] + "\r\n> " + code[30:] + "\r\n> See you",
	} {
		if decoded, err := Decode(Invite, 1, strings.ReplaceAll(template, "CODE", code)); err != nil || !bytes.Equal(decoded, payload) {
			t.Errorf("%q: Decode = %x, %v; expected %x", template, decoded, err, payload)
		}
	}
	if kinds := ListKinds("My Hush contact gave me " + code + " and " + link); !slices.Equal(kinds, []Kind{GroupLink, Invite}) {
		t.Errorf("ListKinds = %v, expected group and invite", kinds)
	}
}

func TestDecodeDetectsEverySubstitutionAndTruncation(t *testing.T) {
	code := Encode(Invite, 1, []byte("sixteen byte key"))
	for index := range code {
		if _, err := Decode(Invite, 1, code[:index]); err == nil {
			t.Errorf("accepted the first %d characters", index)
		}
		for _, character := range "abcdefghijklmnopqrstuvwxyz0123456789" {
			altered := code[:index] + string(character) + code[index+1:]
			if _, err := Decode(Invite, 1, altered); err == nil && altered != code {
				t.Errorf("accepted %q at index %d", character, index)
			}
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	contactLink := Encode(ContactLink, 1, []byte("payload"))
	for expected, text := range map[string]string{
		"this is a contact link, not an invite code": contactLink,
		"mistyped character":                         strings.Replace(contactLink, "contact", "invite", 1),
		`does not contain "hush-invite-"`:            "hello",
		"paste only one":                             Encode(Invite, 1, []byte{1}) + " or " + Encode(Invite, 1, []byte{2}),
		"of version 2":                               Encode(Invite, 2, nil),
		"the limit is":                               strings.Repeat("a", MaxTextSize+1),
	} {
		if _, err := Decode(Invite, 1, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	separatorPattern := regexp.MustCompile(`[^a-z0-9]`)
	f.Add(Encode(Invite, 1, []byte("payload")))
	f.Fuzz(func(t *testing.T, text string) {
		payload, err := Decode(Invite, 1, text)
		normalizeText := func(text string) string { return separatorPattern.ReplaceAllString(strings.ToLower(text), "") }
		if err == nil && !strings.Contains(normalizeText(text), normalizeText(Encode(Invite, 1, payload))) {
			t.Fatalf("accepted the non-canonical code %q", text)
		}
	})
}
