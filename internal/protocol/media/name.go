package media

import (
	"regexp"
	"strings"
	"unicode"

	"hushmarket.example/hush/franking"
)

// maxNameSize leaves room for an extension within the 255 bytes of a file system's name.
const maxNameSize = 200

// keptSuffixSize is the number of bytes that a longer name keeps of its end.
const keptSuffixSize = 32

// deviceNamePattern matches the names that Windows resolves to a device in every directory.
var deviceNamePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)

var extensions = map[franking.MediaType]string{
	franking.MediaJPEG: ".jpg", franking.MediaOggAudio: ".ogg", franking.MediaWebMAudio: ".webm", franking.MediaMP4Audio: ".m4a",
}

// SanitizeName returns the name under which to show and save a file of mediaType: one visible path element, which is valid
// on Linux, macOS and Windows, is no option, and has no character that hides its extension. A photo or a voice note gets the
// extension of its type, so that no other program opens it.
func SanitizeName(name string, mediaType franking.MediaType) string {
	name = strings.Map(func(character rune) rune {
		if !unicode.IsGraphic(character) || character == unicode.ReplacementChar || strings.ContainsRune(`<>:"|?*`, character) {
			return '_'
		}
		return character
	}, name[strings.LastIndexAny(name, `/\`)+1:])
	name = strings.Join(strings.Fields(name), " ")
	extension := extensions[mediaType]
	if index := strings.LastIndexByte(name, '.'); index >= 0 && extension != "" {
		name = name[:index]
	}
	if excessSize := len(name) - maxNameSize + 1; excessSize > 0 { // The start tells a reader what it is, and the end how to open it.
		endIndex := len(name) - keptSuffixSize
		name = strings.ToValidUTF8(name[:endIndex-excessSize], "") + strings.ToValidUTF8(name[endIndex:], "")
	}
	switch name = strings.TrimRight(strings.TrimLeft(name, ".-~ "), ". "); {
	case name == "":
		name = "file"
	case deviceNamePattern.MatchString(name):
		name = "_" + name
	}
	return name + extension
}
