// Package plaza is an example application for browsers, which `theseus dev`
// serves at /plaza/. Start reading at plaza.js. backend.go is its trusted part.
package plaza

import "embed"

// Files are the page and the client. theseus.js is built from sdk/typescript, and
// committed so that Go alone builds the program.
//
//go:embed *.html *.css *.js
var Files embed.FS
