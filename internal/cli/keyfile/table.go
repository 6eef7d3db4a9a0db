package keyfile

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// The columns that a table may have.
const (
	keyColumn = iota
	idColumn
	tenantColumn
	scopesColumn
	expiresColumn
	columns
	unnamed = -1 // its cells must be empty
)

var columnNames = [columns]string{"key", "id", "tenant", "scopes", "expires"}

// separators may stand between cells. The header says which does.
const separators = ",;\t|"

type header struct {
	separator rune
	columns   []int // what each cell of a row holds, up to the last that has a name
}

var (
	errNoHeader = errors.New("this is not a header such as key,tenant,scopes,expires: begin the table with one. " +
		"Only if each line is a key and nothing else, add --tenant")
	columnName = regexp.MustCompile(`^[a-z_ -]{1,24}$`)
)

func parseHeader(line string) (h header, _ error) {
	at := strings.IndexAny(line, separators)
	if at < 0 {
		return h, errNoHeader
	}
	h.separator = rune(line[at])
	var unknown error
	for i, name := range strings.Split(strings.TrimRight(line, separators+" \n"), string(h.separator)) {
		name = strings.ToLower(strings.Trim(strings.TrimSpace(name), `" `))
		column := slices.Index(columnNames[:], name)
		if column != unnamed && slices.Contains(h.columns, column) {
			return h, fmt.Errorf("two columns are called %s", name)
		} else if column == unnamed && name != "" && unknown == nil {
			which := fmt.Sprint("column ", i+1)
			if columnName.MatchString(name) { // or it may be a key
				which += " (" + name + ")"
			}
			unknown = fmt.Errorf("%s is not one of %s: rename it or leave it out", which, strings.Join(columnNames[:], ", "))
		}
		h.columns = append(h.columns, column)
	}
	has := func(column int) bool { return slices.Contains(h.columns, column) }
	switch {
	case !has(keyColumn) && !has(idColumn) && !has(tenantColumn):
		return h, errNoHeader
	case unknown != nil:
		return h, unknown
	case !has(tenantColumn):
		return h, errors.New("the table needs a column called tenant")
	case has(keyColumn) == has(idColumn):
		return h, errors.New("the table needs a column called key, or one called id with the keys' hashes, and not both")
	}
	return h, nil
}

// excelHint is the line that some exports put first, to tell a spreadsheet the separator.
var excelHint = regexp.MustCompile(`^"?sep=."?\n$`)

// readHeader also returns how many lines it has read.
func readHeader(r *bufio.Reader) (h header, line int, _ error) {
	for line = 1; ; line++ {
		read, err := r.ReadSlice('\n')
		text := string(read)
		if errors.Is(err, bufio.ErrBufferFull) {
			return h, line, atLine(line, errLongLine)
		} else if err != nil && err != io.EOF {
			return h, line, err
		}
		if isBlank := strings.Trim(text, separators+"\" \n") == ""; err == io.EOF || !isBlank && !excelHint.MatchString(text) {
			h, err = parseHeader(text)
			return h, line, atLine(line, err)
		}
	}
}

// A leash fails once more has been read for one row than a row may have, with what is read ahead.
type leash struct {
	io.Reader
	left int
}

func (l *leash) Read(p []byte) (int, error) {
	if l.left <= 0 {
		return 0, errLongLine
	}
	n, err := l.Reader.Read(p)
	l.left -= n
	return n, err
}

func readTable(r io.Reader, o Options) Source {
	buffered := bufio.NewReaderSize(r, maxLine)
	h, above, err := readHeader(buffered)
	if err != nil {
		return func() (adminclient.Key, error) { return adminclient.Key{}, err }
	}
	text := &leash{Reader: buffered}
	rows := csv.NewReader(text)
	rows.Comma, rows.TrimLeadingSpace, rows.FieldsPerRecord, rows.ReuseRecord = h.separator, h.separator != '\t', -1, true
	line := above
	return func() (adminclient.Key, error) {
		for {
			text.left = maxLine
			row, err := rows.Read()
			if bad, ok := errors.AsType[*csv.ParseError](err); ok {
				return adminclient.Key{}, atLine(above+bad.StartLine, bad.Err)
			} else if errors.Is(err, errLongLine) {
				return adminclient.Key{}, atLine(line+1, err)
			} else if err != nil {
				return adminclient.Key{}, err
			}
			line, _ = rows.FieldPos(0)
			line += above
			if slices.ContainsFunc(row, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
				key, err := o.readRow(h, row)
				key.Line = line
				return key, atLine(line, err)
			}
		}
	}
}

func (o Options) readRow(h header, row []string) (key adminclient.Key, err error) {
	if len(row) < len(h.columns) { // it may have been cut short, and lost an expiry
		return key, fmt.Errorf("the header has %d columns, and this row has only %d", len(h.columns), len(row))
	}
	var cells [columns]string
	for i, cell := range row {
		if cell = strings.TrimSpace(cell); i < len(h.columns) && h.columns[i] != unnamed {
			cells[h.columns[i]] = cell
		} else if cell != "" {
			return key, fmt.Errorf("column %d has no name in the header: if a cell has a %q in it, put it in quotes", i+1, h.separator)
		}
	}
	if slices.Contains(h.columns, idColumn) {
		key.ID, err = readID(cells[idColumn])
	} else {
		key.ID, err = o.readKey(cells[keyColumn])
	}
	if key.Tenant = cells[tenantColumn]; key.Tenant == "" {
		err = cmp.Or(err, errors.New("the tenant is missing"))
	}
	var scopesErr error
	key.Scopes, scopesErr = readScopes(cells[scopesColumn])
	return key, cmp.Or(err, scopesErr, readExpiry(cells[expiresColumn], &key))
}

// isNull reports whether a cell is empty, as databases and data frames write that.
func isNull(cell string) bool {
	switch cell {
	case "", "NULL", "null", `\N`, "None", "NaN", "NaT", "N/A", "n/a":
		return true
	}
	return false
}

// readScopes reads a list with spaces, commas, semicolons or bars between its members, a JSON list, or PostgreSQL's {a,b}.
func readScopes(cell string) (scopes []string, _ error) {
	switch {
	case isNull(cell), strings.HasPrefix(cell, "[") && json.Unmarshal([]byte(cell), &scopes) == nil:
		return scopes, nil
	case strings.HasPrefix(cell, "{") && strings.IndexAny(cell[1:], "{}") == len(cell)-2 && strings.HasSuffix(cell, "}"): // and not {org}/{id}
		cell = cell[1 : len(cell)-1]
	}
	if strings.ContainsAny(cell, `"'`) || strings.HasPrefix(cell, "[") {
		return nil, errors.New(`write scopes with spaces or commas between them, or in JSON as in ["a", "b"]`)
	}
	return strings.FieldsFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(separators, r) }), nil
}

func readExpiry(cell string, key *adminclient.Key) error {
	if isNull(cell) || cell == "infinity" {
		return nil
	}
	expiry, err := ParseExpiry(cell)
	if err != nil || expiry.Never {
		return err
	} else if expiry.At.Unix() < 1 || expiry.At.Unix() > math.MaxUint32 {
		return errors.New("an expiry lies between 1970 and 2106: leave the cell empty for a key that never expires")
	}
	if key.Expires = uint32(expiry.At.Unix()); expiry.FromNow {
		key.Relative = cell
	}
	return nil
}
