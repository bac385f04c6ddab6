package files

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// Table stores each schema.File, with its plaintexts and its downloaded pages.
type Table struct {
	*environment.Environment

	// Active holds the files for which IsActive holds.
	Active map[schema.ID]*schema.File
	// releasedIDs holds the files whose rows the current transaction has deleted.
	releasedIDs map[schema.ID]bool
}

// Wire connects t to its dependencies, and precedes every other use.
func (t *Table) Wire(env *environment.Environment) {
	*t = Table{Environment: env, Active: map[schema.ID]*schema.File{}, releasedIDs: map[schema.ID]bool{}}
}

func (t *Table) LoadFiles() {
	for _, file := range database.ListValues[schema.File](&t.DB, schema.TableActiveFiles.BuildKey()) {
		t.Active[file.ID] = file
	}
}

// FindFile returns nil if there is no such file. The result is valid until the end of the transaction.
func (t *Table) FindFile(id schema.ID) *schema.File {
	if file := t.Active[id]; file != nil || id.IsZero() {
		return file
	}
	if file := new(schema.File); t.DB.LoadValue(schema.TableIdleFiles.BuildKey(id[:]), file) {
		return file
	}
	return nil
}

func (t *Table) SaveFile(file *schema.File) {
	table, otherTable := schema.TableIdleFiles, schema.TableActiveFiles
	if delete(t.Active, file.ID); file.IsActive() {
		table, otherTable, t.Active[file.ID] = otherTable, table, file
	}
	t.DB.Delete(otherTable.BuildKey(file.ID[:]))
	t.DB.PutValue(table.BuildKey(file.ID[:]), file)
}

// AttachFile precedes the insertion of the row of message, and sets its FileID if it has an attachment.
func (t *Table) AttachFile(conversation *schema.Conversation, message *schema.Message) {
	if message.Content.Attachment.IsZero() {
		return
	}
	file := t.FindFile(message.FileID)
	if file != nil && file.MessageID == message.Target.ID && message.IsPinCopy() { // The file stays that of the pinned post.
		return
	}
	if file == nil {
		file = &schema.File{ID: schema.GenerateID()}
		for index, described := range schema.ListRenditions(message.Content.Attachment) {
			file.Renditions[index].Size = int(described.Size)
		}
	}
	message.FileID, file.MessageID, file.ConversationID, file.TimeMs = file.ID, message.ID, conversation.ID, message.TimeMs
	delete(t.releasedIDs, file.ID)
	t.SaveFile(file)
	t.RequestAutomatically(conversation, message)
}

// ReleaseFile follows the deletion of the row of message.
func (t *Table) ReleaseFile(message *schema.Message) {
	if file := t.FindFile(message.FileID); file != nil && file.MessageID == message.ID {
		t.releasedIDs[file.ID] = true
	}
}

// EraseReleasedFiles ends each transaction.
func (t *Table) EraseReleasedFiles() {
	for id := range t.releasedIDs {
		t.EraseFile(id)
	}
	clear(t.releasedIDs)
}

func (t *Table) EraseFile(id schema.ID) {
	if file := t.FindFile(id); file != nil {
		t.applyCharge(file.Charge, -1)
	}
	delete(t.Active, id)
	for _, table := range []schema.Table{schema.TableActiveFiles, schema.TableIdleFiles, schema.TableRenditions, schema.TableFilePages} {
		t.DB.DeletePrefix(table.BuildKey(id[:]))
	}
}

// RestoreFile undoes EraseFile, except for the pages of an unfinished download.
func (t *Table) RestoreFile(file *schema.File, plaintexts schema.Plaintexts) {
	if stored := t.FindFile(file.ID); stored != nil { // This transaction has only released it.
		t.applyCharge(stored.Charge, -1)
	}
	t.applyCharge(file.Charge, 1)
	for index, plaintext := range plaintexts {
		if file.Renditions[index].ReceivedSize = 0; file.Renditions[index].State == schema.RenditionHeld {
			t.HoldRendition(file, index, plaintext)
		}
	}
	t.SaveFile(file)
}

// HoldRendition retains plaintext, which the caller has checked. The caller then saves file.
func (t *Table) HoldRendition(file *schema.File, index int, plaintext []byte) {
	file.Renditions[index] = schema.Rendition{State: schema.RenditionHeld, Size: len(plaintext)}
	t.DB.Put(schema.TableRenditions.BuildKey(file.ID[:], []byte{byte(index)}), plaintext)
}

// LoadRendition returns nil unless the rendition is held. The caller must not modify the result.
func (t *Table) LoadRendition(id schema.ID, index int) []byte {
	return t.DB.Get(schema.TableRenditions.BuildKey(id[:], []byte{byte(index)}))
}

// LoadPlaintexts is LoadRendition for each rendition.
func (t *Table) LoadPlaintexts(id schema.ID) (plaintexts schema.Plaintexts) {
	for index := range plaintexts {
		plaintexts[index] = t.LoadRendition(id, index)
	}
	return plaintexts
}
