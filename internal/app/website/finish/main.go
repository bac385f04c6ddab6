// Command finish is the last step of scripts/build-web. It takes the service worker's source and the output directory.
package main

import (
	"flag"
	"log"
	"os"

	"hushmarket.example/hush/internal/app/website"
)

func main() {
	isFast := flag.Bool("fast", false, "use the quickest compression")
	flag.Parse()
	source, err := os.ReadFile(flag.Arg(0))
	if err == nil {
		err = website.FinishBuild(flag.Arg(1), source, *isFast)
	}
	if err != nil {
		log.Fatal(err)
	}
}
