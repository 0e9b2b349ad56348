package wire

import (
	"bytes"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

func encodeCatalogueNews(m *node.CatalogueNews) message {
	return &peerpb.CatalogueNews{Encoded: m.Encoded, Ask: m.Ask, Pledge: m.Pledge, Answer: m.Answer}
}

func (d *decoder) catalogueNews(b []byte) node.Envelope {
	var p peerpb.CatalogueNews
	d.check(p.UnmarshalVTUnsafe(b))
	m := &node.CatalogueNews{Ask: p.Ask, Pledge: p.Pledge, Answer: p.Answer}
	if len(p.Encoded) > 0 {
		m.Encoded = bytes.Clone(p.Encoded)
	}
	return node.Envelope{Body: m}
}

// EncodeCatalogue is the catalogue as it is kept on disk.
func EncodeCatalogue(c node.SavedCatalogue) []byte {
	return appendMessage(nil, &peerpb.SavedCatalogue{Encoded: c.Encode(), Pledge: c.Pledge})
}

// DecodeCatalogue is the inverse of EncodeCatalogue.
func DecodeCatalogue(b []byte) (node.SavedCatalogue, error) {
	var d decoder
	var p peerpb.SavedCatalogue
	d.check(p.UnmarshalVTUnsafe(b))
	c, err := catalogue.Decode(p.Encoded)
	d.check(err)
	return node.SavedCatalogue{Catalogue: c, Pledge: p.Pledge}, d.err
}
