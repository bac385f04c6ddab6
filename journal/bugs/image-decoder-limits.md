# The commands refuse some JPEGs, and the page ignores a WebP's orientation (open)

**Found by** a model, as an independent tester.

**Symptom.** `hush send --file` refused an animated WebP, a JPEG without its end marker, and JPEGs that are sampled 1x4 or as subsampled CMYK. It advised saving them as a JPEG. The page sends a WebP in its stored orientation.

**Cause.** Go's `image/jpeg` lacks those samplings. Chromium does not apply a WebP's Exif orientation.

**What is fixed.** An animation is [sent as a file](animation-first-frame.md), and a missing end marker is supplied. The advice is now a PNG or the page, whose decoder reads all of these.

**What stays.** The samplings need another JPEG decoder. The orientation needs an Exif parser in the page. Neither was tried. The page's dialog shows the photo as it will be sent.

**Tests.** `photo.TestPrepareAcceptsAJPEGWithoutItsEndMarker` passes. `photo.TestPrepareAcceptsAJPEGWithAnUnusualSampling` and `browsertest.TestPageRotatesAWebP` are expected to fail.
