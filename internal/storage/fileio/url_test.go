package fileio

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestCheckLocalPathRefusesURLsWithoutQuotingThem(t *testing.T) {
	for _, url := range []string{"s3://secret/key", "S3://secret", "s3:/secret", " gs://secret", "file:///secret",
		"https://user:secret@host/", "pkcs11:token=a?pin-value=secret", "git+ssh://secret", "user@host.example:secret",
		"arn:aws:kms:secret", "remote:", "s3:123456789012-secret/key", "nas:2026/secret", "10.0.0.12:2026/secret",
		"user@[fd00::1]:secret"} {
		err := CheckLocalPath("--output", url)
		if err == nil || !strings.HasPrefix(err.Error(), "--output starts with") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q has error %v, expected a refusal that quotes only the scheme", url, err)
		}
	}
	for _, path := range []string{"", "-", "archive", "./s3://bucket", "/mnt/s3:/bucket", "backups/s3:bucket",
		"backup-2026-01-02T03:04:05+00:00", "03:04.backup", "./~", "archive~", "a/$b"} {
		if err := CheckLocalPath("--output", path); err != nil {
			t.Errorf("%q was refused: %v", path, err)
		}
	}
}

func TestCheckLocalPathRefusesWhatOnlyAShellExpands(t *testing.T) {
	for _, path := range []string{"~", "~/archive", "~backup/archive", "$HOME/archive", "${STATE_DIRECTORY}"} {
		if err := CheckLocalPath("--output", path); err == nil || !strings.Contains(err.Error(), "only a shell expands") {
			t.Errorf("%q has error %v, expected a refusal", path, err)
		}
	}
}

func TestHyphenCreatesNeitherAFileNorADirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, err := range []error{CreateFile("-", nil, 0o600), ReplaceFile("-", nil, 0o600), CreateDirectory("-", 0o700)} {
		if !errors.Is(err, errStandardStream) {
			t.Errorf("the error is %v, expected %v", err, errStandardStream)
		}
	}
	if entries, err := os.ReadDir("."); len(entries) > 0 || err != nil {
		t.Errorf("the directory has %v with error %v, expected no entry", entries, err)
	}
	if err := errors.Join(CreateDirectory("./-", 0o700), CreateFile("./-/-", nil, 0o600)); err != nil {
		t.Errorf("an explicit path was refused: %v", err)
	}
}
