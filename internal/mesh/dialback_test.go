package mesh

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"testing"
)

// behindFirewall has a node advertise a port that passes on its packets, and only the connections that greet it from its own region.
func behindFirewall(t *testing.T) option {
	return func(c *Config) {
		front, packets := listen(t, "")
		t.Cleanup(func() { front.Close() })
		inner, unused := listen(t, "")
		unused.Close()
		c.Listener, c.Packets, c.Advertise = inner, packets, front.Addr().String()
		region := c.Self.Region
		go func() {
			for in, err := front.Accept(); err == nil; in, err = front.Accept() {
				go passIfFrom(region, in, inner.Addr().String())
			}
		}()
	}
}

func passIfFrom(region string, in net.Conn, to string) {
	defer in.Close()
	var read bytes.Buffer
	r := bufio.NewReader(io.TeeReader(in, &read))
	_, _ = r.Discard(1) // the greeting then fails too
	if g, err := readGreeting(r); err != nil || g.Hello.Region != region {
		return
	}
	if out, err := net.Dial("tcp", to); err == nil {
		go func() { _, _ = io.Copy(out, io.MultiReader(&read, in)); out.Close() }()
		_, _ = io.Copy(in, out)
	}
}

func TestAnAddressThatOnlyNeighboursCanDialIsJudgedByTheirs(t *testing.T) {
	for want, neighbourHas := range map[Dialling]option{Undialable: func(*Config) {}, RegionClosed: behindFirewall(t)} {
		far := start(t, in("b", "", 0))
		neighbour := start(t, neighbourHas, join(far))
		converge(t, far, neighbour)
		newcomer := start(t, behindFirewall(t), join(far))
		converge(t, far, neighbour, newcomer)
		eventually(t, "a verdict", func() bool { return newcomer.Dialling() != Untried })
		if got, _ := newcomer.judgeAddress(); got != want {
			t.Errorf("its verdict is %d, not %d", got, want)
		}
	}
}
