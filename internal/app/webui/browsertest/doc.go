// Package browsertest tests both pages in Chromium, on a network that runs in the test process.
//
// The flag -screenshots DIRECTORY saves each screen at two widths and in both themes, and
// -axe FILE checks each of those with that copy of axe-core.
package browsertest
