# A restore undid settings that were changed before the profile log existed

**Found by** a model that wrote none of the code, testing upgrades and restores on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After the restore of a first release's backup, each later restore returned to that backup's names. A text to a nickname reached its earlier holder | Settings from before the log have no time, so the later entry wins. The restored copy logged its own before it had read the log | Those settings are logged only after the log has been read |
| A block that had ended under the first release applied again, and hid delivered texts | Nothing recorded its end | A profile from that release logs its whole block list. A restore ends the untimed blocks that the list lacks |

The mere lack of a block in the log ends none: the log may be incomplete, or that of an older backup. So a restored profile logs no list, and neither does one with over 100 blocks. The old block then still returns: `client.TestRestoredProfileLogsABlockThatEndedBeforeTheLog` is expected to fail.

**Cost.** One more kind of setting. In the first run after an upgrade from the first release, texts wait for the missed indexes.

**Tests.** `client/settings_upgrade_test.go`.

**Later.** With [registers](../account-registers.md), such values are dated by their profile's last round, and a restored profile logs its block list too. The tests are in `client/account_test.go` and `client/account_upgrade_test.go`.
