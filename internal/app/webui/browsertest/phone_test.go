package browsertest

import (
	"fmt"

	"github.com/chromedp/chromedp"
)

// phoneSizes ends with the size of emulatePhone.
var phoneSizes = [][2]int64{{375, 667}, {390, 844}}

func (b *tab) emulateSize(size [2]int64) {
	b.runActions(chromedp.EmulateViewport(size[0], size[1], chromedp.EmulateMobile, chromedp.EmulateTouch))
}

func (b *tab) emulatePhone() { b.emulateSize(phoneSizes[len(phoneSizes)-1]) }

// checkPhoneScreen is checkScreen for a touch screen.
func (b *tab) checkPhoneScreen(name string) {
	b.t.Helper()
	for index, size := range phoneSizes {
		b.emulateSize(size)
		b.checkOverflow(name, size[0])
		if theme := []string{"dark", "light"}[index]; *screenshotDirectory != "" || *axePath != "" {
			b.inspectTheme(fmt.Sprintf("phone-%s-%d-%s", name, size[0], theme), theme)
		}
	}
}
