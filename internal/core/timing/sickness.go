package timing

// Finding sick servers (health.Judge).
const (
	// ProbeRound is the least gap between two rounds of probes.
	ProbeRound = 2 * Tick
	// IdleProbeRound replaces it while a server has no calls, and no reason to doubt its health.
	IdleProbeRound = Stall
	// ProbeFresh is how long an answer shows that a peer's report is current. It is less than an outage takes to be judged.
	ProbeFresh = 7 * RoundTrip
	// ProbesLost is how long no peer may answer a probe before a server says that it is cut off.
	ProbesLost = Stall
	// SickLate is the least lateness that counts as sickness. It is about what a detour costs.
	SickLate = RoundTrip / 2
	// StrainLate is the least wait for which a server sends its clients to its neighbours. A call meets it four times or so.
	StrainLate = Slack
	// Hiccup is a lateness that shows a lost packet. It is less than TCP's least timeout.
	Hiccup = RoundTrip
	// MostLate is the most that one sample counts for.
	MostLate = 5 * RoundTrip
	// HungSync is the sync for which a server no longer counts as a spare vote. A call may need two or three in a row.
	HungSync = Stall
	// SickLasting is how long a server is late before it asks to lose its seats. Noisy neighbours and collections are over sooner.
	SickLasting = 3 * Stall
	// LagLate is the least lateness for which a region's clients leave it. A call meets it two or three times.
	LagLate = 3 * SickLate
	// StarvedDead replaces Dead for a server whose whole region is starved of CPU.
	StarvedDead = 2 * Gossip
	// SickLag is added to a sick server's estimate. It outweighs LateLag.
	SickLag = 5 * LateLag
)
