# An animation lost all frames but the first

**Found by** a model, as an independent tester.

**Symptom.** An animated GIF in the page, and an animated PNG in `hush send`, arrived as a still JPEG, without a notice.

**Cause.** Both decoders return the first frame of an animation.

**Fix.** An animation is sent as a file. That would have sent the metadata of a PNG or WebP, which was removed before, so the command then needs `--original`, and the page a ticked box.

**Cost.** An animation over 4 MiB is refused.

**Test.** `browsertest.TestDialogSendsOnlyWhatTheMemberHasSeen` and `photo.TestNoFrameIsDroppedAndNoLocationPassesUnasked`.
