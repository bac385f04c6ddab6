package files

import (
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// The budgets for automatic downloads, in bytes. A spent one erases nothing: further files wait for the member's request.
const (
	// ProfileBudget covers all files that the profile holds.
	ProfileBudget = 512 << 20
	// AuthorBudget covers those of one author from the last authorBudgetDayCount days, so that it cannot spend ProfileBudget.
	AuthorBudget         = 32 << 20
	authorBudgetDayCount = 30
	// minCharge stands for the rows of a tiny rendition.
	minCharge = 1 << 10
)

// maxAutomaticSize is that of the largest photo or voice note that is downloaded without a request.
const maxAutomaticSize = 512 << 10

func isAutomatic(described franking.Rendition) bool {
	return (described.Type == franking.MediaJPEG || described.Type.IsAudio()) && described.Size <= maxAutomaticSize
}

func (t *Table) getDay() uint64 {
	return t.Clock.GetCurrentRound() / t.Network.CountRounds(24*time.Hour)
}

func buildChargeKey(author [32]byte, day uint64) []byte {
	return schema.TableFileCharges.BuildKey(author[:], schema.EncodeUint64(day))
}

func isCharged(file *schema.File, index int) bool {
	return file.Charge != nil && file.Charge.Sizes[index] != 0
}

// fitsBudgets reports whether the rendition with index may be downloaded without a request.
func (t *Table) fitsBudgets(file *schema.File, author [32]byte, index int) bool {
	if isCharged(file, index) {
		return true
	}
	var profileSize, authorSize int
	t.DB.LoadValue(schema.TableFileCharges.BuildKey(), &profileSize)
	recent := store.SelectPrefix(schema.TableFileCharges.BuildKey(author[:]))
	recent.Start = buildChargeKey(author, max(t.getDay(), authorBudgetDayCount)-authorBudgetDayCount)
	for daySize := range database.ScanValues[int](&t.DB, recent) {
		authorSize += *daySize
	}
	size := max(file.Renditions[index].Size, minCharge)
	return profileSize+size <= ProfileBudget && authorSize+size <= AuthorBudget
}

// ExceedsBudget reports whether only a spent budget keeps a rendition of message from being downloaded without a request.
func (t *Table) ExceedsBudget(file *schema.File, message *schema.Message) bool {
	for index, described := range schema.ListRenditions(message.Content.Attachment) {
		if isAutomatic(described) && file.Renditions[index].State == schema.RenditionAbsent && !t.fitsBudgets(file, message.Author, index) {
			return true
		}
	}
	return false
}

// ChargeDownload precedes the first read of the rendition with index, so the budgets go to the renditions that have priority.
// If that needs a request which the member has not made, it withdraws the rendition and returns false.
func (t *Table) ChargeDownload(file *schema.File, author [32]byte, index int) bool {
	if file.IsExplicit || isCharged(file, index) {
		return true
	}
	defer t.SaveFile(file)
	state := &file.Renditions[index]
	if !t.fitsBudgets(file, author, index) {
		state.State, state.RetryRound = schema.RenditionAbsent, 0
		return false
	}
	if t.applyCharge(file.Charge, -1); file.Charge == nil {
		file.Charge = &schema.Charge{Author: author, Day: t.getDay()}
	}
	file.Charge.Sizes[index] = max(state.Size, minCharge)
	t.applyCharge(file.Charge, 1)
	return true
}

// applyCharge adds charge, which may be nil, to the sums if sign is 1, and subtracts it if sign is -1.
func (t *Table) applyCharge(charge *schema.Charge, sign int) {
	if charge == nil {
		return
	}
	for _, key := range [][]byte{schema.TableFileCharges.BuildKey(), buildChargeKey(charge.Author, charge.Day)} {
		var sum int
		t.DB.LoadValue(key, &sum)
		if sum += sign * (charge.Sizes[schema.RenditionPreview] + charge.Sizes[schema.RenditionFile]); sum > 0 {
			t.DB.PutValue(key, sum)
		} else {
			t.DB.Delete(key)
		}
	}
}
