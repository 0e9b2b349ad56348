"""redis-py's transactions, in a database 1 that has them. usage: python3 transactions.py PORT"""
import sys
from concurrent.futures import ThreadPoolExecutor

import redis

r = redis.Redis(port=int(sys.argv[1]), db=1)
ADA, BOB = "{py}/ada", "{py}/bob"

assert r.mset({ADA: 100, BOB: 0}) and not r.msetnx({ADA: 1, "{py}/cy": 1})
assert r.pipeline().decrby(ADA, 60).incrby(BOB, 60).mget(ADA, BOB).execute() == [40, 60, [b"40", b"60"]]


def pay(pipeline: redis.client.Pipeline) -> None:
    ada, bob = map(int, pipeline.mget(ADA, BOB))
    pipeline.multi()
    pipeline.set(ADA, ada - 1).set(BOB, bob + 1)


with ThreadPoolExecutor(4) as pool:
    list(pool.map(lambda _: r.transaction(pay, ADA, BOB), range(20)))

for refused in (r.pipeline().set(ADA, 0).set("elsewhere", 0).execute, lambda: r.transaction(pay, ADA, "{other}")):
    try:
        refused()
        raise AssertionError("a transaction spanned two places")
    except redis.ResponseError as error:
        assert "not in one place" in str(error), error
assert r.pipeline().get(ADA).get(BOB).execute() == [b"20", b"80"]
