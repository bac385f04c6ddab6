package workload

import "hushmarket.example/hush/internal/protocol/rendition"

// Photos describes the files that accompany phones' messages. The sender uploads a file and its preview beside the text, which
// stands for the file's descriptor. Each recipient downloads the preview once it has the text and the upload has ended.
type Photos struct {
	// Share is the share of the phones' messages that have a photo.
	Share        float64 `toml:"share"`
	Bytes        int     `toml:"bytes"`
	PreviewBytes int     `toml:"preview_bytes"`
	// DownloadShare is the share of the photos whose recipients also download the whole file.
	DownloadShare float64 `toml:"download_share"`
}

func newDefaultPhotos() Photos { return Photos{Bytes: 150_000, PreviewBytes: 12_000} }

func (p Photos) validate(requireRange func(key string, value, minimum, maximum float64)) {
	requireRange("photos.share", p.Share, 0, 1)
	requireRange("photos.bytes", float64(p.Bytes), 1, rendition.MaxSize)
	requireRange("photos.preview_bytes", float64(p.PreviewBytes), 1, rendition.MaxSize)
	requireRange("photos.download_share", p.DownloadShare, 0, 1)
}

// addPhotos has its own random source, so that Photos changes no text of a plan.
func (p *planner) addPhotos() {
	settings, random := p.Workload.Photos, p.Workload.NewRandom("photos", p.Slice.Index)
	for index := range p.Sends {
		send := &p.Sends[index]
		send.HasPhoto = p.Members[send.Sender] == PresencePhone && random.Float64() < settings.Share
		send.IsPhotoDownloaded = send.HasPhoto && random.Float64() < settings.DownloadShare
	}
}
