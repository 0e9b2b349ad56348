package e2e

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestACommandThatCannotPrintSaysWhetherItChangedAnything(t *testing.T) {
	t.Parallel()
	newShell(t, clustertest.Start(t, cluster.Options{Shards: 2}).Target()).play(t, `
$ theseus add coins 5 >/dev/full 2>&1; echo $? $(theseus get coins)
4 5
$ theseus put hat red --json >/dev/full 2>&1; echo $? $(theseus get hat)
4 red
$ theseus put hat blue >/dev/full; echo $?
0
$ theseus put hat green --if-absent >/dev/full 2>&1; echo $?
7
$ theseus get hat >/dev/full 2>&1; echo $?
1
$ theseus credentials new creds >/dev/full 2>&1; echo $?
4
$ theseus credentials token creds --subject ada --admin >/dev/full 2>&1; echo $?
1
$ theseus version >/dev/full 2>&1; echo $?
1`)
}

func TestANameIsPrintedOnOneLine(t *testing.T) {
	t.Parallel()
	target := clustertest.Start(t, cluster.Options{Shards: 2}).Target()
	db := connect(t, target)
	for _, name := range []string{"{eve}/hat\nworld/map", "a\x1b[2J", "b\xff", "c ", `"d"`, "é and f"} {
		_, err := db.Put(t.Context(), name, []byte("v"))
		check(t, err)
	}
	newShell(t, target).play(t, `
$ theseus list | LC_ALL=C sort
"\"d\""
"a\x1b[2J"
"b\xff"
"c "
"{eve}/hat\nworld/map"
é and f
$ theseus get --place '{eve}/' | cut -f1; theseus watch --place '{eve}/' --count 1 | cut -f1
"{eve}/hat\nworld/map"
"{eve}/hat\nworld/map"`)
}
