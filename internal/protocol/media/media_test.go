package media_test

import (
	"bytes"
	"errors"
	"image"
	"image/jpeg"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/media"
	"hushmarket.example/hush/internal/testutil"
)

func encodeJPEG(width, height int) []byte {
	var encoded bytes.Buffer
	pixels := image.NewGray(image.Rect(0, 0, width, height))
	for index := range pixels.Pix {
		pixels.Pix[index] = byte(index * index)
	}
	testutil.PanicOnError(jpeg.Encode(&encoded, pixels, nil))
	return encoded.Bytes()
}

func TestParseJPEGRemovesAllMetadata(t *testing.T) {
	clean := encodeJPEG(40, 30)
	exif, comment := []byte("\xff\xe1\x00\x0bExif\x00\x00GPS"), []byte("\xff\xfe\x00\x05Ana")
	for name, tagged := range map[string][]byte{
		"Exif":                   slices.Concat(clean[:2], exif, clean[2:]),
		"comment after the scan": slices.Concat(clean[:len(clean)-2], comment, clean[len(clean)-2:]),
		"appended file":          slices.Concat(clean, clean),
	} {
		photo, err := media.ParseJPEG(tagged)
		if err != nil || !bytes.Equal(photo.Stripped, clean) || photo.Width != 40 || photo.Height != 30 {
			t.Errorf("%s: got %d bytes of %d by %d pixels, and %v", name, len(photo.Stripped), photo.Width, photo.Height, err)
		}
		if err := media.CheckRendition(franking.MediaJPEG, tagged); !errors.Is(err, media.ErrInvalid) {
			t.Errorf("%s: error = %v, expected ErrInvalid", name, err)
		}
	}
}

func TestCheckRenditionJudgesByContent(t *testing.T) {
	photo := encodeJPEG(media.MaxPhotoSide, 8)
	frame := photo[bytes.Index(photo, []byte{0xff, 0xc0}):][:13]
	scan := photo[bytes.Index(photo, []byte{0xff, 0xda}) : len(photo)-2]
	for name, tested := range map[string]struct {
		mediaType franking.MediaType
		plaintext []byte
		isValid   bool
	}{
		"photo":              {franking.MediaJPEG, photo, true},
		"markup as a photo":  {franking.MediaJPEG, []byte("<svg onload=alert(1)>"), false},
		"truncated photo":    {franking.MediaJPEG, photo[:len(photo)-1], false},
		"too wide":           {franking.MediaJPEG, encodeJPEG(media.MaxPhotoSide+1, 8), false},
		"too high":           {franking.MediaJPEG, encodeJPEG(8, media.MaxPhotoSide+1), false},
		"two frames":         {franking.MediaJPEG, slices.Concat(photo[:2], frame, photo[2:]), false},
		"no scan":            {franking.MediaJPEG, slices.Concat(photo[:2], frame, photo[len(photo)-2:]), false},
		"too many scans":     {franking.MediaJPEG, slices.Concat(photo[:len(photo)-2], bytes.Repeat(scan, 32), photo[len(photo)-2:]), false},
		"Ogg":                {franking.MediaOggAudio, []byte("OggS\x00\x02"), true},
		"WebM":               {franking.MediaWebMAudio, []byte("\x1a\x45\xdf\xa3\x9f"), true},
		"MP4":                {franking.MediaMP4Audio, []byte("\x00\x00\x00\x1cftypM4A "), true},
		"Ogg as WebM":        {franking.MediaWebMAudio, []byte("OggS\x00\x02"), false},
		"playlist as audio":  {franking.MediaMP4Audio, []byte("#EXTM3U\nhttps://example.com/a"), false},
		"markup as any file": {franking.MediaOther, []byte("<html>"), true},
	} {
		if err := media.CheckRendition(tested.mediaType, tested.plaintext); (err == nil) != tested.isValid {
			t.Errorf("%s: error = %v, expected validity %t", name, err, tested.isValid)
		}
	}
}

func FuzzParseJPEG(f *testing.F) {
	f.Add(encodeJPEG(9, 9))
	f.Add([]byte("\xff\xd8\xff\xe1\x00\x02\xff\xd9"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		photo, err := media.ParseJPEG(encoded)
		if err != nil {
			return
		}
		if err := media.CheckRendition(franking.MediaJPEG, photo.Stripped); err != nil {
			t.Fatalf("the stripped file is refused: %v", err)
		}
		config, err := jpeg.DecodeConfig(bytes.NewReader(photo.Stripped))
		if err == nil && (config.Width != photo.Width || config.Height != photo.Height) {
			t.Fatalf("a decoder finds %d by %d pixels, expected %d by %d", config.Width, config.Height, photo.Width, photo.Height)
		}
	})
}

var sanitizedNames = map[string]string{
	"Aviso de desalojo (año 2).pdf": "Aviso de desalojo (año 2).pdf",
	"../../.ssh/authorized_keys":    "authorized_keys",
	`..\..\a.bat`:                   "a.bat",
	"C:a":                           "C_a",
	"..":                            "file",
	"a/":                            "file",
	".bashrc":                       "bashrc",
	"-rf":                           "rf",
	"NUL.txt":                       "_NUL.txt",
	"a\u202efdp.exe":                "a_fdp.exe",
	"a.pdf \u00a0   .exe. ":         "a.pdf .exe",
	"a\x00\x1b[2J\xff\n":            "a__[2J__",

	strings.Repeat("é", 125) + ".pdf": strings.Repeat("é", 97) + ".pdf",

	"Lease" + strings.Repeat("x", 300) + ".pdf": "Lease" + strings.Repeat("x", 190) + ".pdf",
}

func TestSanitizeName(t *testing.T) {
	for name, expected := range sanitizedNames {
		if actual := media.SanitizeName(name, franking.MediaOther); actual != expected {
			t.Errorf("SanitizeName(%q) = %q, expected %q", name, actual, expected)
		}
	}
	for name, expected := range map[string]string{"": "file.jpg", "a.html": "a.jpg", "con.png": "_con.jpg", "a": "a.jpg"} {
		if actual := media.SanitizeName(name, franking.MediaJPEG); actual != expected {
			t.Errorf("the photo name %q gives %q, expected %q", name, actual, expected)
		}
	}
}

func FuzzSanitizeName(f *testing.F) {
	for name := range sanitizedNames {
		f.Add(name, uint8(len(name)%5))
	}
	f.Fuzz(func(t *testing.T, name string, mediaType uint8) {
		sanitized := media.SanitizeName(name, franking.MediaType(mediaType))
		if !filepath.IsLocal(sanitized) || strings.ContainsAny(sanitized, "/\\:\x00") || sanitized[0] == '.' ||
			len(sanitized) > franking.MaxNameSize || !utf8.ValidString(sanitized) {
			t.Fatalf("SanitizeName(%q) = %q", name, sanitized)
		}
	})
}

func FuzzDetectAudioType(f *testing.F) {
	for _, signature := range []string{"OggS\x00", "\x1a\x45\xdf\xa3", "\x00\x00\x00\x18ftypM4A ", "<svg"} {
		f.Add([]byte(signature))
	}
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		detected := media.DetectAudioType(plaintext)
		for _, claimed := range []franking.MediaType{franking.MediaOggAudio, franking.MediaWebMAudio, franking.MediaMP4Audio} {
			if err := media.CheckRendition(claimed, plaintext); (err == nil) != (claimed == detected) {
				t.Errorf("a file of type %s has the error %v as %s", detected, err, claimed)
			}
		}
	})
}
