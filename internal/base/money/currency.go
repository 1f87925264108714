package money

// Currency is a code of three upper-case letters, at 5 bits a letter. Numeric order is alphabetical order.
type Currency uint16

// PackCurrency packs code, which must be three upper-case letters.
func PackCurrency(code string) Currency {
	var currency Currency
	for _, letter := range []byte(code) {
		currency = currency<<5 | Currency(letter&31)
	}
	return currency
}

// String returns the three-letter code.
func (c Currency) String() string {
	return string([]byte{'@' | byte(c>>10&31), '@' | byte(c>>5&31), '@' | byte(c&31)})
}
