#!/bin/sh
# usage: proto/typescript.sh FOLDER
# Writes client.proto's codec for the TypeScript client, as FOLDER/client.ts. Needs protoc and npm.
# A client only encodes requests and only decodes responses, and the other halves would add to its bundle.
set -eu
out=$(cd "$1" && pwd)
cd "$(dirname "$0")"
[ -n "$(find node_modules -maxdepth 0 -newer package-lock.json 2>/dev/null)" ] || npm ci --silent --ignore-scripts --no-audit --no-fund
protoc --plugin=node_modules/.bin/protoc-gen-ts_proto --ts_proto_out="$out" \
	--ts_proto_opt=env=browser,forceLong=bigint,useOptionals=all,initializeFieldsAsUndefined=false,removeEnumPrefix=true,unrecognizedEnum=false,enumsAsLiterals=true \
	--ts_proto_opt=outputJsonMethods=false,outputPartialMethods=false,comments=false,annotateFilesWithVersion=false,exportCommonSymbols=false \
	--ts_proto_opt='outputEncodeIncludeTypes=[.](Request|Hello|Retry|Update|Step|Range|LogRange)$' \
	--ts_proto_opt='outputDecodeIncludeTypes=[.](Response|Advice|Server|ShardMap|Route|Space|Entry|Receipt|LogPage|LogEntry)$' \
	client.proto
