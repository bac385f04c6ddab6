package history

import (
	"slices"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

// A name or a removal can apply to any number of texts. So no row caches it, and one seek finds it when a text is shown.

func (l Log) buildNamePrefix(author [32]byte) []byte {
	return slices.Concat(l.Prefix, []byte{'n'}, author[:])
}

func (l Log) indexName(change Change) {
	prefix, previous := l.buildNamePrefix(change.Reference.Author), change.GetPosition()
	previous.Round = change.PreviousRound
	l.DB.Delete(slices.Concat(prefix, EncodePosition(previous)))
	l.DB.Put(slices.Concat(prefix, EncodePosition(change.GetPosition())), []byte(projection.GetName(change.Update)))
}

func (l Log) findValue(span store.Span) []byte {
	for _, value := range l.DB.Scan(span) {
		return value
	}
	return nil
}

// FindAuthorName returns the name of author's text with originalRound and sequence, or "" if author has no name.
func (l Log) FindAuthorName(author [32]byte, originalRound, sequence uint64) string {
	prefix := l.buildNamePrefix(author)
	end := slices.Concat(prefix, EncodePosition(projection.GetLastPosition(originalRound, sequence)), []byte{0})
	if name := l.findValue(store.Span{Start: prefix, End: end, IsDescending: true}); name != nil {
		return string(name)
	}
	return string(l.findValue(store.SelectPrefix(prefix)))
}

// FindRename returns the event of name, a KindName, if it has one.
func (l Log) FindRename(name Entry) (projection.Rename, bool) {
	if previous := l.FindPrevious(name.Update); previous != nil {
		return projection.FindRename(previous.Update, name.Update, name.GetPosition())
	}
	return projection.Rename{}, false
}

// FindGroupName returns the result of projection.FindGroupName. It reads only each admin's last updates.
func (l Log) FindGroupName() update.Update {
	var candidates []update.Update
	for _, kind := range []update.Kind{update.KindGroupName, update.KindRepeatedGroupName} {
		span := store.SelectPrefix(slices.Concat(l.Prefix, []byte{'a', byte(kind)}))
		span.IsDescending = true
		for last := l.findFirst(span); last != nil; last = l.findFirst(span) {
			candidates, span.End = append(candidates, last.Update), l.buildStreamPrefix(last.Update)
		}
	}
	return projection.FindGroupName(candidates)
}

func (l Log) buildMembershipPrefix(member [32]byte) []byte {
	return slices.Concat(l.Prefix, []byte{'m'}, member[:])
}

// RecordMembership stores that a change of round removed or added member. In one round, an addition prevails.
func (l Log) RecordMembership(member [32]byte, round uint64, isRemoved bool) {
	if key := slices.Concat(l.buildMembershipPrefix(member), encodeUint64(round)); !isRemoved {
		l.DB.Put(key, []byte{0})
	} else if !l.DB.HasKey(key) {
		l.DB.Put(key, []byte{1})
	}
}

// WasRemoved reports whether the last change of member before round removed it.
func (l Log) WasRemoved(member [32]byte, round uint64) bool {
	prefix := l.buildMembershipPrefix(member)
	return slices.Equal(l.findValue(store.Span{Start: prefix, End: slices.Concat(prefix, encodeUint64(round)), IsDescending: true}), []byte{1})
}
