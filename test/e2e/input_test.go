package e2e

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readText(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return string(text)
}

func TestFilesAsWindowsSavesThem(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Shards: 8, Secure: true})
	server := c.Servers()[0]
	files := map[string]string{
		"addresses": server.Address + "\n",
		"history":   `{"client":1,"object":"door","op":"put","value":"a","start":100,"end":180,"outcome":"ok"}` + "\n",
		"workload":  readText(t, "../../workloads/three-servers.json"),
	}
	for _, name := range []string{"ca.pem", "admin.token", "server/keys.pem"} {
		files[filepath.Base(name)] = readText(t, c.Credentials(), name)
	}
	for name, form := range map[string]encoding.Encoding{
		"CRLF": unicode.UTF8, "a BOM": unicode.UTF8BOM,
		"UTF-16LE": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		t.Run(name, func(t *testing.T) {
			sh := newShell(t, "file:addresses")
			for file, text := range files {
				saved, err := form.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
				check(t, err)
				check(t, os.WriteFile(filepath.Join(sh.dir, file), []byte(saved), 0o600))
			}
			sh.play(t, `$ theseus put k v --ca ca.pem --token-file admin.token >/dev/null
$ theseus check history >/dev/null && theseus check - <history >/dev/null
$ theseus bench workload --set no_such_key=1 2>&1 | grep -c no_such_key
1`)
			joiner, err := c.AddSpec(t.Context(), cluster.Spec{Region: "a", Flags: []string{"--credentials", sh.dir}})
			check(t, err)
			joiner.Terminate(time.Minute)
		})
	}

	config, err := c.TLS()
	check(t, err)
	for _, protocol := range []int{2, 3} {
		authRedis(t, server.RESP, config, protocol, strings.TrimSpace(files["admin.token"])+"\r\n")
	}
}

func authRedis(t *testing.T, address string, config *tls.Config, protocol int, token string) {
	rdb := redis.NewClient(&redis.Options{Addr: address, TLSConfig: config, Protocol: protocol, Password: token, ReadTimeout: time.Minute})
	defer rdb.Close()
	if err := rdb.Ping(t.Context()).Err(); err != nil {
		t.Errorf("a token with its line ending, in RESP%d: %v", protocol, err)
	}
}

// The last entry of each list is the one that matters.
func TestListsAsPeopleTypeThem(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Shards: 8})
	nobody, release, err := cluster.ReservePorts(0)
	check(t, err)
	defer release()
	for _, form := range []string{"%s, %s", "%s %s", "%s/,%s/,", "%s\r\n%s\r\n"} {
		joiner, err := clustertest.New(t, cluster.Options{}).AddSpec(t.Context(), cluster.Spec{Region: "a", Flags: []string{
			"--join", fmt.Sprintf(form, fmt.Sprint("127.0.0.1:", nobody.Native), c.Servers()[0].Address),
			"--allow-origin", fmt.Sprintf(form, "other.example.com", "https://app.example.com"),
		}})
		check(t, err)
		for deadline := time.Now().Add(time.Minute); joiner.Ready(t.Context()) != nil; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with a list like %q, it joined nobody", form)
			}
		}
		request, _ := http.NewRequest(http.MethodGet, "http://"+joiner.HTTP+"/v1/members", nil)
		request.Header.Set("Origin", "https://app.example.com")
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("with a list like %q, the page got %s", form, response.Status)
		}
		joiner.Terminate(time.Minute)
	}
	want(t, exec.Command(clustertest.Binary(t), "list", "--addr", " "+c.Servers()[0].Address+"/\r\n"), "")
}

// The chart puts a pod's address in brackets, whichever kind it is.
func TestAnAdvertisedAddressMayHaveBrackets(t *testing.T) {
	t.Parallel()
	for _, ip := range []string{"127.0.0.1", "::1"} {
		t.Run(ip, func(t *testing.T) {
			probe, err := net.Listen("tcp", net.JoinHostPort(ip, "0"))
			if err != nil {
				t.Skip(err)
			}
			probe.Close()
			c := clustertest.New(t, cluster.Options{})
			var addresses []string
			for _, region := range []string{"a", "b", "c"} {
				ports, release, err := cluster.ReservePorts(0)
				check(t, err)
				t.Cleanup(release)
				addresses = append(addresses, net.JoinHostPort(ip, fmt.Sprint(ports.Native)))
				_, err = c.AddSpec(t.Context(), cluster.Spec{Region: region, Join: addresses[:1], Flags: []string{
					"--listen", addresses[len(addresses)-1], "--advertise", fmt.Sprintf("[%s]:%d", ip, ports.Native)}})
				check(t, err)
			}
			newShell(t, addresses[0]).play(t, fmt.Sprintf(`$ theseus init --shards 8 >/dev/null && theseus put k v >/dev/null
$ theseus status | grep -cF ' %s '
1`, addresses[2]))
		})
	}
}
