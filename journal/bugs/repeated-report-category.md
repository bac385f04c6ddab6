# A repeated report ignored an unknown category

**Found by** a model that wrote none of the code, reading the client.

**Symptom.** After a spam report, `hush report ID --category thread` succeeded and sent nothing, so the threat was never reported.

**Cause.** The error of parsing the category was dropped, and 0 is lower than every category.

**Fix.** First and repeated reports share one parser, whose error is returned.

**Cost.** None.

**Test.** `client.TestRepeatedReportRefusesAnUnknownCategory`.
