// Package reportfile reads the two files in which a member hands over a report: the output of
// client.ExportReportFile, and a client.ReportProof as JSON.
package reportfile

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/base/textfile"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// MaxSize is the limit of a file in bytes, as UTF-8.
const MaxSize = 4 << 20

// ErrNotProof means that a file is not a whole client.ReportProof.
var ErrNotProof = errors.New("this file is not a proof, or is incomplete: expected a file from 'Save proof' or 'hush report ID --proof FILE'")

// ParseProof decodes a proof without verifying it. It refuses an unknown field, which may be an altered name of a known one.
func ParseProof(contents string) (proof client.ReportProof, err error) {
	decoder := json.NewDecoder(strings.NewReader(contents))
	if decoder.DisallowUnknownFields(); !json.Valid([]byte(contents)) || decoder.Decode(&proof) != nil || len(proof.Report) == 0 {
		return client.ReportProof{}, ErrNotProof
	}
	return proof, nil
}

// readReport returns either file as an exported report, and the proof if the file is one. An exported
// report starts with its version byte, which is neither a byte order mark nor a brace.
func readReport(file io.Reader) ([]byte, *client.ReportProof, error) {
	contents, err := textfile.Read(file, MaxSize)
	if err != nil || !strings.HasPrefix(strings.TrimSpace(contents), "{") {
		return []byte(contents), nil, err
	}
	proof, err := ParseProof(contents)
	if attachments, parseErr := hushpb.Unmarshal[hushpb.ReportAttachments](proof.Attachments); parseErr == nil && attachments.KeysId != 0 {
		return reportwire.EncodeFile(proof.Report, &hushpb.ReportAttachments{KeysId: attachments.KeysId, Directory: attachments.Directory}), &proof, err
	}
	return proof.Report, &proof, err
}

// HaveSameReport reports whether both files are exports or proofs of one message. It is false if only a, the
// older file, is a proof, because b then lacks its acknowledgements and its answer.
func HaveSameReport(a, b io.Reader) bool {
	exportA, proofA, errA := readReport(a)
	exportB, proofB, errB := readReport(b)
	reportA, _ := reportwire.ParseFile(exportA)
	reportB, _ := reportwire.ParseFile(exportB)
	return errA == nil && errB == nil && bytes.Equal(reportA, reportB) && (proofA == nil || proofB != nil)
}

// Verify returns moderation's verdict on the report in file, or rejected if file is an invalid proof. An
// unreadable file gives InvalidArgument.
func Verify(ctx context.Context, console hushrpc.ModerationConsoleV2Client, file io.Reader, options ...grpc.CallOption) (*hushpb.VerifyReportResponse, error) {
	report, proof, err := readReport(file)
	if err != nil {
		return nil, modclient.NewError(codes.InvalidArgument, err.Error())
	}
	request, isValid := &hushpb.VerifyReportRequest{Report: report}, len(report) <= reportwire.MaxFileSize
	if proof != nil {
		networkID := sha256.Sum256(proof.Genesis) // Moderation compares it with its own.
		_, proofErr := proof.Verify(networkID)
		request.NetworkId, isValid = networkID[:], isValid && proofErr == nil
	}
	if !isValid {
		return &hushpb.VerifyReportResponse{Verdict: uint32(franking.VerdictRejected)}, nil
	}
	response, err := console.VerifyReport(ctx, request, options...)
	// A version 1 file names no keys, so its invalid chain may be valid under a lost directory.
	if _, parseErr := franking.ParseReport(report); parseErr == nil && response.GetVerdict() == uint32(franking.VerdictRejected) && !response.IsRoundFollowed {
		response.Verdict = uint32(franking.VerdictUnavailable)
	}
	return response, err
}
