package files

import (
	"slices"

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
	// erasingIDs mirrors schema.TableErasingFiles.
	erasingIDs []schema.ID
}

// Wire connects t to its dependencies, and precedes every other use.
func (t *Table) Wire(env *environment.Environment) {
	*t = Table{Environment: env, Active: map[schema.ID]*schema.File{}, releasedIDs: map[schema.ID]bool{}}
}

func (t *Table) LoadFiles() {
	for _, file := range database.ListValues[schema.File](&t.DB, schema.TableActiveFiles.BuildKey()) {
		t.Active[file.ID] = file
	}
	for _, key := range t.DB.ListKeys(schema.TableErasingFiles.BuildKey()) {
		t.erasingIDs = append(t.erasingIDs, schema.ID(key[1:]))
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

// maxErasedSize is the size of files after which a transaction erases no further content. The store's journal needs as much free space.
const maxErasedSize = 4 << 20

// EraseReleasedFiles ends each transaction. It leaves the content that exceeds maxErasedSize to the following ones.
func (t *Table) EraseReleasedFiles() {
	erasedSize := 0
	if len(t.erasingIDs) > 0 {
		t.eraseContent(t.erasingIDs[0])
		erasedSize = maxErasedSize
	}
	for id := range t.releasedIDs {
		if size := t.eraseRecord(id); erasedSize < maxErasedSize || size == 0 {
			t.eraseContent(id)
			erasedSize += size
		} else {
			t.erasingIDs = append(t.erasingIDs, id)
			t.DB.Put(schema.TableErasingFiles.BuildKey(id[:]), []byte{1})
		}
	}
	clear(t.releasedIDs)
}

// IsErasing reports whether the next transaction erases the content of a file.
func (t *Table) IsErasing() bool { return len(t.erasingIDs) > 0 }

func (t *Table) EraseFile(id schema.ID) {
	t.eraseRecord(id)
	t.eraseContent(id)
}

// eraseRecord returns the size of the file's stored content.
func (t *Table) eraseRecord(id schema.ID) (size int) {
	if file := t.FindFile(id); file != nil {
		t.applyCharge(file.Charge, -1)
		for _, rendition := range file.Renditions {
			if size += rendition.ReceivedSize; rendition.State == schema.RenditionHeld {
				size += rendition.Size
			}
		}
	}
	delete(t.Active, id)
	t.DB.Delete(schema.TableActiveFiles.BuildKey(id[:]))
	t.DB.Delete(schema.TableIdleFiles.BuildKey(id[:]))
	return size
}

func (t *Table) eraseContent(id schema.ID) {
	for _, table := range []schema.Table{schema.TableRenditions, schema.TableFilePages, schema.TableErasingFiles} {
		t.DB.DeletePrefix(table.BuildKey(id[:]))
	}
	t.erasingIDs = slices.DeleteFunc(t.erasingIDs, func(other schema.ID) bool { return other == id })
}

// RestoreFile undoes EraseFile, except for the pages of an unfinished download.
func (t *Table) RestoreFile(file *schema.File, plaintexts schema.Plaintexts) {
	if stored := t.FindFile(file.ID); stored != nil { // This transaction has only released it.
		t.applyCharge(stored.Charge, -1)
	}
	if slices.Contains(t.erasingIDs, file.ID) {
		t.eraseContent(file.ID)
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
