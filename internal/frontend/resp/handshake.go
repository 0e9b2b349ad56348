package resp

import (
	"strings"

	"github.com/tidwall/redcon"
)

// redisVersion is what clients are told, since some choose their commands by it.
const redisVersion = "7.0.0"

// settings are those that redis-benchmark and subscribers ask for.
var settings = map[string]string{"save": "", "appendonly": "yes", notifications: "K$g"}

// notifications is a setting that programs turn on before they subscribe. Here it is always on.
const notifications = "notify-keyspace-events"

// handshake answers the commands that stock clients send for their own purposes.
func (s *session) handshake(name string, args [][]byte) {
	first := ""
	if len(args) > 0 {
		first = strings.ToUpper(string(args[0]))
	}
	switch {
	case name == "PING" && len(args) == 0:
		s.out = redcon.AppendString(s.out, "PONG")
	case (name == "PING" || name == "ECHO") && len(args) == 1:
		s.out = redcon.AppendBulk(s.out, args[0])
	case name == "HELLO":
		s.hello(first, args)
	case name == "SELECT" && first == "0", name == "CLIENT" && (first == "SETNAME" || first == "SETINFO"):
		s.reply(okay)
	case name == "SELECT":
		s.fail(invalid("Theseus has only database 0"))
	case name == "AUTH":
		s.auth(args)
	case name == "COMMAND":
		s.out = redcon.AppendArray(s.out, 0)
	case name == "INFO":
		s.out = redcon.AppendBulkString(s.out, "# Server\r\nserver_name:theseus\r\nredis_version:"+redisVersion+
			"\r\nredis_mode:standalone\r\n# Persistence\r\nloading:0\r\n# Replication\r\nrole:master\r\n")
	case name == "CONFIG" && first == "GET" && len(args) == 2:
		if value, ok := settings[string(args[1])]; ok {
			s.pairs(string(args[1]), value)
		} else {
			s.pairs()
		}
	case name == "CONFIG" && first == "SET" && len(args) == 3 && strings.EqualFold(string(args[1]), notifications):
		s.reply(okay)
	default:
		s.fail(invalid("unknown command '%.40s'; Theseus has Redis's commands for strings, counters and expiry", name))
	}
}

func (s *session) hello(protocol string, args [][]byte) {
	if protocol != "" && protocol != "2" && protocol != "3" {
		s.out = redcon.AppendError(s.out, "NOPROTO unsupported protocol version")
		return
	}
	if !s.helloAuth(args) {
		return
	}
	if protocol != "" {
		s.resp3 = protocol == "3"
	}
	speaking := redcon.SimpleInt(2)
	if s.resp3 {
		speaking = 3
	}
	s.pairs("server", "theseus", "version", redisVersion, "proto", speaking, "id", redcon.SimpleInt(0),
		"mode", "standalone", "role", "master", "modules", []string{})
}
