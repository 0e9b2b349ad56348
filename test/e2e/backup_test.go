package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// startS3 serves two buckets to the key named "good". The one named "full" takes a backup's first part, and no more.
func startS3(t *testing.T) string {
	buckets := s3mem.New()
	for _, name := range []string{"backups", "full"} {
		if err := buckets.CreateBucket(name); err != nil {
			t.Fatal(err)
		}
	}
	s3 := gofakes3.New(buckets).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !strings.Contains(r.Header.Get("Authorization"), "Credential=good/"):
			http.Error(w, "<Error><Code>InvalidAccessKeyId</Code><Message>no such access key</Message></Error>", http.StatusForbidden)
		case r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/full/") && !strings.HasSuffix(r.URL.Path, "part-000001"):
			http.Error(w, "<Error><Code>QuotaExceeded</Code><Message>bucket quota exceeded</Message></Error>", http.StatusBadRequest)
		default:
			s3.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestBackupsInObjectStorageAndPipes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Shards: 16})
	db, dir, endpoint := connect(t, c.Target()), t.TempDir(), startS3(t)
	sh := func(script string) (string, error) {
		cmd := exec.Command("bash", "-o", "pipefail", "-c", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "T="+clustertest.Binary(t), "THESEUS_ADDR="+c.Target(), "TMPDIR="+dir,
			"AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL_S3="+endpoint, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=good", "AWS_SECRET_ACCESS_KEY=secret")
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	const objects = 20
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 10_000) }
	for i := range objects {
		if _, err := db.Put(t.Context(), fmt.Sprint("o/", i), value(i)); err != nil {
			t.Fatal(err)
		}
	}

	for take, restore := range map[string]string{
		"$T backup s3://backups/monday": "$T restore s3://backups/monday",
		"$T backup - >monday.tar":       "cat monday.tar | $T restore -",
	} {
		if out, err := sh(take + ` && for name in $($T list); do $T delete $name; done && ` + restore); err != nil {
			t.Fatalf("%s, %s: %v\n%s", take, restore, err, out)
		}
		for i := range objects {
			if got, err := db.Get(t.Context(), fmt.Sprint("o/", i)); err != nil || !bytes.Equal(got.Value, value(i)) {
				t.Fatalf("after %s, object %d has %d bytes: %v", restore, i, len(got.Value), err)
			}
		}
	}
	if out, err := sh("mkdir unpacked && tar -x -C unpacked <monday.tar && $T backup verify unpacked"); err != nil {
		t.Errorf("tar made no backup of the archive: %v\n%s", err, out)
	}

	if out, err := sh(`! $T backup s3://full/y --metrics-file m.prom && ! test -e m.prom && $T backup s3://backups/tuesday --metrics-file m.prom &&
		grep '^theseus_backup_success_timestamp_seconds [1-9]' m.prom`); err != nil {
		t.Errorf("the metric should follow a success, and nothing else: %v\n%s", err, out)
	}

	for _, c := range []struct{ script, complaint string }{
		{"$T backup s3://backups/monday", "not empty"},
		{"$T backup s3://backups", "lacks a bucket or a path"},
		{"$T backup s3://nowhere/x", "NoSuchBucket"},
		{"$T backup gs://backups/x", "none of these"},
		{"AWS_ENDPOINT_URL_S3=minio:9000 $T backup s3://backups/x", "no http or https URL"},
		{"AWS_ACCESS_KEY_ID=bad $T backup s3://backups/x", "no such access key"},
		{"AWS_ACCESS_KEY_ID=bad $T restore s3://backups/monday", "no such access key"},
		{"$T backup s3://full/x", "quota exceeded"},
		{"$T restore s3://full/x --existing overwrite", "not a finished backup"},
		{"$T backup - | head -c 100 >/dev/null", "broken pipe"},
		{"head -c 100000 monday.tar | $T restore - --existing overwrite", "not a finished backup"},
		{"head -c -2048 monday.tar | $T backup verify -", "not a finished backup"}, // cut between two files
		{"$T backup verify - </dev/null", "not a finished backup"},
	} {
		if out, err := sh(c.script); err == nil || !strings.Contains(out, c.complaint) {
			t.Errorf("%s should fail with %q: %v\n%s", c.script, c.complaint, err, out)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "theseus-backup-*")); len(left) > 0 {
		t.Errorf("temporary copies are left: %v", left)
	}
}
