package quorum

import "testing"

func TestHashTagsFollowRedisCluster(t *testing.T) {
	for name, want := range map[string]string{
		"{user1000}.following": "user1000", "foo{}{bar}": "", "foo{{bar}}zap": "{bar", "foo{bar}{zap}": "bar",
		"plain": "", "}{": "", "a}b{c}": "c", "{open": "",
	} {
		if got := HashTag(name); got != want {
			t.Errorf("the tag of %q is %q, want %q", name, got, want)
		}
	}
}

func TestAPlaceHashesItsTag(t *testing.T) {
	with := Sharding{Count: 2048}
	const name = "world/{plaza}/ball"
	if got, want := with.Of(name), ShardOf("plaza", 2048); got != want {
		t.Errorf("the shard is %d, want %d", got, want)
	}
	for end := range len(name) + 1 {
		shard, ok := with.OfPrefix(name[:end])
		if whole := end >= len("world/{plaza}"); ok != whole || ok && shard != with.Of(name) {
			t.Errorf("prefix %q: shard %d, %v", name[:end], shard, ok)
		}
	}
}
