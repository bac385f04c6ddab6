# Two concurrent changes of the passphrase both succeeded

**Found by** a model that wrote none of the code, testing the members' commands.

**Symptom.** One confirmed passphrase did not open the profile.

**Cause.** A change took no lock, because a running client holds the profile's.

**Fix.** A change, and the conversion of an old key file, hold `profile.key.lock`. The second change finds its old passphrase wrong.

**Cost.** An empty file.

**Test.** `store.TestOneOfConcurrentPassphraseChangesSucceeds`, which failed before the fix.
