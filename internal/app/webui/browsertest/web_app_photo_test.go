package browsertest

import (
	"flag"
	"os"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

var photoPath = flag.String("photo", "", "send this `file` in BenchmarkWebAppPhoto, instead of a generated picture")

// BenchmarkWebAppPhoto sends a photo of 12 megapixels and a file of 4 MiB from the web app, on the data setting low, and receives
// that photo there. Run it with -benchtime 1x.
func BenchmarkWebAppPhoto(b *testing.B) {
	p := newPhone(b)
	_, console := startDefaultCluster(b)
	p.startBrowser()
	contact, conversationID := p.joinWithContact(console)
	p.exchangeMessages(contact, conversationID, "first")
	time.Sleep(settlingDuration) // The catch-up's pages would speed up the download.
	source := encodeCameraPhoto(4032, 3024)
	if *photoPath != "" {
		source = testutil.RequireValue(os.ReadFile(*photoPath))
	}
	startTime := time.Now()
	reportTime := func(unit, condition string) {
		p.waitUntil("%s", condition)
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	const isDelivered = "hasText('.message.out:last-child:has(.attachment)', 'Delivered')"

	b.ReportMetric(p.measurePeak(func() {
		p.chooseFile("camera", "photo.jpg", source)
		reportTime("prepare-s", "document.querySelector('dialog img')?.naturalWidth")
	}), "prepare-peak-MB")
	startTime = time.Now()
	p.submitDialog("Send")
	reportTime("photo-delivered-s", isDelivered)
	photo := waitForAttachment(b, contact, conversationID, client.AttachmentPhoto)
	b.ReportMetric(float64(len(testutil.RequireValue(contact.WaitFile(b.Context(), photo.ID)))), "photo-B")
	b.ReportMetric(float64(len(testutil.RequireValue(contact.ReadPreview(photo.ID)))), "preview-B")

	testutil.RequireValue(contact.ForwardFile(photo.ID, conversationID, ""))
	p.waitUntil("document.querySelector('.message.in .photo canvas')")
	startTime = time.Now()
	reportTime("preview-s", "document.querySelector('.message.in .photo img')?.naturalWidth")
	reportTime("download-s", "document.querySelector('.message.in .photo img')?.naturalHeight > 400")

	p.chooseFile("file", "lease.pdf", make([]byte, client.MaxFileSize))
	p.waitForText("dialog", "lease.pdf")
	startTime = time.Now()
	p.submitDialog("Send")
	reportTime("file-stored-s", "hasText('.message.out', 'lease.pdf')")
	p.waitForText(".banners", "Keep Hush open")
	reportTime("file-delivered-s", isDelivered)
	b.ReportMetric(0, "ns/op")
}
