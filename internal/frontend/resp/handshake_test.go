package resp

import (
	"io"
	"net"
	"strings"
	"testing"
)

// converse sends commands, hangs up its own side, and returns the replies.
func (f fixture) converse(t *testing.T, commands string) string {
	t.Helper()
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, commands)
	conn.(*net.TCPConn).CloseWrite()
	replies, _ := io.ReadAll(conn)
	return string(replies)
}

func TestAClientOfAnotherDatabaseTouchesNoKey(t *testing.T) {
	f := start(t)
	f.converse(t, "SET config production\nQUIT\n")
	for _, selection := range []string{"SELECT 1", "SELECT 0 1", "MULTI\nSELECT 1\nEXEC", "SELECT 1\nMULTI\nSELECT 0\nEXEC"} {
		replies := f.converse(t, selection+"\nGET config\nSCAN 0\nSET config staging\nDEL config\nQUIT\n")
		if strings.Contains(replies, "production") || strings.Contains(replies, "config") || f.Store.Writes() != 1 {
			t.Fatalf("after %q: %d writes, and the replies %q", selection, f.Store.Writes(), replies)
		}
	}
	if replies := f.converse(t, "SELECT 1\nSELECT 0\nGET config\nQUIT\n"); !strings.Contains(replies, "production") {
		t.Errorf("back in database 0: %q", replies)
	}
}

func TestOptionsThatCannotBeHonouredAreRefused(t *testing.T) {
	f := start(t)
	for _, command := range []string{"HELLO 2 DB 1", "HELLO 2 AUTH user", "CONFIG SET notify-keyspace-events Ex"} {
		if replies := f.converse(t, command+"\nQUIT\n"); !strings.HasPrefix(replies, "-ERR") {
			t.Errorf("%s: %q", command, replies)
		}
	}
	if replies := f.converse(t, "CLIENT REPLY OFF\nSET x v\nPING\n"); strings.Contains(replies, "+") || f.Store.Writes() > 0 {
		t.Errorf("a client that expects no replies got %q", replies)
	}
}

func TestACommandThatIsCutAnywhereIsNotApplied(t *testing.T) {
	f := start(t)
	for _, command := range []string{"*5\r\n$3\r\nSET\r\n$1\r\nx\r\n$2\r\nvv\r\n$2\r\nEX\r\n$2\r\n10\r\n", "SET x vv EX 10\r\n"} {
		for cut := range len(command) {
			if f.converse(t, command[:cut]); f.Store.Writes() > 0 {
				t.Fatalf("%q was applied", command[:cut])
			}
		}
	}
}

// ioredis selects only as it connects, and goes on whatever the answer.
func TestACallerThatSelectedTooSoonIsMadeToConnectAgain(t *testing.T) {
	f := start(t)
	f.server.Unready.Store(true)
	replies := f.converse(t, "SELECT 1\nSELECT 1\nGET x\nPING\nQUIT\n")
	if strings.Count(replies, "-UNAVAILABLE") != 2 || !strings.Contains(replies, "a SELECT was refused") || strings.Contains(replies, "PONG") {
		t.Errorf("the replies are %q", replies)
	}
}
