package membercli

import (
	"strings"
	"testing"
)

func TestSelectMember(t *testing.T) {
	buildFingerprint := func(letter string) string { return strings.Repeat(letter+"2", 16) }
	const longName = "María Fernanda González Rodríguez Jr"
	known := []namedMember{
		{buildFingerprint("a"), longName},
		{buildFingerprint("b"), "Steward"},
		{buildFingerprint("b"), "Steward"},
		{buildFingerprint("c"), "Tenant"},
		{buildFingerprint("d"), "tenant"},
		{buildFingerprint("e"), buildFingerprint("g")},
		{buildFingerprint("f"), buildFingerprint("y")},
		{buildFingerprint("g"), ""},
	}
	for typed, expected := range map[string]string{
		longName:                   buildFingerprint("a"),
		" STEWARD ":                buildFingerprint("b"),
		buildFingerprint("g"):      buildFingerprint("g"),
		strings.Repeat("Z2Z2 ", 8): buildFingerprint("z"),
		"Stéward":                  "",
		"Stew ard":                 "",
		"Tenant":                   "",
		buildFingerprint("y"):      "",
		"María Fernanda González Rodríguez Sr": "",
		"": "",
	} {
		if fingerprint, err := selectMember(known, typed); fingerprint != expected || (err == nil) != (expected != "") {
			t.Errorf("selectMember(%q) returned %q and %v, expected %q", typed, fingerprint, err, expected)
		}
	}
}
