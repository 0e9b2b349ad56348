// Package plant marks the sites of planted bugs, which show that the tests can fail.
// Each site stands beside the rule that its bug breaks, and its name says what the rule prevents:
//
//	if r.view.Joint() && plant.Bug != "propagation ignores the successor" {
//
// Without the build tag "planted", Bug is an empty constant, and the compiler removes every site.
// With the tag, the environment names at most one bug for the life of the process.
// Package internal/lab/sim/planted lists the tests that must catch each.
package plant

// Variable is the environment variable that names the bug.
const Variable = "THESEUS_BUG"
