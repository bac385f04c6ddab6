package franking_test

import (
	"fmt"
	"log"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
)

func Example() {
	const round = 42
	chain := frankingtest.NewChain()
	verifier := chain.NewVerifier()
	senderPrivateKey, senderKey := frankingtest.NewMember()

	// The sender franks a message, and the five hops build its trailer.
	content, err := franking.Content{Kind: franking.KindText, Text: "a threat"}.Encode()
	if err != nil {
		log.Fatal(err)
	}
	seed := franking.NewSeed()
	trailer := chain.BuildTrailer(senderPrivateKey, round, seed, content)

	// The recipient gets seed and content end to end, and verifies before display.
	report, err := verifier.VerifyMessage(round, seed, content, trailer, senderKey)
	if err != nil {
		log.Fatal(err)
	}

	// Moderation needs only the public keys and that day's envelope key.
	outcome := verifier.VerifyReport(report, chain.EnvelopeKey)
	fmt.Println(outcome.Verdict, outcome.Sender == senderKey, outcome.Content.Text)
	// Output: verified true a threat
}
