package textcode

import (
	"bytes"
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
		`does not start with "hush-invite-"`:         "hello",
		"of version 2":                               Encode(Invite, 2, nil),
		"the limit is":                               strings.Repeat("a", MaxTextSize+1),
	} {
		if _, err := Decode(Invite, 1, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(Invite, 1, []byte("payload")))
	f.Fuzz(func(t *testing.T, text string) {
		payload, err := Decode(Invite, 1, text)
		if _, encoded := splitCode(text); err == nil && Encode(Invite, 1, payload) != "hush-invite-"+encoded {
			t.Fatalf("accepted the non-canonical code %q", text)
		}
	})
}
