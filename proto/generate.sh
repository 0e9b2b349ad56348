#!/bin/sh
# Regenerates the Go code for the given .proto files of this folder, or for all
# of them. Each lands where its go_package says. Needs protoc; the two plugins
# are built at the versions in go.mod. For client.proto, it also needs npm, and
# regenerates the TypeScript client's codec and bundle.
set -eu
cd "$(dirname "$0")"
[ $# -gt 0 ] || set -- *.proto
module=$(go list -m)
protoc \
	--plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
	--plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
	--go_out=.. --go_opt=module="$module" \
	--go-vtproto_out=.. --go-vtproto_opt=module="$module" \
	--go-vtproto_opt=features=marshal+unmarshal+unmarshal_unsafe+size \
	"$@"
case " $* " in *" client.proto "*)
	./typescript.sh ../sdk/typescript/src/proto
	cd ../sdk/typescript
	node prepare.js
	npm run --silent bundle
	;;
esac
