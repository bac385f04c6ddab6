// Command finish is the last step of scripts/build-web. It takes the service worker's source and the output directory.
package main

import (
	"flag"
	"log"
	"os"
	"path/filepath"

	"hushmarket.example/hush/internal/app/website"
	"hushmarket.example/hush/internal/app/website/wasmtrim"
)

func main() {
	isFast := flag.Bool("fast", false, "use the quickest compression")
	flag.Parse()
	if err := finishBuild(flag.Arg(0), flag.Arg(1), *isFast); err != nil {
		log.Fatal(err)
	}
}

func finishBuild(serviceWorkerPath, outputDirectory string, isFast bool) error {
	modulePath := filepath.Join(outputDirectory, "worker", "client.wasm")
	module, err := os.ReadFile(modulePath)
	if err != nil {
		return err
	}
	if module, err = wasmtrim.TrimModule(module); err != nil {
		return err
	}
	if err := os.WriteFile(modulePath, module, 0o644); err != nil {
		return err
	}
	source, err := os.ReadFile(serviceWorkerPath)
	if err != nil {
		return err
	}
	return website.FinishBuild(outputDirectory, source, isFast)
}
