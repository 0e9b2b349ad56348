package conformance

import (
	"crypto/md5"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// TestUnityPackage requires a .meta file for each asset, since Unity ignores one without it in an
// installed package. -update writes those that are missing. It also compiles the sample, and the README's code.
func TestUnityPackage(t *testing.T) {
	t.Parallel()
	const root = "../../sdk/csharp"
	importers := map[string]string{"": "DefaultImporter", ".cs": "MonoImporter", ".asmdef": "AssemblyDefinitionImporter", ".md": "TextScriptImporter", ".json": "PackageManifestImporter"}
	check(t, fs.WalkDir(os.DirFS(root), ".", func(asset string, entry fs.DirEntry, err error) error {
		if err != nil || asset == "." || strings.Contains(asset, "~") {
			return err
		}
		partner, isMeta := strings.CutSuffix(asset, ".meta")
		if !isMeta {
			partner += ".meta"
		}
		if _, err := os.Stat(filepath.Join(root, partner)); err == nil {
			return nil
		} else if isMeta || !*regenerate {
			t.Errorf("%s has no %s", asset, partner)
			return nil
		}
		meta := fmt.Sprintf("fileFormatVersion: 2\nguid: %x\n", md5.Sum([]byte("com.theseus-mem.client/"+asset)))
		if entry.IsDir() {
			meta += "folderAsset: yes\n"
		}
		return os.WriteFile(filepath.Join(root, partner), []byte(meta+importers[filepath.Ext(asset)]+":\n  externalObjects: {}\n"), 0o644)
	}))
	dir, readme := t.TempDir(), must(os.ReadFile(root+"/README.md"))(t)
	for i, block := range regexp.MustCompile("(?s)```csharp\n(.*?)```").FindAllSubmatch(readme, -1) {
		check(t, os.WriteFile(fmt.Sprint(dir, "/", i, ".cs"), block[1], 0o600))
	}
	check(t, run(".", testutil.Program(t, "mcs"), "-target:library", "-out:"+dir+"/sample.dll", "-r:System.Numerics", "-recurse:"+root+"/*.cs", "-recurse:"+dir+"/*.cs", "testdata/UnityEngine.cs"))
}
