package session

import (
	"cmp"
	"os"
	"strconv"
)

// These select the schedules that the journal compares. HUSH_PAGES has a character for each round of a cycle, which is p for a page.
// HUSH_WRITE_SLOT_READS is none, idle or all for low data, or normal.
var (
	experimentFrameRounds, _ = strconv.ParseUint(cmp.Or(os.Getenv("HUSH_FRAME_ROUNDS"), "2"), 10, 64)
	experimentPages          = cmp.Or(os.Getenv("HUSH_PAGES"), "...p")
	experimentReads          = cmp.Or(os.Getenv("HUSH_WRITE_SLOT_READS"), "idle")
)
