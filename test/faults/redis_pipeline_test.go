package faults

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// redis-py, like other blocking clients, writes a whole pipeline before it reads any reply.
func TestAPipelineThatIsWrittenBeforeItIsReadEnds(t *testing.T) {
	t.Parallel()
	const commands = 200
	c := start(t, cluster.Options{Shards: 4})
	db, value := dial(t, c.Target()), bytes.Repeat([]byte("x"), 100_000)
	var pipeline bytes.Buffer
	for i := range commands {
		name := fmt.Sprint("mesh/", i)
		_, err := db.Put(bounded(t), name, bytes.ToUpper(value))
		must(t, err)
		fmt.Fprintf(&pipeline, "*3\r\n$6\r\nGETSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(name), name, len(value), value)
	}
	conn, err := net.Dial("tcp", c.Servers()[0].RESP)
	must(t, err)
	defer conn.Close()
	began := time.Now()
	conn.SetDeadline(began.Add(time.Minute))
	_, err = conn.Write(pipeline.Bytes())
	in := bufio.NewReader(conn)
	for i := 0; i < 2*commands && err == nil; i++ {
		_, err = in.ReadString('\n')
	}
	if err != nil {
		took, applied := time.Since(began).Round(time.Second), 0
		for i := range commands {
			if o, _ := db.Get(bounded(t), fmt.Sprint("mesh/", i)); bytes.Equal(o.Value, value) {
				applied++
			}
		}
		t.Errorf("the pipeline hung for %v, and %d of its %d commands took effect: %v", took, applied, commands, err)
	}
}
