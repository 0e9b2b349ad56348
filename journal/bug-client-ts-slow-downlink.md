# On a thin link, the TypeScript client never gets a place's state

**Open.** Crash or hang. Found by the outside review.

**How it shows.** On a thin link, TypeScript never gets a large place's state.

**Cause,** with lines as of `0160ef0`. A WebSocket shows nothing of a message until it is whole, and only a message calms the watchdog (sdk/typescript/src/connection.ts:225). The server sends 256 KiB in one message (internal/loop/conn.go:17, internal/frontend/native/websocket.go). The watchdog waits about 5 s at most.

**To try.** Send short messages. That costs more system calls for large values.  No fix has been attempted here yet.

**Test.** `TestAPlaceArrivesOverASlowDownlink`, which is expected to fail.
