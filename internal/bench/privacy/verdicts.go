package privacy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/bench/ranktest"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// verdictMeasurements names the elements of a verdictSample.
var verdictMeasurements = [...]string{"time to the verdict", "verification time", "fragment count", "answer size"}

type verdictSample [len(verdictMeasurements)]float64

// measureVerdicts compares reports that name one sender, who has many cases, with reports that name
// senders with one case each. Every reporter files both kinds, in random order, about equal texts.
func measureVerdicts(ctx context.Context, cluster *localcluster.Cluster, members *population, random *rand.Rand, options Options) ([]Separation, error) {
	console, err := cluster.NewAdminClient()
	if err != nil {
		return nil, err
	}
	defer console.Close()
	var participants []*member
	for _, coordinated := range members.plan.coordinatedPairs {
		participants = append(participants, members.members[coordinated[0]])
	}
	for _, participant := range participants {
		participant.Boost(time.Hour)
		participant.setOnline(ctx, true)
	}
	commonSender, reporters := participants[0], participants[1:]
	reports := make([][2][]byte, len(reporters))
	if err := runSteps(ctx, 2*len(reporters), func(ctx context.Context, step int) (err error) {
		index, class := step/2, step%2
		sender := [2]*member{commonSender, reporters[(index+1)%len(reporters)]}[class]
		reports[index][class], err = obtainReport(ctx, sender, reporters[index])
		return err
	}); err != nil {
		return nil, err
	}

	permutation, samples := random.Perm(options.ReportCount), make([]verdictSample, options.ReportCount)
	if err := runSteps(ctx, len(samples), func(ctx context.Context, step int) (err error) {
		index := step % len(reporters)
		samples[step], err = measureVerdict(ctx, console, reporters[index], reports[index][permutation[step]%2])
		return err
	}); err != nil {
		return nil, err
	}
	var separations []Separation
	for index, name := range verdictMeasurements {
		var classes ranktest.Stratum
		for step, sample := range samples {
			classes = append(classes, ranktest.Sample{Value: sample[index], IsPositive: permutation[step]%2 == 1, Cluster: step % len(reporters)})
		}
		separations = append(separations, compareClasses(name, classes))
	}
	return separations, nil
}

func obtainReport(ctx context.Context, sender, recipient *member) ([]byte, error) {
	conversationID, err := harness.Introduce(sender.Client, recipient.Client)
	if err != nil {
		return nil, err
	}
	sent, err := sender.Send(conversationID, messageText)
	if err != nil {
		return nil, err
	}
	if err := waitUntil(ctx, func() bool {
		_, err := recipient.GetMessage(sent.ID)
		return err == nil
	}); err != nil {
		return nil, err
	}
	return recipient.ExportReport(sent.ID)
}

// measureVerdict files report through the chain, whose rounds quantize its timing, and then has the
// console verify it, which shows the verifier's own time.
func measureVerdict(ctx context.Context, console *modclient.Client, reporter *member, report []byte) (verdictSample, error) {
	submittedAt := time.Now()
	filed, err := reporter.SubmitEncodedReport(report, client.CategoryHarassment)
	if err != nil {
		return verdictSample{}, err
	}
	if filed, err = reporter.WaitVerdict(ctx, filed.ID); err != nil {
		return verdictSample{}, err
	}
	answeredAt := time.Now()
	response, err := console.VerifyReport(ctx, &hushpb.VerifyReportRequest{Report: report})
	if err != nil {
		return verdictSample{}, err
	}
	verificationTime := time.Since(answeredAt)
	if verdict := franking.Verdict(response.Verdict); verdict != franking.VerdictVerified || filed.Verdict != verdict.String() {
		return verdictSample{}, fmt.Errorf("a genuine report has verdicts %s and %s, expected verified", filed.Verdict, verdict)
	}
	proof, err := reporter.GetReportProof(filed.ID)
	return verdictSample{answeredAt.Sub(submittedAt).Seconds(), verificationTime.Seconds(), float64(len(proof.Acknowledgements)), float64(len(proof.Answer))}, err
}
