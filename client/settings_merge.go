package client

import (
	"encoding/binary"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/store"
)

// mergeSettings keeps another copy's later changes, which round stored, for applySettings.
func (t *settingTable) mergeSettings(others []setting, round uint64) {
	for _, other := range others {
		if other.Key == "" {
			continue
		}
		switch settingKind(other.Key[0]) {
		case settingReadMark:
			t.mergeReadMark(&t.profile.OtherReadMarks, other)
		case settingDeclinedMark:
			t.mergeReadMark(&t.profile.DeclinedMarks, other)
		case settingReportSeries:
			if id := []byte(other.Key[1:]); len(id) == 8 && !other.IsDeleted {
				t.profile.addReportSeries(t.network, binary.BigEndian.Uint64(id), t.clock.getFirstLiveRound(t.clock.IndexRound))
				t.db.SaveRecord(&t.profile)
			}
		case settingBlockList:
			t.mergeBlockList(other, round)
		case settingSuccessor:
			t.mergeSuccessorSetting(other, round)
		case settingContact:
			t.mergeSetting(other, round)
			t.mergeSetting(deriveLocalNameSetting(other), round)
		default:
			t.mergeSetting(other, round)
		}
	}
}

// deriveLocalNameSetting returns the settingLocalName that a settingContact implies.
func deriveLocalNameSetting(contact setting) setting {
	var value contactSetting
	isListed := !contact.IsDeleted && store.Decode(contact.Value, &value) == nil && value.State != conversationDismissed
	return setting{Key: settingLocalName.buildKey([]byte(contact.Key[1:])), Value: store.Encode(value.Name), IsDeleted: !isListed, ChangedMs: contact.ChangedMs}
}

func (t *settingTable) mergeSetting(other setting, round uint64) {
	own, kind := t.byKey[other.Key], settingKind(other.Key[0])
	if own != nil && own.Setting.IsDeleted && own.Setting.ChangedMs > other.ChangedMs {
		other = convertToFormerContact(other, own.Setting.ChangedMs)
	}
	if own != nil && own.Setting.ChangedMs > other.ChangedMs {
		t.mergeEarlierSetting(own, other, nil)
		return
	}
	merged := &settingRecord{Setting: other, LoggedRound: max(round, 1), IsUnapplied: true}
	if own != nil {
		if merged.OwnValue, merged.IsEnded = own.getOwnValue(), own.IsEnded; other.IsDeleted {
			merged.Setting.Value = own.Setting.Value
		}
		if kind == settingContact {
			merged.EndedTimers = appendEndedTimer(own.EndedTimers, own.Setting, merged.Setting)
		}
	}
	t.putSetting(merged)
}

// mergeEarlierSetting keeps the parts of other that own, a later change, did not replace.
func (t *settingTable) mergeEarlierSetting(own *settingRecord, other setting, endedTimers []endedTimer) {
	switch kind, id := settingKind(other.Key[0]), other.Key[1:]; {
	case kind == settingBlock:
		t.mergeEarlierBlocks(own, other)
	case kind == settingContact && !own.IsUnapplied:
		t.mergeContactFields(other, endedTimers)
	case kind == settingLink && other.IsDeleted && len(id) == len(identifier{}):
		if link := t.links.byID[identifier([]byte(id))]; link != nil && link.IsRevoked { // The first revocation counts.
			link.RevokedRound = min(link.RevokedRound, t.network.RoundAt(time.UnixMilli(other.ChangedMs)))
			t.db.SaveRecord(link)
		}
	}
}

// appendEndedTimer appends the timer of previous if next has changed it. Both are a settingContact.
func appendEndedTimer(timers []endedTimer, previous, next setting) []endedTimer {
	var before, after contactSetting
	if store.Decode(previous.Value, &before) != nil || store.Decode(next.Value, &after) != nil || before.OwnTimerSeconds == 0 ||
		before.OwnTimerSeconds == after.OwnTimerSeconds && before.OwnTimerRound >= after.OwnTimerRound {
		return timers
	}
	return append(timers, endedTimer{Seconds: before.OwnTimerSeconds, FirstRound: before.OwnTimerRound, EndRound: after.OwnTimerRound})
}

// mergeEarlierBlocks adds the intervals of other to own, which this copy changed before it had read other.
func (t *settingTable) mergeEarlierBlocks(own *settingRecord, other setting) {
	var ownIntervals, otherIntervals []blockInterval
	if own.Setting.IsDeleted || store.Decode(own.Setting.Value, &ownIntervals) != nil || store.Decode(other.Value, &otherIntervals) != nil || len(ownIntervals) == 0 || len(otherIntervals) == 0 {
		return
	}
	if merged := mergeBlockIntervals(otherIntervals, ownIntervals, t.network.RoundAt(time.UnixMilli(other.ChangedMs))); !slices.Equal(merged, ownIntervals) {
		own.OwnValue, own.IsUnapplied, own.LoggedRound = own.getOwnValue(), true, 0
		own.Setting.Value = store.Encode(merged)
		own.Setting.ChangedMs++
		t.putSetting(own)
	}
}
