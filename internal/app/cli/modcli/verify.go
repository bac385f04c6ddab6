package modcli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/reportfile"
	"hushmarket.example/hush/internal/base/textfile"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/invite"
)

func newVerifyCommand() *cobra.Command {
	return addExactFlag(newConsoleCommand("verify FILE", "Verify a proof or an exported report, without opening a case", "verify proof.json --dir network", func(i invocation) error {
		file, err := os.Open(i.arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		response, err := reportfile.Verify(i.ctx, i, file)
		if err != nil {
			return err
		}
		verdict := franking.Verdict(response.Verdict)
		view := struct {
			Verdict string `json:"verdict"`
			messageView
			Commitments []commitmentView `json:"commitments,omitempty"`
		}{verdict.String(), presentMessage(response.Message), presentCommitments(response.Commitments)}
		err = cli.Print(i.command, view, func(output io.Writer) {
			fmt.Fprintf(output, "Verdict\t%s\n", verdict)
			if response.Message != nil {
				view.writeEvidence(i.command, output, view.Commitments)
			}
		})
		if err == nil && verdict != franking.VerdictVerified {
			return fmt.Errorf("the verdict is %s", verdict)
		}
		return err
	}))
}

func newCheckProofCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-proof FILE",
		Short: "Check a reporter's proof of submission; needs no credential and no connection",
		Long: "Check a file from 'hush report ID --proof FILE': when the report was submitted, whether its\n" +
			"message is genuine, and what moderation answered. It names neither sender nor reporter.\n\n" +
			"Identify the network with any of its invite codes, even a used or expired one.\n" +
			"Get that code from someone other than the reporter.",
		Example: formatExample(`check-proof proof.json --invite "$CODE"`),
		Args:    cobra.ExactArgs(1),
		RunE:    checkProof,
	}
	command.Flags().String("invite", "", "any invite `code` of the network")
	cli.AddJSONFlag(command)
	return addExactFlag(command)
}

func getNetworkID(command *cobra.Command) ([32]byte, error) {
	if text := command.Flag("invite").Value.String(); text != "" {
		code, err := invite.ParseCode(text)
		return code.NetworkID, err
	}
	networkDirectory := command.Flag("dir").Value.String()
	if networkDirectory == "" {
		return [32]byte{}, errors.New("the network is not identified: pass --invite CODE or --dir")
	}
	cluster, err := localcluster.Open(networkDirectory, localcluster.Options{})
	if err != nil {
		return [32]byte{}, err
	}
	return cluster.Network.ID, nil
}

func checkProof(command *cobra.Command, arguments []string) error {
	networkID, err := getNetworkID(command)
	if err != nil {
		return err
	}
	contents, err := textfile.ReadFile(arguments[0], reportfile.MaxSize)
	if err != nil {
		return err
	}
	proof, err := reportfile.ParseProof(contents)
	if err != nil {
		return fmt.Errorf("%s: %w", arguments[0], err)
	}
	summary, err := proof.Verify(networkID)
	if err != nil {
		return err
	}
	return cli.Print(command, proofView{summary, getInvalidText([]byte(summary.Text))}, func(output io.Writer) {
		const absent = "none in this proof"
		fmt.Fprintf(output, "The proof is valid.\nSubmitted\t%s\nCategory\t%s\nVerdict\t%s\nDue\t%s\nResolution\t%s\n",
			cli.FormatTime(summary.SubmittedAt), summary.Category, cmp.Or(summary.Verdict, absent), cli.FormatTime(summary.DueAt), cmp.Or(summary.Resolution, absent))
		if !summary.IsChainValid {
			fmt.Fprintln(output, "Message\tnot shown to be genuine")
			return
		}
		fmt.Fprintln(output, "Message\tgenuine: all five hops signed it")
		if summary.Verdict == franking.VerdictRejected.String() {
			fmt.Fprintln(output, "Warning\tmoderation signed a false rejection")
		}
		fmt.Fprintf(output, "Kind\t%s\n", cmp.Or(summary.Kind, franking.KindText.String()))
		if summary.FileSHA256 != "" {
			fmt.Fprintf(output, "Attachment\tSHA-256 %s\n", summary.FileSHA256)
		}
		writeContent(command, output, summary.Kind, summary.Name, summary.Text)
	})
}
