# A HEIC photo left with its location before the warning

**Found by** a model, as an independent tester.

**Symptom.** Send was pressed while earlier photos were being scaled. The dialog said that locations are removed, and the HEIC file left unchanged. BigTIFF passed the commands' refusal of TIFF.

**Cause.** The warning covered only prepared files, and the submission sent the original of whatever the preparation could not convert.

**Fix.** A submission sends a file unchanged only if the warning covered it when Send was pressed. A camera's format also needs a ticked box, as the command needs `--original`. Both recognize BigTIFF and the raw formats of Olympus, Panasonic and Fujifilm.
The command warned of a GIF's or a video's metadata only after queueing it. One with a recognized position now needs `--original`. A position in any other file, or in a track of a video, is not recognized.

**Cost.** One more click for such a picture.

**Test.** `browsertest.TestDialogSendsOnlyWhatTheMemberHasSeen` and `photo.TestNoFrameIsDroppedAndNoLocationPassesUnasked`.
