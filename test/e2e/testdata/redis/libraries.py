"""Ordinary uses of redis-py, with its default settings. usage: python3 libraries.py PORT"""
import sys
import time

import redis

r = redis.Redis(port=int(sys.argv[1]))

pipeline = r.pipeline(transaction=False)  # a pipeline is otherwise a MULTI
for n in range(100):
    pipeline.set(f"py/{n}", n)
assert all(pipeline.execute())
assert r.mget("py/7", "py/none") == [b"7", None]
assert r.incr("py/7") == 8 and r.incrbyfloat("py/7", 0.5) == 8.5
assert r.expire("py/7", 1000) and r.ttl("py/7") > 900 and r.persist("py/7")
assert r.type("py/7") == b"string"
assert r.delete(*r.scan_iter("py/*")) == 100

try:
    r.pipeline().set("py/7", 1).execute()
    raise AssertionError("MULTI was accepted")
except redis.ResponseError:
    assert not r.exists("py/7")

lock = r.lock("py/lock", timeout=1000)
assert lock.acquire() and lock.owned() and not r.lock("py/lock").acquire(blocking=False)
assert r.execute_command("DELEX", "py/lock", "IFEQ", lock.local.token) == 1

assert lock.acquire()
try:
    lock.release()
    raise AssertionError("a script was accepted")
except redis.ResponseError:
    assert r.delete("py/lock") == 1

r.set("{py}/visitor", "here", px=50)
while r.get("{py}/visitor"):
    time.sleep(0.02)

listener = r.pubsub()
listener.psubscribe("__keyspace@0__:{py}/*")
messages = listener.listen()
assert next(messages)["type"] == "psubscribe"
r.set("{py}/ball", 1)
assert next(messages)["channel"] == b"__keyspace@0__:{py}/ball"
