# A damaged profile.key prevented a restore into its directory

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** The restore failed with a wrong version, or a wrong passphrase.
- **Cause:** The key file had no checksum, so damage looked like either.
- **Fix:** Version 2 of the file ends with a CRC-32. Opening a profile converts version 1.
- **Cost:** Earlier releases cannot open a converted profile. A file that was damaged before its conversion can still read as a wrong passphrase, and needs another directory.
- **Test:** `client/internal/store/keyfile_test.go`
