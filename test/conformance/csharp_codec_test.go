package conformance

import (
	"encoding/hex"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
	"github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// withInternals compiles a program of testdata together with the C# client. The result runs it, and returns its lines.
func withInternals(t *testing.T, source string) func(args ...string) []string {
	mono, program := testutil.Program(t, "mono"), t.TempDir()+"/program.exe"
	check(t, run(".", testutil.Program(t, "mcs"), "-out:"+program, "-checked", "-r:System.Numerics", "-recurse:../../sdk/csharp/Runtime/*.cs", "testdata/"+source))
	return func(args ...string) []string {
		cmd := exec.Command(mono, append([]string{program}, args...)...)
		cmd.Stderr = t.Output()
		return strings.Split(strings.TrimSuffix(string(must(cmd.Output())(t)), "\n"), "\n")
	}
}

// TestCSharpCodec holds the codec that is written by hand to client.proto, field by field.
func TestCSharpCodec(t *testing.T) {
	t.Parallel()
	codec := withInternals(t, "Codec.cs")
	for _, line := range codec("enums") {
		words := strings.Fields(line)
		enum := strings.Replace(words[0], "Verb", "Action", 1)
		values := clientpb.File_client_proto.Enums().ByName(protoreflect.Name(enum)).Values()
		var number protoreflect.EnumNumber
		must(fmt.Sscan(words[2], &number))(t)
		if value := values.ByNumber(number); value == nil || plain(value.Name()) != strings.ToLower(enum+words[1]) {
			t.Errorf("client.proto has no %s", line)
		}
	}
	for _, line := range codec("requests") {
		encoded, meaning, _ := strings.Cut(line, " ")
		var got, want clientpb.Request
		check(t, proto.Unmarshal(must(hex.DecodeString(encoded))(t), &got))
		check(t, prototext.Unmarshal([]byte(meaning), &want))
		if !proto.Equal(&got, &want) {
			t.Errorf("%v is encoded as %v", &want, &got)
		}
	}

	// Each field must reach the member of its name, if there is one, and no other.
	derived := func(member string) bool {
		path, _, _ := strings.Cut(member, "=")
		return slices.Contains([]string{".packeddamaged", ".log.damaged", ".log.bytes", ".log.entries.number"}, path)
	}
	members := slices.DeleteFunc(strings.Fields(codec("members")[0]), derived)
	samples := samplesOf(new(clientpb.Response).ProtoReflect())
	args := []string{"responses"}
	for _, s := range samples {
		args = append(args, hex.EncodeToString(must(proto.Marshal(s.message.Interface()))(t)))
	}
	decoded := codec(args...)
	for i, s := range samples {
		var want []string
		if at := slices.Index(members, s.path); at >= 0 {
			want, members = []string{s.path + "=" + s.shown}, slices.Delete(members, at, at+1)
		}
		if got := slices.DeleteFunc(strings.Fields(decoded[i]), derived); !slices.Equal(got, want) {
			t.Errorf("%s is decoded as %q, not %q", s.path, got, want)
		}
	}
	if len(members) > 0 {
		t.Errorf("client.proto has no %q", members)
	}
}

func plain(name protoreflect.Name) string {
	return strings.ToLower(strings.ReplaceAll(string(name), "_", ""))
}

// sample is a message in which one field is set, at any depth.
type sample struct {
	message     protoreflect.Message
	path, shown string
}

func samplesOf(kind protoreflect.Message) (samples []sample) {
	for i, fields := 0, kind.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		add := func(value protoreflect.Value, inner, shown string) {
			m := kind.New()
			if field.IsList() {
				m.Mutable(field).List().Append(value)
			} else {
				m.Set(field, value)
			}
			samples = append(samples, sample{m, "." + plain(field.Name()) + inner, shown})
		}
		if field.Message() == nil {
			value, shown := scalarOf(field)
			add(value, "", shown)
			continue
		}
		inner := kind.NewField(field)
		if field.IsList() {
			inner = inner.List().NewElement()
		}
		for _, s := range samplesOf(inner.Message()) {
			add(protoreflect.ValueOfMessage(s.message), s.path, s.shown)
		}
	}
	return samples
}

// scalarOf returns a value that needs the field's whole type, and how the client shows it.
func scalarOf(field protoreflect.FieldDescriptor) (protoreflect.Value, string) {
	var value any
	switch field.Kind() {
	case protoreflect.BytesKind:
		if field.Name() == "version" {
			return protoreflect.ValueOf([]byte("abc")), "616263"
		}
		return protoreflect.ValueOf([]byte("abc")), "abc"
	case protoreflect.StringKind:
		value = "abc"
	case protoreflect.BoolKind:
		value = true
	case protoreflect.EnumKind:
		value = protoreflect.EnumNumber(8)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		value = uint32(1<<30 + 7)
	case protoreflect.Int64Kind:
		value = int64(1<<40 + 7)
	case protoreflect.Sint64Kind:
		value = int64(-1<<40 - 7)
	default:
		value = uint64(1<<40 + 7)
	}
	return protoreflect.ValueOf(value), fmt.Sprint(value)
}
