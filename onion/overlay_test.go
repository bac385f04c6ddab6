package onion_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var (
	testPageKeys   = onion.ReplyKeys{repeatByte(6), repeatByte(7), repeatByte(8), repeatByte(9), repeatByte(10)}
	testPageLayout = onion.Layout{Class: onion.ClassRead, RecordBodySize: 512, RecordsPerReply: 3, TrailerSize: defaultLayout.TrailerSize}
)

func buildRecordsResult(recordCount int) onion.Result {
	record := onion.Record{Body: generateBytes(defaultLayout.RecordBodySize), Trailer: generateBytes(defaultLayout.TrailerSize)}
	return onion.Result{Kind: onion.ResultRecords, RecordCount: 9, Records: append([]onion.Record(nil), slices.Repeat([]onion.Record{record}, recordCount)...)}
}

// returnResult returns result's reply after all hops.
func returnResult(t testing.TB, layout onion.Layout, keys onion.ReplyKeys, result onion.Result) []byte {
	reply, encoded := make([]byte, layout.ReplySize()), testutil.RequireValue(layout.AppendResult(nil, &result))
	testutil.RequireNoError(t, layout.SealReplies(keys[onion.HopCount-1:], [][]byte{encoded}, reply))
	for hop := range onion.HopCount - 1 {
		testutil.RequireNoError(t, layout.WrapReplies(keys[hop:hop+1], reply))
	}
	return reply
}

func TestOverlaidReplyAndPageOpenUnlessBothAreFull(t *testing.T) {
	stored := onion.Result{Kind: onion.ResultStored, Trailer: generateBytes(defaultLayout.TrailerSize), Signature: generateBytes(64)}
	chunkPage := onion.Result{Kind: onion.ResultChunkPage, Data: generateBytes(testPageLayout.CountPageBlocks() * onion.ChunkBlockSize)}
	for _, expectedReply := range []onion.Result{{}, stored, {Kind: onion.ResultAbsent}, buildRecordsResult(0), buildRecordsResult(1)} {
		for _, expectedPage := range []onion.Result{{}, buildRecordsResult(1), buildRecordsResult(2), buildRecordsResult(3), chunkPage} {
			page, sent := returnResult(t, testPageLayout, testPageKeys, expectedPage), returnResult(t, defaultLayout, testReplyKeys, expectedReply)
			shortReply := onion.OverlayReply(page, sent, defaultLayout.ShortReplySize())
			reply, replyErr := defaultLayout.OpenReply(testReplyKeys, defaultLayout.SeparateReply(testReplyKeys, testPageKeys, shortReply, page))
			opened, pageErr := testPageLayout.OpenReply(testPageKeys, page)
			if len(expectedReply.Records) > 0 && (len(expectedPage.Records) == 3 || expectedPage.Data != nil) {
				if replyErr == nil || pageErr == nil {
					t.Errorf("the errors are %v and %v for a full reply on a full page, expected two", replyErr, pageErr)
				}
			} else if replyErr != nil || pageErr != nil || !reflect.DeepEqual(reply, expectedReply) || !reflect.DeepEqual(opened, expectedPage) {
				t.Errorf("a reply of kind %d on a page of %d records differs, with the errors %v and %v",
					expectedReply.Kind, len(expectedPage.Records), replyErr, pageErr)
			}
		}
	}
}

func TestReplyOfSeveralRecordsHasNoRoomInAPage(t *testing.T) {
	wide := defaultLayout
	wide.RecordsPerReply = 2
	if !defaultLayout.CanOverlayReply(testPageLayout) || wide.CanOverlayReply(testPageLayout) {
		t.Error("expected room for a reply of one record, and none for a reply of two")
	}
}

// FuzzSeparateReply models a dishonest entry, which can alter any byte.
func FuzzSeparateReply(f *testing.F) {
	f.Add(uint16(16), byte(1))
	f.Add(uint16(3700), byte(0x80))
	sentReply := returnResult(f, defaultLayout, testReplyKeys, buildRecordsResult(1))
	sentPage := returnResult(f, testPageLayout, testPageKeys, buildRecordsResult(2))
	f.Fuzz(func(t *testing.T, offset uint16, mask byte) {
		page := bytes.Clone(sentPage)
		shortReply := onion.OverlayReply(page, sentReply, defaultLayout.ShortReplySize())
		joined := slices.Concat(shortReply, page)
		joined[int(offset)%len(joined)] ^= mask
		page = joined[len(shortReply):]
		reply := defaultLayout.SeparateReply(testReplyKeys, testPageKeys, joined[:len(shortReply)], page)
		if _, err := defaultLayout.OpenReply(testReplyKeys, bytes.Clone(reply)); (err == nil) != bytes.Equal(reply, sentReply) {
			t.Errorf("the reply's error is %v, expected one exactly if it was altered", err)
		}
		if _, err := testPageLayout.OpenReply(testPageKeys, bytes.Clone(page)); (err == nil) != bytes.Equal(page, sentPage) {
			t.Errorf("the page's error is %v, expected one exactly if it was altered", err)
		}
	})
}
