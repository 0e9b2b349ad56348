package cluster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALateWipeHidesTheDiskAtOnceAndDeletesItLater(t *testing.T) {
	dir := t.TempDir()
	c, disk := &Cluster{opts: Options{Dir: dir, LateWipes: true}}, filepath.Join(dir, "a0")
	if err := os.MkdirAll(filepath.Join(disk, "store"), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := c.discard(disk); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 || left[0].Name() == "a0" {
		t.Errorf("after the wipe there is %v", left)
	}
	if err := c.CloseKeepingLogs(); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 0 {
		t.Errorf("after the close there is %v", left)
	}
}

func TestTheBinGivesWayWhenRoomIsShort(t *testing.T) {
	var b bin
	if !b.add("a0", 1000) || !b.add("a1", 800) || b.add("a2", 700) {
		t.Error("it should keep disks until a quarter of the room has gone")
	}
}
