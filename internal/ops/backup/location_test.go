package backup

import (
	"os"
	"testing"
	"time"
)

func TestRemoteStorageIsNotMistakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	cluster, opts := holding(map[string][]byte{"k": []byte("v")}), Options{Timeout: time.Minute}
	for _, location := range []string{"s3://bucket", "s3:///x", "gs://bucket", "https://host/x", "file:///tmp/x", "s3:/bucket", "me@host:backups", "remote:dir/x"} {
		if _, err := Take(t.Context(), cluster, location, "", opts); err == nil {
			t.Errorf("a backup to %s succeeded", location)
		}
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("the refused backups left %v behind", left)
	}
	for _, dir := range []string{"./s3:", "backup-2027-01-04T12:00:00Z", "backups/2027-01-04T12:00:00Z"} {
		if _, err := Take(t.Context(), cluster, dir, "", opts); err != nil {
			t.Errorf("a backup to the folder %s: %v", dir, err)
		}
	}
}
