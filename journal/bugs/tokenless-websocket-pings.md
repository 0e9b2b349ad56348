# WebSocket pings before the hello made honest calls fail

**Fixed.** Security. Found by a tester of security.

**How it showed.** 300 callers at each server, with no token, sent 6,500 pings each. Over half of an honest client's calls failed. A token holder's pings and empty messages had no bound at all.

**Cause.** The library answers or skips such frames by itself, so no limit saw them. Each ping cost a TLS record and a system call.

**Fix.** `webSocketInput` finds the frames beneath the library, and ends a connection that sends over 32 control or empty frames at once, or 10 a second after that. An empty last fragment is free, as some libraries end every message with one. With only that, 5,500 messages of one byte each still failed 60 of 159 honest rounds, so a hello may also come in at most 512 pieces.

**Cost.** A client that pings more often than that is disconnected. Ours send no WebSocket pings.

**Test.** `TestWebSocketFramesWithNoDataAreBounded`, `TestAHelloInThousandsOfMessagesIsRefused` and `TestAWebSocketMayPingAndEndMessagesWithEmptyFragments`, in internal/frontend/native.
