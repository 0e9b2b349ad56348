package e2e

import "testing"

func TestTransactionsAndLogsOverHTTPAndTheCommandLine(t *testing.T) {
	t.Parallel()
	servers, sh := startMarket(t)
	sh.env = append(sh.env, "THESEUS_SPACE=market", "M=http://"+servers[1].HTTP+"/v1/spaces/market", `TERSE=s/"(version|message|cursor|time)":"([^"\]|\\.)*"|"(ttl_ms)":[0-9]+/\1\3/g`)
	sh.play(t, `
$ theseus commit --help | sed -n '/^  {"steps"/,/^  ]}/p' >sale.json; theseus commit <sale.json 2>why; echo $?; grep -c 'step 0, on "{fair}/ada/sword"' why
{"step":0,"current":{"name":"{fair}/ada/sword","absent":true}}
7
1
$ theseus put '{fair}/ada/sword' sharp; theseus commit <sale.json | sed -E "$TERSE"; theseus snapshot '{fair}/bob/sword' '{fair}/ada/sword'
{version,"totals":[50,1]}
{fair}/bob/sword	sharp
{fair}/ada/sword (absent)
$ theseus put '{fair}/ada/sword' blunt --ttl 1h; curl -s -d @sale.json -w '%{http_code}' $M/commit | sed -E "$TERSE"
{"error":"condition_failed",message,"step":1,"current":{"name":"{fair}/bob/sword",version,"value":"sharp"}}
412
$ curl -s -d '{"steps":[{"op":"delete","name":"{fair}/ada/gold"},{"op":"add","name":"{fair}/ada/sword","delta":1}]}' -w '%{http_code}' $M/commit | sed -E "$TERSE"
{"error":"not_a_number",message,"step":1,"current":{"name":"{fair}/ada/sword",version,"value":"blunt",ttl_ms}}
409
$ { curl -sg "$M/snapshot?name={fair}/x&name={fair}/ada/gold"; curl -s -d '{"names":["{fair}/x","{fair}/ada/gold"]}' $M/snapshot; } | uniq | tee seen | sed -E "$TERSE"
{"objects":[{"name":"{fair}/x","absent":true},{"name":"{fair}/ada/gold",version,"value":"50"}]}
$ echo '{"steps":[{"op":"add","name":"{fair}/ada/gold","delta":1,"if_'$(grep -o 'version":"[^"]*"' seen)'}]}' >once.json; for n in 1 2; do curl -s -d @once.json $M/commit | grep -o 'totals.*\|condition_failed'; done
totals":[51]}
condition_failed
$ cat sale.json sale.json | theseus commit 2>&1 | grep -c 'not one JSON document'; theseus commit --space default <sale.json 2>&1 | grep -c 'no transactions'
1
1
$ sed 's/{fair}.news/news/' sale.json | curl -s -d @- $M/commit | grep -c 'not in one place'; head -c 3000000 /dev/zero | curl -s --data-binary @- -o /dev/null -w '%{http_code}' $M/commit
1
413
$ curl -s -H 'If-Match: *' -d @sale.json -o /dev/null -w '%{http_code}' $M/commit
400
$ echo '{"steps":[{"op":"append","name":"{fair}/news","value":"paid","keep":9},{"op":"add","name":"{fair}/ada/gold","delta":-30,"min":0}]}' >pay.json; for key in 1 1 2 2; do curl -s -H "Idempotency-Key: $key" -d @pay.json $M/commit | grep -o 'totals.*\|condition_failed\|"step":[0-9]' | tr -d '"' | xargs; done
totals:[2,21]}
totals:[2,21]}
condition_failed step:1
condition_failed
$ theseus commit <pay.json 2>/dev/null | grep -o '"step":[0-9]'; curl -s -H 'Idempotency-Key: 1' -d '{"steps":[{"op":"delete_log","name":"{fair}/news"}]}' $M/commit | grep -o key_reused; theseus log retain '{fair}/news'
"step":1
key_reused
--keep 9 --ttl 0s
$ a='{"op":"add","name":"{till}/a","delta":-5}' b='{"op":"add","name":"{till}/b","delta":5}'; for steps in "$a,$b" "$b,$a" '{"op":"check","name":"{till}/c","if_absent":true},'"$a,$b" "$a,$b"; do curl -s -H 'Idempotency-Key: 1' -d "{\"steps\":[$steps]}" -o /dev/null -w '%{http_code} ' $M/commit; done; theseus snapshot '{till}/b'
200 422 422 200 {till}/b	5
$ for bounds in 'add=-22&min=0' 'add=1&max=21' 'add=-21&min=0&max=0' 'ttl=5&min=0' 'add=1&min=x'; do curl -sg -X POST -o /dev/null -w '%{http_code} ' "$M/objects/{fair}/ada/gold?$bounds"; done; theseus add '{fair}/ada/gold' --min -3 -3 --max -3
412 412 200 400 400 -3
$ url=$(curl -s -A Mozilla/5.0 -d once -o /dev/null -w '%{redirect_url}' $M/logs/browser); for n in 1 2; do curl -s -A Mozilla/5.0 -d once "$url"; done; for n in 1 2; do curl -s -H 'Idempotency-Key: 1' -d twice $M/logs/browser; done
1
1
2
2
$ for what in "-X DELETE $M/logs/browser" "-X PUT $M/logs/browser?keep=1" "-d @pay.json $M/commit"; do curl -s -A Mozilla/5.0 -o /dev/null -w '%{http_code} ' $what; done; theseus log read browser | xargs
307 307 307 1 once 2 twice
$ curl -s -X PUT "$M/logs/browser?keep=1&ttl=1h"; theseus log retain browser --json; theseus follow browser --after 0 --skip-gaps --count 1; theseus log retain browser --keep 0; theseus log retain browser --json; theseus log delete browser
{"keep":1,"ttl_ms":3600000}
2	twice
{}
$ theseus append chat one; curl -s -d two $M/logs/chat; printf '\377' | theseus append chat --json; theseus follow chat --after 1 --count 2 --json | sed -E "$TERSE"; theseus follow chat --count 1
1
2
{"number":3}
{"number":2,"value":"two",time}
{"number":3,"value_base64":"/w==",time}
1	one
$ curl -s "$M/logs/chat?after=1&limit=1" | tee page | sed -E "$TERSE"; curl -s "$M/logs?prefix=c"; theseus log list
{"entries":[{"number":2,"value":"two",time}],"last":3,cursor}
{"names":["chat"]}
chat
{fair}/news
$ grep -o '2-[0-9a-f]*' page >cursor; curl -sN -m 60 -H 'Accept: text/event-stream' -H "Last-Event-ID: $(cat cursor)" "$M/logs/chat?after=0" >events & printf 'a\n\ndata: b' | curl -s --data-binary @- $M/logs/chat; until grep -qs :4, events || ! kill -0 $!; do sleep 0.05; done; kill $!; grep '^data' events | sed -E "$TERSE"
4
data: {"number":3,"value_base64":"/w==",time}
data: {"number":4,"value":"a\n\ndata: b",time}
$ for log in 'chat?last=0' 'unused?last=2'; do rm -f events; curl -sN -m 60 -H 'Accept: text/event-stream' "$M/logs/$log" >events & until grep -qs ^id events || ! kill -0 $!; do sleep 0.05; done; kill $!; grep '^[eid]' events | sed -E 's/-[0-9a-f]+/-ID/'; done
event: cursor
id: 4-ID
data: {"cursor":"4-ID"}
event: cursor
id: 0
data: {"cursor":"0"}
$ theseus log trim chat 1; curl -s "$M/logs/chat?after=0" | sed -E "$TERSE"; curl -s -X DELETE "$M/logs/chat?through=2"; curl -s -H 'Accept: text/event-stream' -w '%{http_code}' "$M/logs/chat?after=1" | sed -E "$TERSE"
{"error":"trimmed",message,"next":2}
{"error":"trimmed",message,"next":3}
410
$ curl -s -d five "$M/logs/chat?keep=2"; theseus follow chat --after 2 2>&1 | grep -c 'at entry 4'; theseus append chat six --keep 2; theseus log read chat
5
1
6
5	five
6	six
$ theseus append chat seven; theseus log read chat --last 1; curl -s "$M/logs/chat?last=5" | grep -o '"number":[0-9]\|"keep":2' | xargs; curl -s "$M/logs/chat?after=1&skip_gaps" | grep -c six
7
7	seven
number:6 number:7 keep:2
1
$ curl -s -X DELETE "$M/logs/chat?through=" | grep -c invalid; curl -s -X DELETE $M/logs/chat; for n in 1 2 3; do theseus append chat again; done | xargs; curl -s "$M/logs/chat?after=$(cat cursor)" | sed -E "$TERSE"
1
1 2 3
{"error":"log_gone",message}
$ theseus log delete chat; theseus log read chat
$ odd=$(printf '{odd}/a\nb'); theseus append "$odd" "$(printf 'hi\n7\tforged')" >/dev/null; theseus put "$odd" "$(printf 'a\nb')"; theseus log list '{odd}'; theseus log read "$odd"; theseus follow "$odd" --count 1; theseus snapshot "$odd"; theseus watch "$odd" --count 1
"{odd}/a\nb"
1	"hi\n7\tforged"
1	"hi\n7\tforged"
"{odd}/a\nb"	"a\nb"
"a\nb"`)
}
