# Draws the first table of a Markdown page as an SVG:
#
#   jq -Rnrf compare/bars.jq docs/performance.md >docs/images/latency.svg
#
# Each row whose name starts with p50 or p99 becomes a panel. Its cells are "A / B / C", in ms from
# each region. The first column of figures is the floor, and the others are systems.

def cells: split("|")[1:-1] | map(gsub("^[ *]+|[ *]+$"; ""));
def figures: split(" / ") | map(gsub(","; "") | tonumber? // null); # "∞" has no bar
def text($x; $y; $more): "<text x=\"\($x)\" y=\"\($y)\" \($more)>\(.)</text>";
def rect($x; $y; $w; $h; $system):
  "<rect x=\"\($x)\" y=\"\($y)\" width=\"\($w)\" height=\"\($h)\" fill=\"\(["#0b7285", "#868e96", "#e8590c", "#5f3dc4"][$system])\"/>";
def dashes($x; $y; $w): "<path d=\"M\($x) \($y)h\($w)\" stroke=\"#212529\" stroke-dasharray=\"4 3\"/>";

([inputs] | .[map(startswith("|")) | index(true):] | .[:map(startswith("|")) | index(false)] | map(cells)) as $table
| $table[0][2:] as $systems
| [$table[] | select(.[0] | test("^p(50|99)")) | {name: .[0], floor: (.[1] | figures), systems: (.[2:] | map(figures))}] as $panels
| (190 / ([$panels[].systems[][]] | max)) as $scale
| ($systems | length * 32) as $bars | ($bars + 22) as $region | (3 * $region + 30) as $panel
| (($panels | length) * $panel + 10) as $width
| "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 \($width) 310\" width=\"\($width)\" role=\"img\" font-family=\"sans-serif\" font-size=\"13\" fill=\"#212529\">",
  "<title>Latency from each region, for \($systems | join(", "))</title>",
  "<rect width=\"\($width)\" height=\"310\" fill=\"#fff\"/>",
  ($systems + ["floor"] | to_entries[] | (20 + 125 * .key) as $x
    | if .value == "floor" then dashes($x - 6; 20; 18) else rect($x; 14; 12; 12; .key) end, (.value | text($x + 17; 25; ""))),
  ($panels | to_entries[] | (20 + .key * $panel) as $left | .value
    | (.name | text($left; 58; "font-weight=\"bold\"")),
      (range(3) as $r | ($left + $r * $region) as $x
        | (.systems | to_entries[] | .key as $s | .value[$r] | ((. // 0) * $scale | round) as $height
            | rect($x + 32 * $s; 280 - $height; 29; $height; $s),
              (if . then round else "∞" end | text($x + 32 * $s + 14; 275 - $height; "text-anchor=\"middle\""))),
          dashes($x - 3; 280 - (.floor[$r] * $scale | round); $bars + 3),
          ("region \(["a", "b", "c"][$r])" | text($x + $bars / 2; 298; "text-anchor=\"middle\"")))),
  "</svg>"
