# An inline Redis command stored other bytes than Redis would

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** `SET k "\x41"` stored `x41`. Likewise `'C:\new'` got a line break, and options after a tab became part of the value.

**Cause.** The splitter copied redcon's rules, which are not Redis's, and its fuzz test held it to them.

**Fix.** It follows Redis: `\xHH`, `\n`, `\r`, `\t`, `\b` and `\a` in double quotes, only `\'` in single ones, and tabs between words. It costs nothing.

**Test.** `TestInlineCommandsAreSplitAsRedisDoes`, in `internal/frontend/resp`. `FuzzInline` now requires that any bytes come back from their quoted form.
