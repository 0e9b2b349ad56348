// Package everycall draws the Go client's calls, options and kinds of space at random, behind a network that delays
// requests and loses answers, and checks all that they show. A seed fixes what is drawn, but not the timing.
package everycall
