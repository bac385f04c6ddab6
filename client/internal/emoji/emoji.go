// Package emoji decides what counts as one reaction. It uses blocks of code points and no Unicode table, so every release agrees.
package emoji

import (
	"regexp"
	"strings"
)

// These follow the grammar of a possible emoji in Unicode Technical Standard 51.
const (
	pictograph = `[©®‼⁉™ℹ\x{2194}-\x{21AA}\x{231A}-\x{23FA}Ⓜ\x{25AA}-\x{27BF}⤴⤵\x{2B05}-\x{2B55}〰〽㊗㊙\x{1F000}-\x{1F1E5}\x{1F200}-\x{1FAFF}]`
	element    = pictograph + `\x{FE0F}?(?:[\x{1F3FB}-\x{1F3FF}]|[\x{E0020}-\x{E007E}]+\x{E007F})?`
	flag       = `[\x{1F1E6}-\x{1F1FF}]{2}`
	keycap     = `[0-9#*]\x{FE0F}?\x{20E3}`
)

var sequence = regexp.MustCompile(`^(?:` + flag + `|` + keycap + `|` + element + `(?:\x{200D}` + element + `)*)$`)

// IsValid reports whether text is exactly one emoji sequence.
func IsValid(text string) bool { return sequence.MatchString(text) }

// Fold removes the variation selectors, which one keyboard adds to an emoji and another omits.
func Fold(text string) string { return strings.ReplaceAll(text, "\uFE0F", "") }
