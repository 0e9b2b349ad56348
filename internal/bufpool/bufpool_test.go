package bufpool

import (
	"bytes"
	"testing"
)

func TestEverySizeHasOneClassThatWastesLittle(t *testing.T) {
	lastIndex, lastCapacity := class(0)
	for size := 1; size <= 1<<maxShift; size++ {
		index, capacity := class(size)
		if size > lastCapacity {
			lastIndex, lastCapacity = lastIndex+1, capacity
		}
		if index != lastIndex || capacity != lastCapacity || capacity < size || capacity > max(size+size/4, 1<<minShift) {
			t.Fatalf("%d bytes get class %d, of %d", size, index, capacity)
		}
	}
	if lastIndex != len(pools)-1 {
		t.Errorf("the last class is %d of %d", lastIndex, len(pools))
	}
}

func TestPutPoisonsEveryKilobyte(t *testing.T) {
	for _, size := range []int{1, 64, 65, 5000, 1 << 20, 1<<maxShift + 1} {
		want := bytes.Repeat([]byte{byte(size)}, size)
		b := Clone(want)
		if other := Clone(want); &other[0] == &b[0] || !bytes.Equal(b, want) {
			t.Fatalf("a buffer of %d bytes was handed out twice, or is wrong", size)
		}
		Put(b)
		if n := min(size, poisonEvery); bytes.Equal(b[:n], want[:n]) || b[size-1] == want[size-1] {
			t.Errorf("part of a buffer of %d bytes is intact after Put", size)
		}
	}
}

func TestAWarmPoolAllocatesNothing(t *testing.T) {
	// The average is rounded down, which allows for the buffers that sync.Pool drops under the race detector.
	if n := testing.AllocsPerRun(1000, func() { Put(Grow(Get(5000), 20_000)) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
