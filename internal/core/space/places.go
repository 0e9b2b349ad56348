package space

import (
	"fmt"
	"strings"
)

// PlaceOf is what the names of one transaction have in common: their "{tag}". A name with no tag is a place of its own.
func PlaceOf(name string) string {
	if open := strings.IndexByte(name, '{'); open >= 0 {
		if length := strings.IndexByte(name[open:], '}'); length > 1 {
			return name[open : open+length+1]
		}
	}
	return name
}

// EntryName is the name of a log's entry. The names sort as their numbers do.
func EntryName(prefix string, number int64) string { return fmt.Sprintf("%s%019d", prefix, number) }

const (
	// LostAndFound starts the names of the objects that Theseus itself writes for an operator.
	LostAndFound = "lost+found/"
	// MarksPrefix starts the name of every RestoreMark.
	MarksPrefix = LostAndFound + "restoring/"
)

// RevocationsName is that of the hidden object with the revoked subjects. It is under api.KeysPrefix.
const RevocationsName = "\x00\xfftheseus\x01revoked"

// RestoreMark names the object that closes a sequenced place while a restore has written only a part of it. A name without a tag has none.
func RestoreMark(name string) string {
	place := PlaceOf(name)
	if place == "" || place[0] != '{' || PlaceOf(MarksPrefix+place) != place {
		return ""
	}
	return MarksPrefix + place
}
