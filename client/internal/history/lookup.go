package history

import (
	"bytes"
	"encoding/binary"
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

// Cache saves the seeks of a listing, whose neighbouring texts mostly have the same name and membership.
// It maps a prefix to its last result, and is valid until the next write.
type Cache map[string]step

// step is the value that applies from the key start until the key end. Either is nil at that end of the prefix.
// nextValue is that of end.
type step struct{ start, end, value, nextValue []byte }

func (l Log) findFirstKey(span store.Span) (key, value []byte) {
	for key, value := range l.DB.Scan(span) {
		return slices.Clone(key), slices.Clone(value)
	}
	return nil, nil
}

// findStep returns the step of the last key of prefix that precedes bound. Without a cache, it has an end only if it has no start.
func (l Log) findStep(prefix, bound []byte) step {
	found, isCached := l.Cache[string(prefix)]
	if isCached && bytes.Compare(found.start, bound) < 0 && (found.end == nil || bytes.Compare(bound, found.end) <= 0) {
		return found
	}
	found.start, found.value = l.findFirstKey(store.Span{Start: prefix, End: bound, IsDescending: true})
	if l.Cache != nil || found.start == nil {
		found.end, found.nextValue = l.findFirstKey(store.Span{Start: bound, End: store.SelectPrefix(prefix).End})
	}
	if l.Cache != nil {
		l.Cache[string(prefix)] = found
	}
	return found
}

// FindAuthorName returns the name of author's text with originalRound and sequence, or "" if author has no name.
func (l Log) FindAuthorName(author [32]byte, originalRound, sequence uint64) string {
	prefix := l.buildNamePrefix(author)
	end := slices.Concat(prefix, EncodePosition(projection.GetLastPosition(originalRound, sequence)), []byte{0})
	found := l.findStep(prefix, end)
	if found.start == nil {
		return string(found.nextValue)
	}
	return string(found.value)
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
		candidates = append(candidates, l.listLastOfStreams(slices.Concat(l.Prefix, []byte{'a', byte(kind)}))...)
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
	return slices.Equal(l.findStep(prefix, slices.Concat(prefix, encodeUint64(round))).value, []byte{1})
}

// FindAdditionRound returns the round of the last change that added member, or 0.
func (l Log) FindAdditionRound(member [32]byte) uint64 {
	prefix := l.buildMembershipPrefix(member)
	found := l.findStep(prefix, store.SelectPrefix(prefix).End)
	for slices.Equal(found.value, []byte{1}) {
		found = l.findStep(prefix, found.start)
	}
	if found.start == nil {
		return 0
	}
	return binary.BigEndian.Uint64(found.start[len(prefix):])
}
