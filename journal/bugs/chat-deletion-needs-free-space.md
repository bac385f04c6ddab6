# Deleting a chat needed its size in free space

Found by a model, as an independent tester.

- **Symptom:** With 80 MiB of files and 39 MiB free, the deletion failed and stopped the client.
- **Cause:** One transaction erased every file, and the journal holds a copy of each erased page.
- **Fix:** The first transaction deletes the chat and lists its files. Later ones erase about 4 MiB each, also after a crash. The call returns after the last.
- **Cost:** One more table. The rows of the chat's texts still take one transaction, and the database does not shrink.
- **Test:** `TestDeletingAChatErasesItsFilesInSmallTransactions`
