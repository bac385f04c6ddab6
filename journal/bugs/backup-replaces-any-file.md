# A backup replaced any file

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** `profile backup` replaced a symbolic link, another member’s backup and the profile’s own key.
- **Cause:** It renamed a temporary file over the path without a check.
- **Fix:** It follows links, and replaces only an empty file or a backup of the same profile under the same passphrase.
- **Cost:** Replacing a backup decrypts it first. A backup under a new passphrase needs a new name.
- **Test:** `cmd/hush/testdata/restore.txtar`
