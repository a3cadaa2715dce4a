package fileio

import (
	"strings"
	"testing"
)

func TestCheckLocalPathRefusesURLsWithoutQuotingThem(t *testing.T) {
	for _, url := range []string{"s3://secret/key", "S3://secret", "s3:/secret", " gs://secret", "file:///secret",
		"https://user:secret@host/", "pkcs11:token=a?pin-value=secret", "git+ssh://secret", "user@host.example:secret",
		"arn:aws:kms:secret", "remote:"} {
		err := CheckLocalPath("--output", url)
		if err == nil || !strings.HasPrefix(err.Error(), "--output starts with") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q has error %v, expected a refusal that quotes only the scheme", url, err)
		}
	}
	for _, path := range []string{"", "-", "archive", "./s3://bucket", "/mnt/s3:/bucket", "backups/s3:bucket",
		"backup-2026-01-02T03:04:05+00:00", "localhost:7400", "[::1]:7400"} {
		if err := CheckLocalPath("--output", path); err != nil {
			t.Errorf("%q was refused: %v", path, err)
		}
	}
}
