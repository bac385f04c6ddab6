package textfold

import (
	"strings"
	"testing"
)

func TestFoldRemovesOnlyCaseAndAccents(t *testing.T) {
	for text, query := range map[string]string{
		"ΣΤΙΣ": "στις", "νόμος": "ΝΟΜΟΣ", "ARTIŞI": "artışı", "KİRA": "kira", "Hauptstraße": "HAUPTSTRASSE", "Đình": "dinh", "Długa": "DLUGA",
		"Søren": "soren", "Reunión": "REUNION", "ёлка": "ЕЛКА", "شُكْرًا": "شكرا", "שָׁלוֹם": "שלום", "a\u200Bb": "ab", "❤\uFE0F": "❤",
	} {
		if Fold(text) != Fold(query) {
			t.Errorf("%q folds to %q, and %q to %q", text, Fold(text), query, Fold(query))
		}
	}
	for text, query := range map[string]string{"कुल": "कल", "がき": "かき", "が": "か", "กิน": "กน", "мой": "мои", "한": "하"} {
		if strings.Contains(Fold(text), Fold(query)) {
			t.Errorf("%q matches %q", query, text)
		}
	}
}

func TestSameNameKeepsAccentsAndWordBoundaries(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"José  Luis", " JOSE\u0301 luis"}: true, {"Νίκος", "ΝΊΚΟΣ"}: true, {"Işıl", "IŞIL"}: true, {"İpek", "ipek"}: true, {"Weiß", "WEISS"}: true,
		{"Ana\u200B", "ana"}: true, {"José", "Jose"}: false, {"Ann A", "Anna"}: false, {"कुमार", "कमार"}: false, {"Đinh", "Dinh"}: false,
	} {
		if IsSameName(names[0], names[1]) != expected {
			t.Errorf("IsSameName(%q) is %v, expected %v", names, !expected, expected)
		}
	}
}

func TestBlankTextHasNoVisibleCharacter(t *testing.T) {
	for text, expected := range map[string]bool{"": false, "\u200B \u3164\u2800\uFE0F\u0301": false, "\u200Ba": true, "✊": true} {
		if HasVisibleCharacter(text) != expected {
			t.Errorf("HasVisibleCharacter(%q) is %v, expected %v", text, !expected, expected)
		}
	}
}
